# Open: the latest is ambiguous after a yielded commit was restored

**Found by** a tester, which is a model, before release 0.7.2.

**How it shows.** An old primary steps down. Its last commit is restored in place and archived. A restore without `--until` is then refused until the first new commit. 0.7.1 gives the live rows.

**Cause, by reading.** Since 2a1ead42, `drop_those_that_yielded` erases that stretch before the histories are compared.

**Left to try.** Ignore a yield whose commit a restored database goes on from. A copy that was only restored to look at must not become the latest by that. No fix was tried, for lack of time.

**Script.** `archive/restore-of-a-yielded-commit-is-ambiguous`.
