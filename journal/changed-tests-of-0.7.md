# The tests that 0.7 changed

A checker read every change since 0.6.0 (3fdcd5a2) to an existing test, simulator check, planted bug or model, up to commit 42f46c02.
It also read the changes to the testers' fault scripts, which are outside the repository. The checker and all the authors are models, and the checker wrote none of these changes.
The verdicts come from reading the diffs, unless a row says more. Tests that were only added are left out.
[Another page](weakened-checks.md) has the simulator's excuses, and the checker's own changes.
A reviewer, which is a model too and wrote none of them, judged [the later changes](#the-reviewers-verdicts).

## Weaker

| change | verdict |
|---|---|
| `Quorum.TakesOverFromLaggingStandbysAndEndsWithOneHostByForce` no longer waits for commits after a forced promotion | The cause is sound, since a lone voter now confirms nothing. But then no test showed that such a quorum ever commits again. The checker added `ForcedQuorum.ItsOpenHandlesCommitAndReadAgainOnceANewHostHasJoined` |
| `Sql.SecureDeleteClaimsNothing…` expects an empty answer, not "0" | The answer changed on purpose, but the test would then have passed with no answer at all. The checker made it count the rows |
| The planted bugs `closers_overlap` and `receipt_vouches_for_new_log_name` also remove the first opener's new sync | That sync hides them unless a write-back fails too. They still test the simulator's checks, but no longer show that the loss of their own guard alone would be caught |
| The planted bug `onlooker_ignores_unknown_segment` also ignores the header's new note | Likewise: that note hides it unless the note's write fails |
| `UnusualHost.OneSmallCommitSyncsNoReserve…` counts five syncs, not four | The fifth is the price of [a fix](bugs/page-cache-passes-for-the-disk.md). The count is still exact |

## As strict, for behaviour that changed on purpose

| change | why it is as strict |
|---|---|
| Tests and scripts give `--lagging` to `init` | That was the default |
| Tests and one script ask for local reads of a standby with no quorum | That was the default, and the assertions are the same |
| Two `Nodes` tests release reads first; one also asks about its lost tickets | The old assertions stay, and there are new ones |
| Three tests of a log's rights make a real copy, where a `chmod` stood for one | The same refusals are required. A `chmod` alone is now accepted, and has [its own test](bugs/chmod-locks-out-the-owner.md) |
| `UpgradeInPlace.KeepsTheFilesOfSqlite` expects SQLite's log under another name | It compares the same bytes, and the exact list of files |
| Two `PagerTest` cases lose the header's note as well as `DB-note` | They need a recovery with no note, and there are now two |
| `recovery_follows_orphan` and `reuse_before_horizon_durable` use [new scenarios](masked-planted-bugs.md#masked-by-the-fixes-of-07) | Each still breaks one guard, though the second now frees the segments one write earlier. The old scenarios stay |
| Two scripts of known issues about the last flush were deleted | That bug is fixed. The checker ran both again, and both pass |
| `Nodes.AWriterWaitsForTheQuorum…` confirms its timed-out commit before the flood | Commits are now refused after such a timeout, so the flood would have failed without reaching its limit |
| A copy of a tester's checker of quorums empties a removed host's folder before it joins again | With its old files it is now refused, which `OneHistory.AHostThatIsCutOff…` tests. Nothing else differs |
| `Copies` tests count epochs from the last | Their order is the same |
| `Frames` and `RecordJson` refuse kind 9 and format 3 | Kind 8 and format 2 now exist. The checksum of the older messages is unchanged |
| `LastingFiles` also watches `fdatasync`, and expects "File too large" | That is the true cause of the failure that it provokes |
| The script `event-loops-never-fail-without-a-majority` starts a second relay | One host no longer confirms the commits of its set-up |
| In `failover.pml` a lone voter takes no writes, and sure reports need only meet every majority | Both follow the protocol. No property or search was removed |
| Patches of planted bugs follow the code that moved; `read_without_recheck` is aimed at a scenario | Each plants the same mistake |
| `Archive.ChangedObjectsAndNames…`, one `Etcd` test, one `Diagnostics` test, one `Onlooker` test, `IdleBesideACrowd`, `lmdb-alone`, `set-role` and the simulator's archivist follow new interfaces, or share code with new tests | They check the same |

## Stricter

- The cluster's simulator lets other hosts forget while one's image is kept, and the model has three more searches.
- `ASpareThatIsPausedAtItsStart…` also runs without `close_range`, and `Identity.TheOtherSideOfAnOverlay…` also tries a restore.
- Three tests check the result of a fork.

## The reviewer's verdicts

The reviewer read the diffs from 0.6.0 to commit 17f026a1, and the changes to the testers' fault scripts. It agrees with the verdicts above, those on 9d3e18fa's planted bugs among them.
It did not see the copy of the checker of quorums.

### Weaker, and put back

**Nobody else has checked these five repairs.** Each passed at least ten times under load. No bug was planted for them.

| change | what was lost | now |
|---|---|---|
| `UnusualHost.OneSmallCommitSyncsNoReserve…` expected a sixth sync wherever the log had its block of extents | The engine's own output chose the count, so that sync would have passed on any file system. The test also made a call that tmpfs refuses | It asks the kernel whether this is ext4 with no journal. There the sixth is the price of [a fix](bugs/no-journal-loses-a-block-of-extents.md) |
| `NoJournal.*` looked after the first commit, since an open no longer prepares the log | That the block comes before the commit | It looks just before the first flush too, and at the main file after the open |
| asyncio's test of a crowd of idle tasks allowed 19 looks in 20 updates, and had no crowd | The limit was one look | The crowd and that limit are back. A false clock makes the look slow |
| `OneHistory.AnEtcdThatHasNoQuorumOrGivesNoAnswerChangesNoHost` became two `Founding` tests. It had required a commit on one host, which was the bug | No test had commits go on while only a standby was given a working etcd | `Founding.AStandbyWhoseEtcdHasNoQuorum…` |
| `Founding.ALaterPrimaryTakesOverAQuorum…` makes the record directly, and gives that primary etcd | A takeover from a live founder, by a primary that only joins it | The old form still passes, and is back as `Founding.ALaterPrimaryTakesItOver…` |

### Weaker, with a cause

| change | verdict |
|---|---|
| The simulator excuses `busy` at once from an undo that met damage (2429c3d6) | The rule was wrong, since the engine means to give that. The excuse needs that one message, and damage in that process or a failed call on a disk, both within the call. Release 0.6 excused any `busy` |
| `DropInExit.FromASignalHandlerInsideMalloc…` and two `PlantedInASandbox` tests of a change of group were removed | They were new in 0.7, and went with fixes that caused worse bugs. Both bugs are open again, and each has a script |
| `DropInExit.FromASignalHandlerLeavesEveryRow…` is left out under ThreadSanitizer | That reports any free in a signal handler, which an exit from one cannot avoid. The test is new in 0.7, and runs in the other builds. Read only |
| The script `crash-without-attributes-refuses-the-log` uses a folder that the group may write | Its first case is fixed, and this one remains |
| The script `commits-are-put-in-doubt-without-end` makes deferred commits by default | Likewise. The reviewer ran the old case, `HOW=short`, which passes and has a `Nodes` test |
| The script `paused-first-opener-stops-all-opens` starts beside an empty log | Likewise. `Opening.AStoppedFirstOpenerOfAClosedFile…` tests the old case, and the reviewer saw the old script pass |
| The script `etcd-that-refuses-stops-a-live-database` was deleted, **though it still fails** | It requires commits with no quorum while the relay is given etcd, which [could lose them](bugs/founding-among-lagging-standbys.md). So that stop is now meant. The reviewer ran it: the status names etcd's refusal, and commits resume without `--etcd`. `Founding` tests that with an etcd that is away, not one that refuses |
| The script `python-mapped-read-freezes-other-threads` was deleted | `python.disk` tests the fix. The script was not run again, and what remains without `RWF_NOWAIT` has none |

### As strict, or stricter

| change | verdict |
|---|---|
| 77 other scripts of known issues were deleted as fixed, with the files that only they used | The reviewer ran each once at aa7fe1d6, and eight second routes. All pass, two of them with the changes in the next row |
| Eleven more scripts, all of clusters, were deleted as fixed | The reviewer ran each once at 6e840c48, and all pass |
| The reviewer deleted `restored-old-backup-is-not-yet-the-latest` with [its own fix](bugs/copy-passed-for-the-latest-by-its-base.md) | It passes unchanged, and has a test. Nobody else has checked that |
| The simulator follows a session that is built aside | It makes the same check of lost commits when that session begins. The new lock of a paused opener excuses nothing |
| A tester's `notifier-waits-for-a-standbys-relay` awaits the copy by a local read, and `event-loops-never-fail-without-a-majority` starts a second relay | Only their set-up differs. Without that neither reaches a verdict |
| The testers' scripts give `--lagging` to `init` | Nothing else differs, and a quorum's `init` is unchanged |
| Three scripts check a fork before they signal its child | Their verdicts are the same |
| The tests of a deleted log followed its second name, and `LogLink.*` was added | All that went with the name. The older tests are exactly as they were |
| `OneHistory.APrimaryThatWasReplacedFoundsNoQuorum` expects the status 1 | It still requires the same primary, and now also that the host follows, and the problem's text |
| `Protocol.ARemovalLeavesTheRecordReadableForAnOldPeer` became `OneHistory.ARemovalLeavesTheRecordAsEveryReleaseReadsIt` | It checks the stored format on a real etcd, and no longer needs an old peer to be seen |
| Two `SmallDisk` tests read their rows after a close | They require the same rows, now from the files |
| `fed-table-takes-no-erase-on-a-full-disk` was renamed, and fails for refused overwrites too | Stricter |
| `import-locks-out-the-sources-writers` and `preload-misses-php` no longer pass by the guide's wording | Stricter |
| The patches `reserve_left_out`, `joiner_holds_ended_session` and `staging_read_without_recheck` follow the code | Each plants the same mistake |
| `Times`, `Place`, `Locks.AWriterPasses…`, `LoopDisk`, the archive's model and folder, and the simulator's files serve new cases | The old cases and assertions are the same |
| `Standbys.MistakesAreRefusedWithTheirCauses` removes a relay's folder before it creates a stranger's database | None may be created beside one now. The refusals are the same |
| `scripts/test` keeps the test of a very long kept log from ThreadSanitizer | Release 0.6 did not have that test |

## The last two changes

A fixer, which is a model and wrote neither, judged these after the release.

| change | verdict |
|---|---|
| `ClusterArchive.HasTheGapThatANewStandbyLeft…` waits until `verify` exits with 0, and not for "filled a gap" in a log (2092def8) | As strict. `verify` fails for any gap, and every moment of the gap must still restore. The test passed 150 times of 150 at a load of about 25. With `fill_gaps` emptied it was still waiting after 200 s. It no longer checks that line of the log |
| `command.misreads` expects "it starts with Ctrl-Z", and not "the header appears again" (7541e32e) | Stricter. The same input must be refused at the same line with the same status, and two inputs were added. The next cases still check a repeated header |
