# Bugs found

Every fault in the engine that testing found after the code was first thought to work. Most tests named without
a prefix are under `sim.regression.`, and keep the old behaviour as a planted bug ([simulator.md](../docs/internals/simulator.md)).

| | what went wrong | found by | fix | test |
|---|---|---|---|---|
| 1 | **Wrong pages after recovery.** Log entries drop their links below the live horizon, but recovery started from the horizon in the last segment header. If a page had been carried in between, it was built on the wrong base | simulator, 3 of the first 5,000 seeds: `corrupt` | A 64-byte reset record precedes the first commit that rests on a new horizon | `CarriedPagesAreRightAfterARecovery` |
| 2 | **Recovery destroyed the log's tail.** It verified the tail, then read it again to rewrite it. After a failed sync the pages could be evicted in between, and it wrote the old bytes durably | simulator, 3 of 5,000 | It rewrites the copy that it verified | `RecoverySurvivesEvictionOfTheTail` |
| 3 | A new database that had been opened vanished in a power cut: its name was synced only at the first commit | simulator, 20 of 5,000: `not_found` | Creation syncs the directory | `ACreatedDatabaseSurvivesAPowerCut` |
| 4 | An opener read a zero header, a creator went on, the opener read the size: "not a Wharf database" | simulator, 5 of 5,000 | Size first; a header that is changing is not judged | `OpeningDuringCreationSucceeds` |
| 5 | **A database that would not open.** With two last closers, the second stamped page 1 beyond the first's closed mark, and died: "newer than its log" | simulator, 1 of 5,000 | The opener lifts a closed file's floor past that stamp | the scenario `two-closers` |
| 6 | **Lost commits, from our first fix for 5**, which had the checkpoint mark the file in use. A closer is no longer a user, so it could pause and write its mark over a newer one | simulator, 1 of 19,382: the model | That fix was taken out | none: the code is gone |
| 7 | **A commit slipped past an exclusive transaction**, which then committed on stale reads. The taker bumped the head once, and took a failure for a fence; but the mover had ordered a segment header and went on to its commit | suspected from reading; then the model, in two runs meant for planted bugs | The bump is retried until it succeeds | `NobodyCommitsPastAnExclusiveTransaction` |
| 8 | **A committed large transaction's pages were freed.** Its process died between ordering the publish and indexing it, so the garbage collector's snapshot missed the publish | simulator, 2 of 11,710: a double free | That snapshot first finishes the last record | `ADeadPublishersLayerSetIsNotGarbage` |
| 9 | An expired snapshot was reported as corruption if the checkpoint target moved during the diagnosis | simulator, 1 of 19,382 | The target is rechecked | `AnExpiredSnapshotIsNotCorruption` |
| 10 | A creator died before syncing its last write; the next opener used the database; a power cut took it away | simulator, 1 of 19,382 | As for 15 | `ADeadCreatorsDatabaseSurvivesAPowerCut` |
| 11 | A position that a snapshot had seen was used again: a new log's first record was durable before its name | simulator, 1 of 7,082 seeds focused on opening | The directory is synced first | `TheLogsNameSurvivesAPowerCut` |
| 12 | A dead checkpointer could keep its turn for 12.8 s, after each takeover had doubled the patience | reading, prompted by a simulator timeout | Patience is capped at 1 s | `pager.Lease.ADeadHolderIsReplaced...` |
| 13 | A full disk gave `outcome_unknown` where it should give `no_space`: after a power cut, a segment with holes was taken as allocated | simulator, 1 of 11,938 | A claimed segment is allocated afresh unless it is filled | `Segments.OneThatHasLostItsSpace...` |
| 14 | **A database that would not open.** A closer's sync failed; the next session started from the closed mark, which was then evicted; making "the" mark durable read it again and wrote the old one | simulator, 7 of 12,570 seeds focused on a failing disk | As for 15 | `AFailedCloseLeavesTheFileOpenable` |
| 15 | A session rested on a closed mark that its closer had not synced, and closed cleanly. With the side files then deleted, a power cut left a file that wanted its log | simulator, 2 of 110,280 | A receipt in the header says that the mark is durable; without it the first opener syncs the mark. This replaced separate patches for 10 and 14 | the same two |
| 16 | The fix for 15 left the floor that 5 lifts in memory only: "older than its log" | simulator, 1 of 4,147 seeds focused on opening, before it was published | A lifted floor is written | `ALiftedFloorIsWritten` |
| 17 | A merge undid the fixes for 3 and 4 | simulator, 49 of 4,147 | Restored | as for 3 and 4 |
| 18 | A body that was paused for 4 s earned 12 s of priority, so a second pause gave its waiters `busy` | simulator, 6 seeds in 17 core-hours | The body earns at most 400 ms, and four times more after each claim that runs out. Letting waiters go ahead at their timeout would starve any longer update | `OneStalledRunDoesNotEarnALongPriority` |
| 19 | A reader that opened on a full disk was refused, as if a writer were attached, while another process was only opening | simulator, in 374,000 seeds; again in 2 of 20,858 | It waits for the opener | `AReaderOnAFullDiskWaitsForAnOpener` |
| 20 | A closer that was paused past its timeout, while flushing deferred commits, skipped the last checkpoint | simulator, 1 of 750,000 focused seeds | The close went on. Now it may stop at its timeout, and leaves the log | `PagerTest.ACloseThatIsOutOfTime...` |
| 21 | **A snapshot of commits that a power cut then took.** A reader that worked alone after a crash adopted the log's tail without syncing it | noted in the review and left; simulator, 1 of about 6 million, and 1 of 26,259 with the stricter check of [audit.md](audit.md) | It syncs the tail, and rewrites it if it may | `PagerTest.AReaderWithoutWriteAccessSyncs...` |
| 22 | **A database that would not open.** Racing closers started a generation at the closed mark's floor, whose header named an earlier horizon. Recovery ignored it and reported damage | simulator, 1 of about 6 million | It was kept if a later header named a horizon in it. Now the floor is lifted past it | `floor_ignores_late_generation` |
| 23 | A restore called a sound backup corrupt when the write-back of its own output had failed | simulator, 1 of about 6 million, and 1 of 22,870 | It no longer reads its output back | `AFailedWriteBackIsNotBlamedOnTheBackup` |
| 24 | **Nobody committed for 2.49 s.** Checkpoint takeovers inherited their victim's patience | torture, once in about 9 machine-minutes | A displaced checkpointer keeps its work, and needs no back-off | `Takeovers.ACheckpointerInheritsNoPatience...` |
| 25 | **Nobody committed for 2.45 s.** Flush takeovers did the same | torture, after the fix for 24 | Only a displaced committer asks for more patience | `Takeovers.AFlusherInheritsNoPatience...` |
| 26 | With everyone killed once a second the log passed its cap: each recovery took a reserve segment, and racing checkpointers carried each other's pages | torture, from 140 faults a second | Neither happens now | `Takeovers.CrashesThatLetNoCheckpointFinish...`, `Takeovers.OnlyThePagesOf...` |
| 27 | A dead reader's space hardly came back while commits went on | `tests/processes/` | It is trimmed under load too | `LongReader.GivesItsSpaceBackWhenItIsKilled` |
| 28 | Dropping a table and bulk loading it again grew the file without end | torture: the file's size in successive dumps | A load uses free pages first, and writes them through the log | `Large.LoadingADroppedTableAgain...` |
| 29 | A spoiled log entry made salvage search two billion pages | fuzzer, under the sanitizers | Page numbers are bounded | `fuzz.log` |
| 30 | Compaction moving a large value made its readers conflict | building compaction ([compaction.md](compaction.md)) | A moved value passes validation | `Compact.MovingWhatATransactionReadIsNoConflict` |
| 31 | Erasing the first row until none was left took quadratic time | building the drop-in for LMDB | A cursor remembers the gap that it crossed | in `tests/api/basics_test.cpp` |
| 32 | Exclusive transactions ignored priority, so a stream of them starved an `update` | simulator, 4 seeds in 17 core-hours | They wait for older claims before they begin | `AnExclusiveTransactionGivesWayToPriority` |
| 33 | A reader that had opened on a full disk kept writers out, even while paused | simulator, 4 seeds in 17 core-hours | Working alone on a full disk is now an option, off by default | the simulator's progress check |
| 34 | A position fell back at a reopening, so an incremental backup or a wait refused it as one from the future. A process that was still attached had begun a generation after the closed mark, and recovery left that out | simulator, 2 of 28 million. It had seen the fall itself in 8 of 100,000, and been told to allow it | The opener lifts a closed file's floor past such generations | `APositionSeenAfterACloseIsNeverTakenBack` |
| 35 | **A paused joiner kept every opener out.** It had taken the presence lock for a session that had ended, so others could neither be first nor join | simulator, 1 of 28 million | A joiner vouches for its session and rechecks it before taking that lock; a first opener gives way to one that has vouched | `APausedJoinerKeepsNobodyOut` |
| 36 | **Nobody committed for up to 4.2 s.** A checkpoint's target was the whole log, so at the cap no segment was freed until 500 MB had been copied | torture: 10 of 30 two-core machines with the default geometry | A long backlog is checkpointed by slice, or by age | `AFullLogIsCheckpointedInParts` |
| 37 | The log passed its cap. While one checkpointer slept, each successor that died carried the same pages again, into a reserve that commits also filled | torture, once in 699,380 checks; then every seed of the scenario `full-log` | Attempts share carried images, and commits keep out of the reserve | `DyingCheckpointersKeepTheLogUnderItsCap`, `CommitsLeaveTheLogsReserveAlone` |
| 38 | The planted bug `retained_unbounded` survived 186,000 seeds | `scripts/mutants` | The guard is needed: without it a failed write to `-old` gives a wrong read. A scenario shows that in 1 seed of 12 | `AFailedWriteOfAnOldVersionGivesNoWrongRead` |
| 39 | **Commits to a replaced file.** A joiner that slept through a restore joined the old session, with the old main file and the new one's log | reading, while fixing 35 | A restore empties `-shm` | `Opening.AJoinerThatSleptThroughARestore...` |
| 40 | A snapshot missed a commit that an earlier one had seen. A reader with no write access served a dead session's tail, and a late joiner then carried that session on from its durable position | reading, while fixing 35 | A joiner that finds no user flushes the tail first | `Opening.AJoinerThatOutlivesItsSession...` |
| 41 | An interruption that was signalled only once came back as `busy` or `io`, because the engine asked twice | simulator, 8 of its first 811 seeds with interruptions | A deadline remembers the answer | the simulator's check of errors |
| 42 | A transaction that read a million keys in random order starved. Validation loaded a leaf for each key, and never caught up with other commits | measuring large transactions | It goes leaf by leaf | `Large.ValidatingReadsInRandomOrder...` |
| 43 | An `update` that listed the tables could starve behind others that created or dropped them | rereading the transaction code | Priority covers the names and the list of tables | `Concurrency.PriorityCoversTheNamesOfTables` |
| 44 | **The drop-in gave Postfix freed memory**, since it reads a value after ending its transaction | running Postfix on it ([lmdb-pointers.md](lmdb-pointers.md)) | Copies outlive their transaction for a moment | `DropIn.AValueCanBeCopiedJustAfter...` |
| 45 | **An outdated copy of the main file was accepted beside the log**, and its stale pages would be served. The test compared page 1's stamp with the horizon, and the fix for 36 put that stamp up to 16 checkpoints ahead | reading the fix for 36 | Page 1 holds the horizon too | `PagerTest.AMainFileFromAnEarlierSliceIsRefused` |
| 46 | Checkpointers of one plan could list different pages, since the last finisher noted its slice after the reset. A page that only one listed could stay half written, and be lost to a snapshot | the same; the simulator never hit it | The slice is noted before the next plan is set | `PagerTest.TheNextPlanDoesNotDependOnTheLastFinisher` |
| 47 | **A dead flusher was never replaced, and no open succeeded.** Each handle timed the holder's silence by itself, and all timed out and closed sooner | simulator, 1 of about 40,000: a run with no end | Impatient waiters share their first sighting | `Takeovers.BriefHandlesReplace...` |
| 48 | **Nobody committed for up to 3 s.** With the fix for 36, a full log's checkpointer had 20 ms of patience, so successors were stopped faster than they were replaced | torture at 100 faults a second, 7 machines of 8 ([torture.md](torture.md)) | 4 ms, and progress is shown after each page | `Takeovers.AnUrgentCheckpointAllows...` |
| 49 | **A power cut during a restore left the old database unopenable.** The restore emptied the log on the strength of a closed mark that a dead closer had not synced | simulator, one seed focused on backups | The restore makes the mark durable first | the scenario `restore-after-dead-closer` |
| 50 | A position fell back. A reader that worked alone on a full disk only synced a closed mark whose write-back had failed | simulator, 10 of 15.7 million | It rewrites the mark if it may | `ALoneReadersPositionSurvivesAFailedClose` |
| 51 | Recovery kept a segment for a generation whose header was evicted as it read, so the backlog was overstated | simulator, 1 of 15.7 million | Only an adopted generation keeps its segment | `PagerTest.RecoveryKeepsNoSegment...` |
| 52 | Everyone closed, and the main file stayed marked in use. Closers gave up after four rounds, even if the paused closer in their way had just gone | simulator, once in about 55 core-hours | A closer gives up only while another's pages are announced | `Takeovers.ACloserWhoseObstacleGoes...` |
| 53 | A log of 128 KiB passed its cap. A checkpointer woke after its plan was finished, and went on carrying pages | the same | It rechecks the horizon first, and a run is at most an eighth of a segment | `Takeovers.AnOvertakenCheckpointerCarriesNothingMore` |
| 54 | **A main file that was copied during the last checkpoint was accepted beside the log**, and gave rows of two different commits. Page 1 was written first, and vouched for pages still to come | auditing the promises | Page 1 is written last. A note in page 0 takes over its other job, of refusing a log that is too old | `LiveCopies.*` |
| 55 | The log file passed its cap. Each process that raced to open a generation claimed a segment for it, or added one to the file | `Role.*` on busy cores, 9 runs of 300 | They share one claim | `Takeovers.AStoppedOpenerOfAGeneration...` |
| 56 | **Paused checkpointers could stop all commits**, or keep an idle database writing. Their carried pages counted as backlog: with 32 of them at the smallest geometry there was no room for a commit, and from about 750 at the default one each checkpoint called for the next | trying the limit, with slots that announce pages | Carried pages are counted apart, and a list that cannot fit fails before any is written | `PausedCheckpointers.*` |
| 57 | **A plain copy served a row that it never held.** Its log was copied first, and a checkpoint began after its header had been read. The newer pages read as `corrupt` only until the copy's own commits had passed their stamps | reviewing the fix for 54 | The in-use mark records which files it was written in. The first opener of any others looks at every page's stamp. Copies of closed databases are spared that, since they are common and may be opened often | `SlowCopy.*` |
| 58 | **A commit was delayed on every pass near the log's cap**, and one call took 12.6 s. Handles that commit once each waited 100 ms, with no checkpoint running | auditing [a change to the throttle](checkpoint-plan.md#an-overload-stopped-everyone-for-3-s), the day it was made | A delay pays for the lane's last commit, once | `Throttling.*` |
| 59 | **A renamed database was emptied, and a copy put back was rolled forward.** A name was taken as proof that a side file was ours, and a spent log stayed beside a closed file | fourteen reproductions of ordinary use | [open-and-close.md](open-and-close.md) | `Identity.*`, `Rights.*` |
| 60 | **Commits were acknowledged into a deleted file** | the same | Each commit asks for the files' link counts | `Identity.NoCommitIsAcknowledgedIntoADeletedFile` |
| 61 | **A commit overwrote an acknowledged one**, after a failed write-back of `-shm` and an eviction | a failing loop device | [shared-memory-in-a-file.md](shared-memory-in-a-file.md) | `FailingDisk.*` |
| 62 | **A commit starved past its timeout.** Any new claim, on any keys, sent it back with a new deadline | design review, then a reproduction | One loop under one deadline, and only an overlapping claim sends it back | `Progress.AClaimOnOtherKeys...` |
| 63 | A commit with many adds or reads never caught up with the log, and claims covered keys that were not read | reproductions | [catching-up.md](catching-up.md) | `Progress.*` |
| 64 | A layer's pages were written under a timeout of their own | simulator, with a new check on a call's waits | They get the call's deadline | that check |
| 65 | **No checkpoint ended on a slow disk.** Checkpointers displaced each other while they waited for it | a disk limited to 3,000 requests a second | A successor first queues at the disk ([slow-disk.md](slow-disk.md)) | `CheckpointersOnASlowDisk...` |
| 66 | With no thread to be had, a deferred commit never became durable, and nobody checkpointed until the log was full | a reproduction | The caller does the work | `Threadless.*` |
| 67 | Salvage lacked the fix for 22, and lost commits that recovery found | reading | One scanner for both | `Salvage.KeepsTheGenerationThatHoldsTheHorizon...` |
| 68 | Salvage lost the commits behind a damaged segment header, and reported no loss | comparing the two scanners | The same | `Salvage.SaysSoWhenTheHeaderOfTheLastSegmentIsDamaged` |
| 69 | Erased values stayed readable in backups and after compaction | searching the files' bytes | [erased-data.md](erased-data.md) | `RandomErasure.*`, `Format1.ErasedValues...` |
| 70 | A commit from inside `update` was repeated by each rerun, and could cause the next | reproductions | It is refused ([callbacks.md](callbacks.md)) | `Nesting.*` |
| 71 | Python crashed on greenlets, on a fork in a callback, and on exit past daemon threads | the same | [callbacks.md](callbacks.md) | in `tests/bindings/` |
| 72 | **The drop-in lost increments.** A reader begun under the write lock missed earlier commits | a reproduction | A write transaction begins once those are durable | `DropIn.AReaderBegunUnderTheWriteLock...` |
| 73 | **CFEngine deleted its state**, because the drop-in called a file in LMDB's format invalid | running it on the drop-in | Such a file gives `ENOTSUP` | `DropIn.OnlyAFileThatIsNobodysDatabase...` |
| 74 | The drop-in's cursors, reservations and sizes differed from LMDB's, and a scan could raise `SIGXFSZ` | comparing it with LMDB | [lmdb-behaviour.md](lmdb-behaviour.md) | `lmdb.answers_as_the_real_library_does`, `DropIn.ALimitOnFileSizes...` |
| 75 | **Our rewrite of opening lost data in three ways**, and had nine lesser faults | an independent review | [open-and-close.md](open-and-close.md#what-the-review-of-this-design-found) | `Identity.*`, `Rights.*` |
| 76 | A commit with many reads did not catch up on a slow processor | ThreadSanitizer's slowness | [catching-up.md](catching-up.md) | `Progress.*` |
| 77 | A restore was refused just after the target's last user had been killed | torture, 13 runs of 1,300 | It waits a moment for the locks to go | `Restore.OutwaitsTheLocks...` |
| 78 | **A main file that was moved to another disk lost its log**, and blank side files were refused or kept for good | a second review, with real power cuts | [open-and-close.md](open-and-close.md#what-the-review-of-this-design-found) | `Identity.AnOldWriter...`, `Identity.ScratchFiles...` |
| 79 | A damaged count of pages made compaction allocate and walk a huge map of nodes | the page fuzzer, which timed out | The map ends at the last node found | `fuzz.page` |
| 80 | The fix for 78 no longer emptied a reused `-shm`, so Btrfs could not be asked to overwrite it in place. Our first repair let a kill make a copied, empty `-log` look foreign | two reviews; the Btrfs case was read, not reproduced | All side files are flagged, and then `-shm` is emptied. One gap is left: if only the first release's `-old` vouches for blank side files, a kill just after its removal makes openers ask for them to be moved | `Identity.AnOpenerThatDies...` |
| 81 | **After `chmod -R +t`, any open deleted a user's file called `db-log`.** The sticky bit is our flag, so it looked like an unfinished upgrade and its old log | review, and then the command | A flagged log must also be blank | `Upgrade.LeavesAUsersLogAlone...` |
| 82 | Salvage took a file of a later format, or with unknown flags, for one with a damaged header, and guessed at its rows | the same | An intact identity is believed | `Salvage.RefusesALaterReleasesFile...` |
| 83 | After an upgrade the drop-in kept the replaced file's descriptor. Programs saw a deleted database whose time never changed, and its space stayed in use | review | It opens the file again | `DropIn.AfterAnUpgrade...` |
| 84 | A commit through the drop-in within 0.1 s of another left the file's time alone, so a program that polls it could miss the change for good | review of a loosened test | The drop-in sets it at each commit again | `DropIn.TheDescriptorShowsEachCommitsTime...` |
| 85 | **A commit starved at a full log** on a slow disk. Nobody had been delayed, so each sweep's gain was gone in milliseconds | simulator, 1 in 400 of `slow-disk` | [slow-disk.md](slow-disk.md#starving-at-a-full-log) | `Pace.CommitsAreDelayedInFull...` |
| 86 | Our fix for that delayed a large transaction in full, with no sweep to end the delay | simulator, 5 in 558,000 | One backlog for delays and sweeps, and a sweep flushes first | `Sweep.BeginsForCommitsThatNobodyFlushes` |
| 87 | A committer handed half a piece to a background thread that slept on, so it was displaced and the piece wasted | simulator | The hand-over wakes it | `Worker.WakesFromAnySleep` |
| 88 | A compacted file grew by two rows of sheets with its next commits, though it had holes | a test, 11 runs of 12 | [sheets.md](sheets.md) | `Compact.ClosesTheHoles...` |
| 89 | **`close` ended the program.** A closer whose time was up published its piece outside the step that catches `Overtaken`, and that private type came out of the call | short-lived processes with short timeouts, once in 157,000 opens | It publishes inside the step | `Sweep.ACloserWhoseTimeIsUp...` |
| 90 | **Restore divided by zero** after a failed read of the header, and salvage could too. At `-O2`, GCC 12 built the result of `header = read()` in place, and dropped the empty value that a throw should have left | simulator, 1 of 225,000 | `succeeds` and `caught` are never inlined | none: it depends on what is on the stack, and a small copy of the code compiled correctly. The machine code was read before and after |
| 91 | A waiter in a time namespace that was ahead took every checkpointer for stalled, and could displace a live one. The filler also waited for a flush while its thread held a piece | simulator, 1 of 558,000: wasted writes | Shared sightings go by the date; the filler does not wait then | that check, under `slow-disk` |
| 92 | A disk error in removing an old side file was reported as `read_only`, with advice to ask its owner | simulator, 1 of 741,000 | Only a refusal is reported so | `FileCalls.AFailedRemoval...` |
| 93 | **Bug 90 was not fixed.** Inlining was the wrong guess: GCC 12 also drops the empty value if it can only look into `caught` from outside | simulator, 1 of 3.3 million | `succeeds` and `caught` are `noipa` | `Caught.AnAssignmentThatThrew...`, whose code fails at `-O2` without that |
| 94 | Format 1's log could stay for good after an upgrade. One opener found it just removed by another, and marked the upgrade finished. A power cut then undid the removal | simulator, 2 of 3.3 million | Whoever marks it finished syncs the directory first | `two-finish-upgrade`, `upgrade_trusts_anothers_removal` |
| 95 | **A large transaction starved** on a slow disk. Seven times it drained all six layer sets, and newcomers took their places | simulator, 1 of 3.3 million | The last place is kept for those who have drained twice: [audit.md](audit.md#the-search-after-the-new-flusher) | `Large.NewcomersLeaveTheLastPlace...` |
| 96 | A compaction that waited for the checkpoint turn gave each stopped holder 800 ms, as if nobody were waiting. Three in a row outlasted its timeout | simulator, 3 of 7.3 million | It is as impatient as any other waiter | `sleeping-compactions`, `compaction_is_too_patient` |
| 97 | A compaction lacked room, slept, and then made a tight piece. That expired a snapshot which had begun long after the disk had room again | simulator, 1 of 9.8 million | A piece is tight only at the target that lacked room, as a sweep's already was | `Compact.ExpiresNoSnapshotThatBegan...` |

Two in five of the first 58 (3 to 6, 10, 11, 14 to 17, 19 to 22, 34, 35, 39, 40, 49, 50 and 52) are in creating, opening and closing, which the design's models did not cover.
2 and 14 are one mistake: after a failed sync, reading the same bytes twice can give two answers. 10, 14, 15, 21, 49 and 50
are another: what can be read is not always durable. We patched its symptoms twice before fixing the cause, and still missed two callers.

Eight more, found by mistreating real files and by the fuzzers, are in [everyday-trouble.md](everyday-trouble.md). Five at
the border with the host process (signals, failed allocations, `dlclose`), found by review, are in [review.md](review.md), and so
are the five from the [review of the upper layers](review.md#the-upper-layers). Eleven more, found by reading the manual pages, are in
[system-calls.md](system-calls.md). One was in the benchmark, whose own `fdatasync` hid an imitated slow disk ([measuring.md](measuring.md)).
