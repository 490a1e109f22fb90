# The tests that 0.7.2 changed

The checker and the authors are models, and the checker wrote none of these changes. It read the diff from 77cc94c6 to f7dda169, and ran no test.
It found none weaker. No limit or timeout was raised, and no existing check of the simulator got an excuse.

## Tests that demanded a bug's behaviour

A [local snapshot now waits after a crash](bugs/local-snapshot-went-back.md), and so does a [lagging primary in a new session](bugs/returning-lagging-primary-confirmed.md). These tests had required an answer there.

| test | change | verdict |
|---|---|---|
| `Nodes.TheTailStaysUnseenThroughCheckpointsClosesAndCrashes` | After each crash it answers a round, and takes a snapshot of the latest commit | Narrower, with a cause. The rows, the number and the crashes are the same. `Nodes.ALocalSnapshotWaitsUntilTheTail…` demands `busy` before the round |
| `Nodes.AnUndoThatWasInterruptedIsFinishedByTheNextRelay` | A spare answers a round before the read | Narrower, with that cause. It still reads the same rows from a half-done undo |
| `CopiesAfterDamage.ShowNoStateThatIsOlder…` | It answers a round first | As strict. Otherwise the new wait would give the refusal that the test expects from the old guard |
| `Founding.APrimaryThatWaitsSendsItsCommitsAndIsHeard`, `APromotionSparesThePrimaryTheWaitForALostHost` | The set-up commits through a handle that outlasts the relays | As strict. That handle closes before the part that is checked |
| `Founding.RelaysThatAreStartedWithoutEtcdAgain…`, `AStandbyWhoseEtcdHasNoQuorum…` | A handle stays open for the last commit, which has no relay | Narrower, with a cause. That commit still shows that the host confirms alone |
| `Standbys.CatchUpFromTheKeptLogAfterManyResetsAndARestartOfEverything` | It promotes the primary before it reopens it | Narrower, with a cause. The resets and the count of copies are the same |

## Other tests

| test | change | verdict |
|---|---|---|
| `HandingInACrowd::borrower` | It repeats its set-up, up to 10 times, until the child has borrowed | Narrower, with a cause: a handle need not borrow, and by its author's count 0.7.1 did not in 33 of 600 runs. What a borrower must do is still checked once. It would miss borrowing that had only become rarer |
| `HandingInACrowd.MoreHandlesAddNoLocks…` | Under TSan it names the sanitizer's thread as the engine's | As strict in other builds. Under TSan it is narrower, with a cause: a program with threads [no longer borrows](bugs/paused-opener-closer-and-raw-fork.md) |
| `Frames.TheBytesChangeOnlyWithTheVersion` | It leaves out the new `Capacity` | As strict, with the same hash. No test pins that message's bytes |
| `Frames.DamageIsRefusedWithItsCause` | The first unknown kind is 10 | As strict |
| `Archive.OnExt4WithNoJournalLeavesNoRemovedInodeLiveOnTheDisk` | It also abandons a file, and counts 5 syncs | Stricter |
| `test_a_large_commit_can_be_read_again_until_it_expires`, `BackupOrder.AnIncrementOnAnotherHostsBackup…` | Each has one more assertion | Stricter |
| `FullXfs.TakesErasesFromAClosedDatabase` | It moved to `full_disk_test.cpp` | As strict. Its text is the same |
| `Leader.GivesAStandbyThatIsFarBehind…`, `expect_to_pass_readers`, `DaemonsLostCommit`, `PlantedInASandbox`, `ColdReads`, `set-role` | New tests share their set-up | As strict. The old callers get the old values |
| `failover.pml` | It has a switch for a restored standby whose links live on | As strict. With the switch off, the model is the same |
| `scripts/layers` | Bindings may also include `base/record_tables.h` | Narrower, with a cause: that header has only names that were written twice |
| The demo's `log_resets` | It adds up the rises | As strict. The figure is the same while the count only rises |
| `ClusterArchive.TakesTheLatestCommit…`, which 0.7.1 lacks | A handle stays open on the old primary | As strict. Its assertions are the same |
| `Archive.LetsItsLastCommitAnswerFromTheTimeThatTheClockFellTo`, which 0.7.1 lacks | It went with a fix that was undone | The bug is a known issue, with two scripts |
| `UnstoredOwnCopy` and `Unstored.ACrashedFileThatIsPutBack…`, which 0.7.1 lacks | They went with [a fix that was undone](bugs/page-cache-passes-for-the-disk.md#when-another-program-has-taken-the-error) | That loss is a known issue again. Its script has the closed file, and not the crashed one |
| `test_a_feed_leaves_the_loop_free…`, which 0.7.1 lacks | Likewise | The bug is a known issue. Its script shows Node, and not asyncio |
| `Unstored.AFileThatOnlySessionsHaveWritten…`, which 0.7.1 lacks | An open may read 64 MiB of 160, and not 100 of 100 | Stricter |

## The simulator

| part | change | verdict |
|---|---|---|
| The planted bug `late_part_is_taken`, and `scripts/mutants` | The line `As:` is gone, so no violation is passed over | As strict as before 0.7.1, which had loosened it. Any violation catches the bug, and the sound build must pass that seed |
| The focus `quorum` | Faults aim at two more steps | As strict. Each earlier aim comes a little less often |
| Runs with a quorum | They write epoch marks, put back files from before the quorum, and check both | Stricter. The new check of marks passes over a host whose marks met a fault, and a run that has forgotten epochs |

The last two give old seeds other paths. The bugs that seeds had shown have ordinary tests.

## Scripts of known issues that were deleted

| script | its successor | verdict |
|---|---|---|
| `unwritten-restore-passes-for-the-latest` | `Copies.ARestoredOneTakesOverByABaseOnlyOnceItIsWritten` | As strict. It is fixed by a refusal, which the script allowed |
| `returning-primary-leaves-the-latest-ambiguous` | `ClusterArchive.TakesTheLatestCommit…` | As strict. The new primary needs no further commit |
| `archived-base-ends-a-spare` | `Copies.ASpareThatGaveABaseEndsOnlyWithACommit` | Stricter. It compares the rows, and tries three written files |
| `increment-is-refused-after-leaving-a-cluster` | `BackupOrder.AChainGoesOnAfterATimeInACluster…` | Stricter. It restores the chain |
| `exit-needs-a-timer` | `DropInExit.WithASignalBlockedNeedsNoTimer` | As strict. Its signal has a handler, so that the probe runs |
| `raw-child-made-during-an-open-looks-like-a-user` | `RawForkInACrowd.*` | As strict, and not left to chance |
| `failed-commit-leaves-a-super-journal` | `Faults.AFailedCommitOverTwoFilesLeavesNoSuperJournal` | Stricter. It also attaches a plain file |
| `local-snapshot-goes-back-after-a-crash` | `Nodes.ALocalSnapshotWaitsUntilTheTail…` | As strict, though with no real relay. It is fixed by a refusal, which the script allowed |
| `onlookers-snapshot-expires-at-a-checkpoint` | `Nodes.AnOnlookersSnapshotOutlastsACheckpoint…` | As strict. What is left, on a stalled quorum, has no script |
| `reader-of-a-moved-folder-gets-busy` | `Nodes.AReaderIsToldIfAnotherFolder…` | As strict |
| `simulated-run-outlasts-its-steps` | `sim.regression.StandbysCatchUpOverLinksThatReorder`, `Leader.DoesNotSendAWholeBacklogAgain…` | Stricter, with the same limit on steps. Seed 256 now takes another path, so the second test is the evidence |
| `large-writers-on-a-full-disk-take-all-places` | `SmallDisk.WithNoRoomToMergeManyLargeTransactionsOnOneTableTakesDrops` | Narrower, with a cause. It demands the drops, and not the long erase, which `long-erase-is-refused-after-large-writers` shows can still fail |

## Scripts that now show what is left of a bug

| script | its old case | verdict |
|---|---|---|
| `copy-whose-failed-sync-was-ignored-takes-commits` | It has the same case as in 0.7.1. It now repeats the unmount, drops the cache afterwards, and has a variant with no extended attributes | Stricter |
| `cut-off-lagging-primary-confirms` | `ReturningPrimary.ConfirmsNothingIfAStandbyWasPromoted…` has the primary that returns | As strict |
| `copy-made-out-of-order-passes`, which 0.7.1 lacks | `Overwriting.SoDoesOneThatReadTheHeaderLast` has the copy that is otherwise in order | As strict |

## After f7dda169

A second checker, also a model, wrote none of these changes. It read the diff from f7dda169 to 84ef7050, and did not run these tests. It found none changed to hide a failure.

| test | change | verdict |
|---|---|---|
| The scenario `repeated-mark` | Its kill comes 5 to 20 steps after `close.before_mark`, and not 5 to 12 | As strict. The timing changed [to catch a planted bug again](masked-planted-bugs.md#in-072), and no check changed. Each old delay now comes half as often, also for `log_cut_before_removal_is_durable`, which shares the scenario |
| `Founding.APrimaryThatWaitsSendsItsCommitsAndIsHeard` | The set-up's handle now stays open to the end | Narrower, with a cause, which replaces the verdict above. With `c` unheard, a new session may have been replaced, so the old test demanded a read that could be stale. The assertions are the same. `AReplacedPrimaryAnswersNothing…` has the new session, but not that its standby follows it and refuses a promotion |
| `FullDisk.TakesRootsEraseAfterTheOwners…`, which 0.7.1 lacks | It went with [a fix that was undone](bugs/root-reserve-eats-the-spare.md) | The bug is a known issue again, and `root-reserve-eats-the-spare` demands the same erase |
| `Faults.AFailedCommitOverTwoFilesLeavesNoSuperJournal` | The plain file has three journal modes, among them the old one | Stricter |
| `DropInExit.WithASignalBlockedNeedsNoTimer`, `DaemonsLostCommit` | New tests share their set-up | As strict |

## Fault scripts that gave no verdict

That second checker mended the set-up of six testers' scripts, and ran them on 84ef7050. Their loads, limits and final checks are the same, and each is right with `CONTROL=1`. No one else has checked these mends.

| script | change | verdict |
|---|---|---|
| `power-cut-takes-the-status-and-then-the-archives-log` | `cluster init` gets `--lagging` | Right |
| `standby-from-a-copy-lacks-placed-pages` | It promotes the first host and awaits its quorum, which is otherwise not founded while the second is silent | Right. Both dumps have 160,009 lines |
| `kept-log-leaves-no-room-for-a-copy` | It promotes the restarted primary, which would wait for its standby | Right. The copy still meets the full disk, as in the old script on 0.7.1 |
| `notifier-waits-for-a-standbys-relay` | It awaits the copy by a local read | Right |
| `event-loops-never-fail-without-a-majority` | It starts a second relay | Right by its check, which takes any error. The first errors were `outcome_unknown`, so it does not show the later `busy` |
| `full-primary-calls-a-sound-standby-parted`, also in `tests/known_issues` | It promotes the primary once both relays are down | Wrong in 3 runs of 4, since it depends on chance. That is [a known issue](bugs/a-forgotten-epoch-stops-a-standby.md). On 0.7.1 it fails alike with and without the mend |

Eleven other scripts of known issues with a cluster, among them all that use `--lagging`, needed no mend, and still fail.

`DropInExit.ThatMayBeInsideMallocAndCanStartNoThreadLeavesTheLog`, which is new, is left out under ThreadSanitizer. It exits with no close on purpose, which that reports as a leaked thread. Only the lead, who made that change, has judged it.
