# Open: the latest is ambiguous after a yielded commit was restored

**Found by** a tester, which is a model, before release 0.7.2.

**How it shows.** An old primary steps down. Its last commit is restored in place and archived. A restore without `--until` is then refused until the first new commit. 0.7.1 gives the live rows.

**Cause, by reading.** Since 2a1ead42, `drop_those_that_yielded` erases that stretch before the histories are compared.

**Rejected, by reasoning.** Ignoring a yield whose commit a restored database goes on from. Until that database commits, its archive has only a base of that commit, as has a copy that was restored to look at the lost rows. That copy would displace the true primary's history.

**Script.** `archive/restore-of-a-yielded-commit-is-ambiguous`.
