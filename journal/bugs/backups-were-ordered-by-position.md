# Backups were ordered by their positions

**Found by** a tester, which is a model.

**How it showed.** After a failover or a put-back, a backup of the undone history replaced a newer spare or a database restored from an archive, and passed as the later of two increments. An increment overwrote a link of its own chain.

**Cause.** Positions and commit numbers were compared across hosts and histories. A full backup also counted as made for a database from an archive, since both had the token 0.

**Fix.** A backup follows another only if it was made for it, or if its epochs hold that one's last commit (`ops/descent.h`). A file is known to be no link only if both tokens are found among these files' own positions.

**Test.** `BackupOrder.ABackupOfAnUndoneHistoryFollowsNoLaterOne`, `BackupOrder.AnotherHostsIncrementReplacesNoLinkOfItsChain` and `Copies.ABackupOfAnUndoneHistoryDoesNotReplaceWhatWasRestored`.

**Cost.** Such a restore searches pages for a tag until it finds the epoch. A spare whose epoch the source has forgotten takes a full backup only with `--replace`.
