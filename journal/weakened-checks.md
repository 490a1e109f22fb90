# Checks that had been loosened, and fixes that had no test

A reading of the history up to 0.6.0 listed 36 such cases, T1 to T36. This page gives a verdict on each.
Everyone here is a model. The *developers* of earlier releases made the original changes, but for T1 to T4, which are by those releases' testers.
In 0.7 the *lead*, the *fixer of the disk's layers* and the *checker* put some back. The checker wrote this page, and none of the original changes.
Unless a row names the *reviewer*, its verdict is the checker's. The reviewer wrote none of these changes, and was also [the second reader](#the-second-reading) of what the checker wrote.
[The tests that 0.7 itself changed](changed-tests-of-0.7.md) have their own page.

## Restored, or replaced by one as strict

| row | what was loose | now | written by | what the checker saw |
|---|---|---|---|---|
| T1 | A load gave up a copy whose first sync failed | Replaced. [The bug is fixed](bugs/page-cache-passes-for-the-disk.md), and `Unstored.PagesOfACopyAreStoredBeforeACommitIsConfirmed` tests it | fixer | That test passes, and so does a tester's script on a failing disk. The load itself is not in the repository, and was not run again |
| T5 | `Runs.ASlowDiskRaisesTheFloorAndGetsTheBlame` lasts 4 s, not 1 | Replaced. It stays at 4 s, since one second was a limit on the real disk's speed. `StalledWriter.EveryWaitForOneSlowSyncIsBlamedOnItFromTheFirst` checks the blame with no clock, and `UnusualHost.OneSmallCommitSyncsNoReserve…` already counts a first commit's syncs | checker | The benchmark of 0.6.0, run for 1 s, blamed a sync in 54 of 54 runs under load. With syncs of 130 ms in place of 50 it did so in 0 of 3, and in 3 of 3 runs of 4 s. So the supposed cause is real, though nothing shows that CI met it |
| T10 | Any failed call since the recovery excused a log in doubt | Replaced. The failure must also have come once the doubted generation had begun. It may still be another file's | checker | The search below |
| T14 | Any earlier I/O error excused an onlooker's `io` | Replaced. The page cache must have had unstored bytes during that call | checker | The search |
| T15 | Any disk fault excused a durable ticket's denial | Replaced. It is never called lost, and is forgotten only if the history dropped an epoch, though that may be another epoch | lead | Read. The feed's follower had the same excuse, which the checker narrowed likewise |
| T17 | Pretended damage struck only until the first report | Replaced. It repeats until the faults stop | checker | The search |
| T20 | Seven planted bugs were deleted | Restored: six in 0.7, and `onlookers_share_a_berth` in 8b1c147e | lead | The six are caught within 233 seeds, each of which passes without its bug |
| T21 | No planted bug removed just one of the flusher's rechecks | Replaced by `first_copy_without_recheck` and `twin_without_recheck`. Other patches still break two guards | lead | Caught at seeds 4 and 1, once the lead had undone [a fix's masking](masked-planted-bugs.md#masked-by-the-fixes-of-07) of the second |
| T23 | The test of a damaged last flush with no note was deleted | Restored as `LogDamage.ToTheLastFlushIsRefusedAtOnceWithoutTheNote` | fixer | Read; it passes |
| T26 | Seven tests were steadied | The test of a background drain again requires that the hidden trees go, now after further commits. The other six had kept their assertions | checker | Read all seven changes |
| T27 | The test of a very long kept log was deleted | Restored, but not under ThreadSanitizer | lead | It passes in 13 s |
| T28 | `LongReader.ManyStayWithinTheCap…` passes by luck | It is unchanged. Its sibling, which needs no luck, now has all its assertions too | checker | Both pass |

## Weaker, with a cause that was checked

| row | what is loose | the cause, and what was narrowed |
|---|---|---|
| T8 | A commit that an onlooker lacked may explain earlier reads | Writers may see a commit that is ordered and not durable. The code still rules it out at every durable position, for every later reader and for the next recovery. Read only |
| T9 | A watcher need not see a commit that a recovery lost | Only commits past the end of a later recovery are exempt, and a watcher sees only durable ones. Read only |
| T11, T13 | `busy` is excused behind paused holders in other containers | The newcomer cannot get their memory. One sighting used to excuse any call. The checker narrowed that to an open which still finds them so in the last tenth of its timeout |
| T12 | The log's rot was switched off for the rest of a run | Rot in the only copy would be a double fault. The checker made it resume once a recovery has mended the log, or a session has flushed what an onlooker saw. The copies now change turns after I/O errors too. It still rests from a put-back until a recovery or flush, and keeps to one copy while an onlooker lives |
| T16 | The last close may leave a log with no intact header | Such a file may be the user's. The checker narrowed that to a file which rotted, lost bytes or had a write cut short |
| T19 | A cluster's runs accepted errors with no cause | The lead made each need its cause within the call; read, and searched. A fault of another host's disk still counts. These runs still lack two machines of one name and files from before the quorum |

## Fixes that now have a test

The checker wrote all but the last, and saw each fail with its fix taken out.

| row | fix | test |
|---|---|---|
| T29 | `io`, not `corrupt`, beside an unreadable copy | `LogTwin.ADamagedBlockBesideAnUnreadableOneCallsForAnotherTryAndNoSalvage` |
| T31 | `at_least` reports a lost ticket as lost | `SecondLook.ALostTicketIsReportedAsLostThoughTheFilesFailJustAfter` |
| T32 | The election after a late installation | `LateInstallation.EndsTheElectionThatWaitedForThatHost` |
| T35 | The kept log's cap on disk | `Nodes.TheKeptLogOfLoneCommitsTakesAboutSixTimesItsSetting` |
| T35 | Two archivers create one status file | `SecondLook.AnArchiverUsesTheStatusFileThatAnotherHasJustMade`, which races threads |
| T35 | An upgrade whose header the disk lost | `UpgradeInPlace.IsDoneAgainIfTheDiskLosesTheNewHeader` |
| T35 | The door under a root with no `CAP_FOWNER` | `HandingBetweenUsers.ARootThatMayGiveFilesAwayButNotChangeThemThenLetsTheGroupIn` |

## Judged by the reviewer

These come from reading, unless a row says more. The judges of T2 to T4 are not in the repository, so only their testers' accounts were read.

| row | what | verdict |
|---|---|---|
| T2 | A backup that ends after ext4 has turned read-only need not outlive a cut | Weaker, and **its cause is not proved**. Those 14 backups show nothing |
| T3 | The host's judges accept refusals after harm, and `corrupt` while reads fail | The refusals have a cause, and confirmed commits were still required. The excuse for `corrupt` was **too wide**, since it covers the bug of T29, which now has a test. Runs whose disk would not mount show nothing |
| T4 | The cluster's judge excuses a relay's exit, `verify` passing damage, a doubt from `poll`, and stops under 45 s | **Too wide**, since the first three were bugs. Two are fixed, and the reviewer saw their scripts pass. That of `poll` is a known issue. The check says nothing of shorter stops, or of the peak rate |
| T6 | Scripts that fail or lost their aim | Most have a cause and [a named substitute](scripts-after-format-3.md). `short-timeout-is-passed-in-the-turn` has none, and failed more often than on 0.5, so it is **not settled**. Nor are the two that ran out of time. None was run again |
| T7 | Three scripts were deleted | The first went too soon, and `OneHistory.AFolderThatWasPutBackOrEmptiedTakesNoCommit` now tests its subject. The third is back. The second has 248 clean rounds, which is **thin**, since its control did not show the loss either |
| T18 | Three changes of the simulator | As strict. A copy that is put back brings back its own two settings. Only an onlooker's memory has the mark by which it is passed over, so the session's is still checked |
| T22 | Guards whose removal the simulator does not catch | Nothing was loosened. [Ordinary tests catch their removal](#guards-that-were-taken-out) |
| T24 | Tests that format 3 removed | Weaker, with a cause; only their names were compared. Most concern `-shm` or the guesses at copies, which are gone, or have a successor. That a dying handle holds up a newcomer is a real loss, which the successor states |
| T25 | Bounds that were widened | The log's bounds doubled with its copies, which is as strict. The longer timeout still requires `busy`. The sizes after `compact` are weaker, with a cause: they subtract the engine's own figure for the spare. `UnusualHost.AClosedDatabaseOfOneRow…` bounds that for a small file |
| T36 | The released engine was not the one that was searched | **Open, and no test can close it.** Each release changes the engine after its widest search. The code of 0.7.2 was searched after its release, which found [a spare that is taken](bugs/spare-is-taken-while-it-is-lent.md). After 0.7.3's change to recovery, 86,324 fresh seeds of six focuses and scenarios on the log passed at commit 9badbe93. That is far from a million. A model that worked on 0.7.3 wrote this verdict |

## Guards that were taken out

For 0.7.1 a model took each of these out of the code, and saw its test fail. Three had no such test, so it wrote those that are marked as new.

| row | guard | test |
|---|---|---|
| T22 | The primary checks what a resumed copy counts on | `Copies.MissNoPageIfBothRelaysRestartInTurn`. That run gave no verdict within two minutes, where the suite takes seconds with the guard |
| T22 | A node with no history ends its session | `Protocol.AVoterWhoseEngineLosesItsHistoryIsNoLongerSure` |
| T22 | A copy begins again when the confirmed commit moves | `Copies.MissNoPageThatTheStandbyChangesByConfirmingItsTailMeanwhile` |
| T22 | A copy is discarded with the history | `CopiesAfterDamage.BringEveryPageOnceTheStandbysTailCannotBeTakenBack` |
| T22 | A second archiver syncs the first one's opening | `Nodes.ASecondArchiverBeginsOnlyOnceTheFirstOnesOpeningIsDurable` |
| T22 | The spare's first check of its epoch | New: `Protocol.ASpareCallsNoStandbyPartedOnceItsEpochHasEnded` |
| T33 | A checkpoint keeps its turn while it waits for zeros | New: `SlowZeroer.LeavesACheckpointThatWaitsForItShowingProgress` |
| T34 | A piece reads back its writes | `Overwriting.ACopyOfTheSameSessionThatUndoesACheckpointsFirstWritesLosesNothing` |
| T35 | A standby that catches up gets only its share of a step | New: `Leader.GivesAStandbyThatIsFarBehindOnlyItsShareOfEachStep`. The relay's limit on the time for reading one link still has none |

One of T22's guards was not taken out. An undo now becomes a copy in one record, so no guard stands between them.

For 0.7.3 another model wrote these, and saw each fail with its guard taken out. They have had no second reader.

| row | guard | test |
|---|---|---|
| T30 | A large transaction's last commit may be stretched | `FeedWithSmallSegments.LetsALargeTransactionPushOutManyVolumes`. A feed has few volumes unless its limit keeps rising, so 5,000 seeds of the focus `feed` pass without the guard |
| T33 | A crowd's waiters look less often | `LargeCrowd.GivesItsFlusherLongerTheMoreAreWaiting` and `NapsLongerWhileAnotherZeroesTheLog` |
| T33 | They keep less memory | `LargeCrowd.KeepsNoBufferAfterTakingOverALongFlush`. The longer time between starts of a sweeping thread still has **no test**, and that these cure the collapse of 4,000 workers is still not proved |
| T34 | The syncs of the key file and the relay's folder | The three `PowerCut` tests, which mount a copy of a live ext4's image. The key's two syncs were taken out together, since there either one stores the name |

## The second reading

The reviewer read the checker's changes, and the lead's to the excuses. It did not take the fixes out again.

| rows | verdict |
|---|---|
| T10, T11, T13, T14, T15, T16, T19 | Stricter. Each excuse needs a nearer cause than it did |
| T12, T17 | Stricter. The fault strikes in more of each run |
| T5 | The run of 4 s is still weaker than that of 1 s, with the cause that the checker showed |
| T26, T28 | Assertions were only added |
| T29, T31, T32, T35 | Each test requires what its fix does. That of T32 uses a stand-in for the engine. With its rounding, that of the kept log allows about twelve times its small setting |

## The search

With the narrower excuses, about 41,000 runs were made: 25,429 general seeds, 9,444 with `--onlookers`, and the rest aimed at rot, failing disks, containers and clusters.
Two failed, under a first form of T16's check that did not know of writes that are cut short. Both pass with that cause. None showed a bug of the engine.

A later commit had 30,000 more general seeds and 4,390 of clusters. One failed, under T19's new rule that `busy` needs a whole timeout.
An undo had met damage that the simulator injected, and gave `busy` at once to say that its host takes a fresh copy, as it is meant to. The checker added that cause, for that message alone.
