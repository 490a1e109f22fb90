# A sound increment was refused beside other backups

Found by `torture.catches_lost_writes`, once in about 800 runs on a busy machine. Its clients keep their backups in one directory, and each deletes its own.

- **Seen:** "would not restore on top of the backups beside it", though nothing was damaged and no copy had been put back. Nothing was lost, but the increment was not made.
- **Cause:** any neighbour that asks for the increment's changes was taken for its base. Many backups can ask for the same: all beside one bulk load, and all that ask for every page. The trial then failed if
  - that neighbour had overtaken the increment,
  - a neighbour was deleted or moved during the trial, or
  - the full backup was later than the increment that seemed to follow it.
- **Fix:** only backups that were there at the start, and still are, make a trial necessary. A failed trial is repeated if one of them has gone. Headers lead to a base only in the order of their positions.
- **Cost:** an increment looks through its directory once more, and twice more before a refusal.
- **Elsewhere:** an increment that would replace an earlier backup still needs a trial that succeeds.
- **Tests:** `History.AnIncrementDoesNotTakeABackupThatOvertookItForItsBase`, `History.AnIncrementIsMadeThoughItsChainIsMovedAwayWhileItIsTried` and `BackupWithNoCommit.IsNotTakenForTheStartOfAChainThatIsOlder`.
