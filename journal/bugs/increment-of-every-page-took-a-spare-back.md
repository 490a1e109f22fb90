# An increment of every page took a spare back

**Found by** a tester, which is a model, through [a fix that was then undone](increment-was-refused-after-leave.md). By reading, 0.7.0 has two more ways to it: a cluster's host, and a database that has forgotten epochs.

**How it showed.** A database that lacked its last backup's commits made an increment on that backup. A spare took the increment without `--replace`, and lost a confirmed row.

**Cause.** A restore took it as proof of descent that the increment names the spare's backup. But a database that cannot place a base stores every page without knowing whether it has that base's commits.

**Fix.** To replace a spare, an increment of every page must show the spare's last commit in its history, as a full backup must. The chain still restores to a new name.

**Test.** `BackupOrder.AHostsIncrementOfEveryPageReplacesASpareOnlyIfItHasItsCommits`.

**Cost.** A spare whose last commit the database has forgotten needs `--replace`. Such a restore searches pages for that epoch until it finds it, which was not timed.
