# Last week's increment fitted this week's backup

**Found by** a tester (a model): `command/last-weeks-increment-rolls-a-restore-back`. With full backups that allowed damage, `verify` passed a chain with last week's increment, `restore` gave last week's rows, and a spare went back a week.

**Cause.** Every such backup gave out the same number for its next increment, and equal numbers counted as proof that an increment was made for a backup. Other backups were ordered by positions alone, which differ between the hosts of a cluster.

**Fix.** Such a backup now gets a token of its own, which asks for every page. A backup that was not made for the one under it must also reach that one's last commit. Chains of 0.6 with the old number still restore, in order. Refusing that number outright would have refused some of them.

**What is left,** by reading. An increment that stores every page lists no epochs. If an older copy of a database is put back, such an increment from the abandoned history still fits a backup of the new one, while it is ahead in both commits and positions.

**Cost.** None.

**Tests.** `BackupOrder.LastWeeksIncrement…`, `BackupOrder.SuchAChainOfRelease06…` and `BackupOrder.AnOlderBackupWithAHigherPosition…`.
