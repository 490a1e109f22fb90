# The tests that 0.7 changed

A checker read every change since 0.6.0 (3fdcd5a2) to an existing test, simulator check, planted bug or model, up to commit 42f46c02.
It also read the changes to the testers' fault scripts, which are outside the repository. The checker and all the authors are models, and the checker wrote none of these changes.
The verdicts come from reading the diffs, unless a row says more. Tests that were only added are left out.
[Another page](weakened-checks.md) has the simulator's excuses, and the checker's own changes.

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
