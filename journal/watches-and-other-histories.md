# Watches from another history's position

**The problem.** A position is only a number. After a restore by rename, or once a copy has been put back, the new history can run past a position that a watcher kept from the old one.
The watch then went by the pages' stamps, which knew nothing of the old history, and said that a changed row had not changed. A script that picked two restores with close starts showed it in each run.
[The first fix](bugs/watch-missed-what-a-restore-changed.md) had a restore start above the file that it replaced, and a special test for a root page that was still the backup's. Neither reached a rename or a copy.

| option | verdict |
|---|---|
| Watches take and return only points and tokens | Exact, but it breaks every documented loop |
| Trust only what this handle has given out | It needs a table on each commit and snapshot, and a position from another process would always give `possible` |
| Trust a position inside this session's range | That is the case that failed |
| Trust a position only if the log has a record that begins or ends exactly there | Chosen |

The log already is the list of the positions that this history has given out, so the rule needs no new state, and the special test went. A token was treated so before: once the log has lost its commit, the answer is `possible`.
A watch that is under way still goes by stamps when a checkpoint overtakes it, since it knows that its own position is this history's.

**Cost.** A call whose position is not the newest reads one more stretch of the log, of 1 KiB as a rule. A position that a checkpoint has passed now always gives `possible`, where before it did so only if a neighbour had changed.
A session that has not yet committed also trusts the end of the last commit, so a watcher that polls a closed database stays quiet.

**What is left.** If two histories give out the very same number, no call that takes a bare position can tell them apart. Each session starts at one of 4,096 generations, so two that go on from one state, with commits of the same sizes, do that about once in 4,096 times.
A wider choice would use up the positions, and soon take them past the 53 bits that a JSON reader keeps. It stays a known issue, with the script `operator/watch-trusts-another-historys-equal-position`. A ticket's token is exact.
