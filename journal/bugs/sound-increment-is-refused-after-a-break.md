# A sound increment was refused after a crash, restart or copying

**Found as** a listed cost of [another fix](skips-do-not-always-keep-histories-apart.md). If its base had overlapped unfinished work, an increment was refused until the next commit.

**Cause.** Such a base names a position before its own. After a break the file may be a copy from between the two, and a restore refuses an increment from behind its base. Only a commit takes the position past the skip.

**Fix.** The backup opens the session's first generation, as a commit would. A read-only handle joins as a writer for that, as it does for cleanup. The base lay in the run of the position that it names, so the skip has passed it.
To keep that true, a backup that overlaps a bulk load from an earlier run now names no position.

**Cost.** That backup writes to the database, and waits for the syncs of a session's first commit.

**Left.**

- A backup that cannot write is still refused, and so is a standby's.
- So is one whose base names no position, and printed `--since-position 2`: `operator/increment-after-a-killed-drop-and-a-restart-is-refused`. That base may lie past any skip, so an empty commit would turn a right refusal into an increment that never restores.
- A real commit does just that, which a fixer (a model) found here and reproduced: `operator/increment-by-number-on-a-lost-backup-never-restores`. `wharf backup --since FILE` now compares the base's own position, and refuses.
  The library is told only the number. To put the position in that was not built: older releases would build on it, and leave out pages that the base lacks.

**Tests.** `History.ACopyFromBeforeABulkLoadGoesPast*` replaces a test that wanted the refusal, and also compares the restored rows. `History.AReaderContinues*` and `History.ABaseThatNamesNoPosition*` are new. `command.maintenance` tests the command.
The simulator now excuses the refusal only if the base names no position, or a fault may have kept the backup from writing.
