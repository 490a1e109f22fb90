# The tests that 0.7.1 changed

The checkers and the authors are models, and no checker wrote a change that it judged.

## Four tests of `sqlite.Neighbours`

Commit 17a42695 made SQLite give the right answer where it had given an error. The verdicts come from reading the diff. The new tests pass on SQLite 3.39, 3.40, 3.53 and 3.54.

| test | change | verdict |
|---|---|---|
| `AnAttachedFileNeverHasExclusiveLockingOrALogOfSqlites` | An attachment in exclusive mode had to fail. It must now work, let a writer with no timeout in, and see that writer's rows | Stricter |
| `ExclusiveLockingThatIsSetDuringATransactionGivesNoOldRows` | The first query after another's commit had to fail, and the second to be right. The first must now be right | As strict: an old row still fails it |
| `ExclusiveLockingThatWasSetBackGivesNoOldRows` | Likewise | As strict |
| `ExclusiveLockingThatIsSetDuringATransactionGivesNoOldFirstPage` | A failing query came before the other's commit, and freed the lock. That query is gone, and the writer has no timeout | Stricter |

No workload was changed, and no case was left out.

## Other tests

A reviewer judged these, and the scripts below, by reading. It ran none of them.

| test | change | verdict |
|---|---|---|
| `BackupWithNoCommit.IsNotTakenForTheStartOfAChainThatIsOlder` | It kills a large transaction, and not a drop | As strict. It needs a backup that asks for every page, which a killed drop no longer gives. It still asserts that, and restores the chain |
| `WriteBack.AChildForkedWhileTheThreadRuns…` (cde45757) | A checkpoint on another thread supplies the write-back, and the parent creates the child's table | As strict. The fork still comes while a thread is held, and the assertions are the same. The child no longer creates a table, but still commits a load |
| The recorder of syncs in `folder_test.cpp` | It counts removed inodes apart | As strict. The lists of synced folders are still exact |
| The S3 tests' proxy | It reads an answer up to its stated length | As strict. Its faults, seeds and limits are the same |
| `FullXfs.TakesErasesFromAClosedDatabase` | It also runs with a hole at the file's end | Stricter |
| `SegmentsTest.ACommitOnAFullDiskWaitsForNoSweep…` | It passes the refusal that the call now takes | As strict |
| `room_test.cpp`, `pager_of` and `AProgramIsStoppedOnAPrimaryWhoseRelayHasDied` | Repeated code became functions | As strict. Every count and assertion is the same |
| `Copies.APlainOneWithMoreCommits…`, which 0.7.0 lacks | A damaged lineage must give status 3, and not 2 | As strict. The guide gives 3 for damage |
| `PlantedInASandbox.ARecoveryKeepsSuchALog`, which 0.7.0 lacks | It replaces a test that demanded the opposite | The first was wrong, since to leave that log cost an archive its commits |
| `test_the_drop_in_gives_up_on_a_host_that_is_cut_off`, which 0.7.0 lacks | A reader must give up, and not an open | The first was wrong, since some programs delete their data after a failed open |
| `Etcd.ASilentMemberNeedNotHoldUp…` and `BackupOrder.AnIncrementFollowsTheLastBackupBeforeATimeInACluster`, which 0.7.0 lacks | They went with fixes that were undone | Both bugs are known issues, with scripts |
| `scripts/test` | The linters run earlier | As strict. A fault that they find still fails it |

## Scripts of known issues that were deleted

| script | its successor | verdict |
|---|---|---|
| `plain-copy-with-more-commits-passes-for-the-latest` | `Copies.APlainOneWithMoreCommits…` | Fixed, and stricter |
| `base-into-a-moved-folder-succeeds` | `Archive.InAFolderThatIsMovedAwayABaseFails` | Fixed. The test does not depend on chance, as the script did |
| `power-cut-without-a-journal-loses-a-new-bases-parts` | `Archive.OnExt4WithNoJournalLeavesNoRemovedInodeLiveOnTheDisk` | Fixed, by its author's 793 cuts. The test counts the syncs, and cuts no power |
| `increment-after-a-killed-drop-stores-everything` | `Backup.AnUnfinishedDropCosts…` | Fixed, with the same limit. A killed large transaction has a script of its own |
| `size-with-a-leading-zero-is-octal` | `command.feed` | Fixed, and stricter |
| `sandbox-misses-a-chgrp-beside-a-teammates-log` | `PlantedInASandbox.NoCommitGoesToATeammatesLog…` | Fixed by a refusal, which the script allowed |
| `exclusive-mode-keeps-an-old-user-version`, `shared-cache-keeps-exclusive-locking` | `Neighbours.ExclusiveLockingMisses…` | Fixed, and stricter, since an error no longer passes |
| `journal-mode-off-reaches-an-attached-file` | `Neighbours.AFailedStatementLeavesNoRowsWithTheJournalOff` | Fixed, and as strict |
| `aio-timeout-freezes-the-loop` | `test_reads_do_not_wait_for_the_timeout_after_a_cancelled_update` | Fixed within the script's 2 s, though the first read still holds up the loop for a second. The test demands its error, but does not time it |
| `six-stuck-tables-stop-large-commits` | `ContainedDamage.InMoreTablesThanThereArePlaces…` | Fixed, with eight tables. The test damages the tables' pages, and the script the layers'. Six layers of one table are a known issue |
| `commits-are-put-in-doubt-without-end` | `Nodes.DeferredCommitsStopWithoutAMajority…` | Fixed. The test allows 30 commits, a tenth of a second apart, where the script allowed 5 s |
| `stale-marks-stop-a-new-lagging-standby` | `OneHistory.OldMarksGiveWay…` | Fixed for new marks. The test checks the cause, that the host joins no quorum, and not that it follows after a restart |
| `program-outlives-a-paused-relay` | `OneHistory.AProgramIsStoppedOnAPrimaryWhoseRelayStaysPaused` | As strict. The script was wrong to count its 10 s from the pause. The test counts them from the election |

## Scripts that now show what is left of a bug

| script | its old case | verdict |
|---|---|---|
| `exit-from-a-signal-inside-malloc-hangs` | `DropInExit.FromASignalHandlerInsideMallocEndsTheProgram` has it | As strict |
| `copy-whose-failed-sync-was-ignored-takes-commits` | `UnstoredCopy.IsStoredThoughAnotherProgramHeardOfTheFailure` has it | As strict |
| `inherited-reader-needs-the-files-name` | `DropInFork.AnInheritedReaderOutlivesItsFolder` has it | As strict |
| `conversion-waits-for-a-silent-etcd-member` | It is `conversion-pause-ends-the-programs` under a new name | As strict |

## The last changes

| test | change | verdict |
|---|---|---|
| `Neighbours.ANewDatabaseOrAFileThatOnlyStartsWithZeros…`, which is new in 0.7.1 | An empty neighbour must stay only while it is locked, and another test requires that it is otherwise set aside | Narrower, with a cause: leaving it could destroy the database |
| The planted bug `late_part_is_taken` | A run that outlasts its steps no longer counts as catching it | **Not as strict.** The catch is stricter, but [a failing seed](bugs/simulated-run-outlasts-its-steps.md) is now passed over with no fix. Every full run of the tests tries that seed as a known issue |
