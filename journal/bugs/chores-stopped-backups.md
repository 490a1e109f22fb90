# A checkpoint ended a spare's chain, and a drop stopped a backup

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** After `wharf checkpoint`, a spare refused its next increment. `--allow-damage` made no backup once one of two damaged tables was dropped. A group's member could not add a base.

**Cause.** The checkpoint committed leftover cleanup. The search for leaked pages failed at any damage. The umask closed an archive's inner folders.

**Fix.** A checkpoint does no cleanup on an unwritten restore. Such a backup keeps the leaked pages, and fails unless it reports a lost page. Inner folders get their parent's mode.

**Test.** `BackupOrder.ASpareTakesIncrementsAfterACheckpoint`, `BackupOrder.ABackupAllowsDamageAfterAnotherDamagedTableWasDropped` and `Archive.InAGroupsFolderStaysOpenToThatGroup`.

**Cost.** None in ordinary work.
