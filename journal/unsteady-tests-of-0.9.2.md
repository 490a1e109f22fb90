# The unsteady tests of 0.9.2

**The problem.** One test that fails by chance refuses a whole release. `scripts/shake` had never been run on every suite, and some planted bugs needed so many seeds that a change to the engine could let them survive.
One model did all that is below, on a machine of 32 cores whose load was mostly between 100 and 300. A second model read the three changes that make the simulator accept more (55abb412, 9ecc39d1 and 7ccc1d12), and found each sound. Nobody has checked the rest.

## What ran

Each row is one run of `scripts/shake`, which leaves out the simulators, the models, the fuzzers and the packages.

| build | code | tests | rounds | failed |
|---|---|--:|--:|--:|
| plain | 0.9.1 | 3,141 | 2 | 0 |
| ASan | 0.9.1 | 3,084 | 1 | 4 |
| TSan, with the suites of C, SQLite, trees and diagnostics, which CI leaves out there | 0.9.1 | 2,205 | 1 | 6 |
| plain, new and changed tests in C++ | addea420 | 80 | 15 | 0 |
| ASan, the same in five suites | de4e8cca | 82 | 8 | 0 |
| TSan, the same in three suites | de4e8cca | 51 | 12 | 0 |

In the last two rows one test was skipped under ASan, and the four of `ShortLog` were stopped after 2 to 8 rounds. By hand, with the same sleeps and only in the plain build, the new tests of late sweeps and of the search ran 200 times, those of full disks 30 times, and the last new ones of `operations` 40 times.
Later tests of clusters, and the changed ones in Python, Node and SQL on rows, were not repeated.

One or two rounds find only what fails often. The long tests took three times as long as in CI under TSan, and a tenth of them over five times.

## What failed

| test | cause | done |
|---|---|---|
| `ShortLived.ThousandsOfProcesses…`, under ASan | [An open searched every process of the machine](bugs/newcomer-searches-all-processes-in-vain.md). The first guess, a thread of low priority, was wrong | The engine was fixed. With six copies on two cores the oldest child had lived for up to 10 s, and now for 0.5 s, though the machine then had fewer processes |
| Both `Mixtures.OfTwo…Files…` and `LogBytes.TheLogMayEndInsideASegment…`, under both sanitizers | They ran out of their 300 s. In CI they took up to 142 s | They are split, into four and four, with the same cases |
| `LongReader.ItsSpaceIsGivenBackAfterEveryoneIsKilled` and `SmallDisk.ThatIsFullTakesOverwritesFromSessionAfterSession`, under TSan | A child outlasted its 60 s. Each takes 12 s in CI, so slowness explains it, but a hang was not ruled out | Nothing. Each then passed 8 more runs |
| `sqlite.Neighbours.TheDefaultVfsDoesNotLeaveAFile…`, under TSan | Its child exits with a connection open on purpose, which TSan reports as a leaked thread | Nothing. CI does not run that suite there |
| `Store.WithNoRoomToGrow…` | Its child had 60 s for 9,655 syncs | Each commit now has that limit. With syncs of 8 ms the old test failed, and the new one passed |
| Three of `FailingDisk` | An early write-back stored the page that was to fail | The disk fails before the page is written. With a forced write-back all three failed before, and pass now. They passed 210 shaken runs |
| The new `SmallDiskWithAStuckLayer.TakesLongErasesOfItsTable`, in 3 of 126 shaken runs | On a full disk a sweep may end the snapshot that it compares | Its author had it read again, with the same comparison. It then passed 96 runs |
| `Limits.FourThousandHandles…` | **Still not known.** It passed 120 runs on one crowded core, and one under ASan | It is a known issue |

## Planted bugs

Each of the 312 was built, and its catches were counted if the first came late. These were sharpened.

| bug | caught before | now |
|---|---|---|
| `reuse_staging_before_durable` | **2 runs, beside 106 crashes.** The hunt gives up after 50 crashes, so it could survive two changes in five | 21 of 21, under `cut-after-reset` |
| `reserve_left_out` | 1 of 4,478 | 5 of 156, under `full-disk` |
| `company_waits_for_the_stopped` | 1 of 5,924 | 10 of 38, under `absent-company` |
| `dead_commit_not_settled` | 1 of 2,216 | 3 of 155, under `interrupted-committers` |
| `watch_relies_on_committer` | 3 of 4,120 | 30 of 63, under `watched-sleeper` |
| `recovery_drops_compacted_log` | none of 1,152 | 10 of 14, under `crash-after-compaction` |
| `batch_keeps_stale_bookmark` | 1 of 1,003 | 10 of 446, under `splitting-batches` |
| `onlooker_has_stale_stats` | 4 of 2,024 | 30 of 32, under `inspecting-onlookers` |
| `read_ignores_sent_orphans` | none of 154, which took over a minute | 10 of 120, under `orphans` |

The rarest that remain can expect 13 to 21 catches within their limits: `floor_ignores_late_generation`, `closers_overlap`, `log_cut_before_removal_is_durable`, `ended_epoch_stops_short_of_padding` and `upgraded_header_passes_for_durable`. The last two rest on one catch each.

**What failed.** To take the assertion out of `reuse_staging_before_durable` made the flusher follow a ring of records until it had used 4 GB. The patch now has it give up that flush. Killing committers never caught `dead_commit_not_settled`, since the watch for deaths covers those, and only a commit that its caller gave up needs the guard. A power cut at every removal of the log did not catch `log_cut_before_removal_is_durable` in 78 runs.

## The simulator's checks

| check | verdict |
|---|---|
| The focus `admission` | Sound, and it had found a bug that nobody had seen, in one seed of 1,358. Its timeout of 10 s outlasts a pause, so other waits for the paused do not show under it |
| The mended `company_waits_for_the_stopped` | It plants what its heading says |
| The excuse for forgotten epochs | **It was wider than it had to be.** On one host it now needs an epoch to have been forgotten since that ticket's commit began. For a ticket that wrote nothing or came from a batch, for the feed and on a cluster, any time in the run still counts |
| An onlooker's "no longer known" | It was taken for a denial, which it is not. Only "lost" now binds the next recovery |
| A standby whose epoch is forgotten | The simulated operator now gives it an empty folder, as the refusal asks, but only after a disk has made a primary forget. [That stop](bugs/a-forgotten-epoch-stops-a-standby.md) is a known issue again |

## Seeds that had never been used

Each batch began at the next multiple of 10,000,000, and had two processes for 150 s, or 6,000 seeds of `wharf-cluster-sim`.

| commit | first batch | last batch | general | with onlookers | clusters' focuses | `wharf-cluster-sim` |
|---|---|---|--:|--:|--:|--:|
| eaa47796 | 71010000000 | 71060000000 | 8,919 | 7,343 | 1,245 | 6,000 |
| 80b26121 | 71070000000 | 71220000000 | 21,808 | 28,589 | 14,647 | 6,000 |
| addea420 | 71230000000 | 71280000000 | 9,601 | 0 | 7,212 | 6,000 |
| e201aaba | 71290000000 | 71330000000 | 5,166 | 15,836 | 2,133 | 0 |
| 87b59885 | 71340000000 | 71350000000 | 5,429 | 0 | 937 | 0 |
| 141c402a | 71360000000 | 71370000000 | 5,948 | 0 | 0 | 6,000 |

`wharf-cluster-sim` was that of 0.9.1 up to addea420, and that of e201aaba afterwards. About 34,000 more, from 72000000000 to 72400004000, were aimed at what had just been changed. That is far from the million that a release should have.

| seed | cause | done |
|---|---|---|
| `--focus admission`, 72000000167 | [Survivors passed dead tickets one by one](bugs/survivors-pass-dead-tickets-one-by-one.md) | The engine was fixed |
| `--onlookers`, 71090000974 | The check of "no longer known", above | The checker was fixed |
| `--focus quorum`, 71130000191 | [An archiver denied a copy's commit](bugs/archiver-denies-a-copys-commit.md) | The engine was fixed |
| 71240002301 | [An opener napped too long between knocks](bugs/waiting-openers-poll.md), by a reading of its trace | Its author had fixed that already |
| 71370002382 | After the token of a batch that wrote nothing was confirmed, a transaction began before that ticket's position. No commit lay between the two. The engine had just been changed to do so | **The checker was loosened.** For such a ticket it demands the last known commit up to its position. `miss_own_deferred_commit` is still caught, by seed 5 |
| `--focus standbys`, 900226, from another model | The forgotten epoch, above | The operator was added |

## Checks that earlier releases had weakened

| check | verdict |
|---|---|
| A leap of the clock beside an archiver that prunes | Restored as `SetClock.ThatLeapsAheadLetsAnArchiverPrune…`. It fails if an archive ages by the date |
| A step of the clock before `restore --replace` | Restored as `SetClock.ThatWasAheadBeforeARestore…`. It fails only if both refusals of an ambiguous time are taken out |
| `plant.sh` counting any broken invariant | It already counts only a loss or a wrong answer again. CI only checks that its patches apply, and it was not run here |
| Every `conflict` on a cluster, and `busy` beside a full disk, are excused | Left. Neither can hide a loss, and a cluster's run must still end with a commit. They can hide a stop that ends with the faults |
| The torture's excuse beside an exclusive call, SQLite's readers that no longer compete, the expected failures of the TCL tests, and the scripts outside the repository | Not changed, and not looked into |

## Tests that other models changed

These verdicts come from reading.

| tests | verdict |
|---|---|
| Python's `test_another_thread_may_end_the_transaction` | As strict. The reader gets its transaction through a queue |
| Those that call `Site::start_cut_off` | As strict. The relay also cannot dial, and no assertion changed |
| `CachedDamagedNonces`, `ReaderOfAnImage`, `StandbysArchive`, `ClusterArchive` and `thread_state.py` | As strict or stricter |
| The two of `Footprint` on late sweeps | As strict, for the new rule. A third had been deleted with them though its subject remains, and is back |
| `Checkpoints.OfARecoveryStartOnlyOnce…` | As strict. Its window is wider, so that an opener still has a checkpoint to make, and it asserts the same |
| `SmallDiskWithAStuckLayer` and `ADropThatIsStillQueued` | Stricter. They compare the rows where their forerunners counted them, and add kinds of commit |
| The tests of a child that asks which pages are cached | Deleted with that change, which was taken back |

## Tests with their fixes taken out

`CacheMemory.*` fails if the cache never moves, moves while a page is pinned, or drops pages as it moves. `AReadOnlyHandleLeavesThoseCheckpointsAlone`, which has since been replaced, failed three times of three.
`Etcd.ASurveyAsksAgain…` had no answer within 100 s, and passes with its fix.
