# The tests that 0.7.3 changed

The checker and the authors are models, and the checker wrote none of these changes. It read the diff from a3e9cfda to 80070456.
It found one weaker, and mended it with a test that [a second checker](#the-last-changes) found sound. No limit or timeout was raised, and no check of the simulator got an excuse.

## Ordinary tests

| test | change | verdict |
|---|---|---|
| `ReturningPrimary.HoldsOtherUsersInAStickyFolder…` | It demands the hold under a third user's relay directory, where it had demanded none | Reversed, with a cause: [the replaced primary confirmed commits](bugs/returning-lagging-primary-confirmed.md#more-ways-past-the-hold). So nothing now shows that a stranger's note cannot hold a primary |
| `ReturningPrimary`'s set-up | It waits until `b` follows | As strict. No assertion changed |
| `Nodes.AWriterWaitsForTheQuorumAndNeverFallsBack` | It asks for `Freshness::local()` to see that a commit in doubt is absent | Narrower, with a cause: the plain snapshot's answer was the bug. `NodesInDoubt.*` demand `busy` from that one |
| `ClockThatIsBehind`'s set-up | Its wrong time is that of its first commit, and not a second ago | As strict. The step of 30 days and the assertions are the same |
| `ClockThatIsBehind.PrunesWhatSeemsFarAhead…` | It waits until its last commit's date has passed | As strict. That date was always past in the old set-up |
| `Copies.ASpareThatGaveABaseEndsOnlyWithACommit`, `Pruning.RemovesAnUnfinishedBase…`, `test_columns`, `test_objects`, `test_status` | Each has more cases | Stricter |
| `FullDisks.AQuorumRefusesToOutgrow…`, `expect_held`, `MemoryStore`, `lmdb_alone`, `calls`, and callers of `spelled` | New tests share their set-up, or a function has a new name | As strict. The old callers get the old values |
| The fixture `Api` | It [holds its mutex through a fork](bugs/test-child-inherits-the-steps-mutex.md) | As strict. It counts the same steps |
| `DropInExit.ThatMayBeInsideMallocAndCanStartNoThreadLeavesTheLog` | 4503ee71 left it out under TSan, before 0.7.2 | Narrower, with a cause. Run under TSan, it reports an unjoined thread, which an exit with no close must leave. With `report_thread_leaks=0` it passes, so no race is hidden |

## Tests that 0.7.2 lacks

| test | change | verdict |
|---|---|---|
| `NotedClock.ThatStartsAhead…`, `ThatIsAheadOfTheArchivers…`, `GivesWayToTheHead…` | They went with a part of a fix that was undone | The bug is the known issue `clock-that-is-ahead-at-a-boot-prunes-early` |
| `ClockThatIsBehind.ByAnHourStillShowsAfterAPruning` | Likewise | The bug is the known issue `pruned-time-after-a-small-step-gives-later-rows` |
| `Whereabouts.ARestoreGetsTheRights…`, and an import in `sqlite_programs.sh` | Likewise | The bug is the known issue `restore-to-a-name-that-was-set-aside`. Its script shows the restore, and not the import |
| `NotedClock.ThatLeapsAheadPrunesNothing…` | It demands exactly 7 days | Stricter |
| The first `expect_held` of `WaitsForStandbysThatAnEarlierReleaseNoted` | It went with a fix that was undone | The test is as in 0.7.2, and the bug is a known issue |

## The last changes

A second checker, also a model, judged these at d42322e0, and wrote none of them. Each passed at least three times, and failed with the fault that its row names.

| test | change | verdict |
|---|---|---|
| `expect_to_pass_readers_by`, in three tests of `sqlite.Locks` | Each reader stays in its handler until the one before it is served | **Weaker under load.** The crowd and the limit are the same, but readers no longer compete at the gate, where the old form failed now and then for [a real bug](bugs/sqlite-writer-with-a-query-loses-its-place.md). That is now the known issue `starved-writer-waits-behind-readers`. With `passes_tentative` off two of the three fail, and without the repeated try the third does |
| `Locks.OnceTheyHaveHeldItUpItWaitsInItsPlace` | New | Sound. It fails with the old `reserve`. It does not check that the wait ends, which real programs showed: at timeouts of 1 and 2 s, and after 3.4 s with one of 30 s |
| `Outcome.ATicketIsLookedUpAgainIfTheSnapshotExpires` | New, with a hook in its fixture that no other test arms | Sound. It checks that its expiry was injected, and fails with the old `ask_history` |
| `ReturningPrimary.IsNotedLaterIfTheNotes…` | The standby is killed before the primary can store its note | Stricter in that, and it fails with the old observer. Narrower in that only the standby now tries again during a link. The same function does it on a primary, as the control of `full-primary-never-notes-its-standby` shows |
| `NotedByAnArchiver.ALeapAheadHoldsUpTheArchiversOwnPruning` | The first checker's | Sound. The line that it awaits is logged only after a whole pruning. It fails if the archiver prunes by its date alone |

## The simulator

Its scenarios were only added to. The checker planted these three bugs at 525fc06a.

| planted bug | change | verdict |
|---|---|---|
| `recovery_leaves_first_header` | It skips what lies before the horizon in both comparisons of the copies | As strict. The new second comparison would have mended the old bug. Seed 1 catches it as `corrupt` |
| `recovery_mends_only_tail` | It also disables the repairs of that second comparison | As strict. It is a little wider than its name, since those repairs skip the tail too. A form that mends the tail is caught at the same seeds: 2 for a file that is left, and 3 for `corrupt` |
| `watch_ignores_gap` | The line that it replaces has changed | As strict. Seed 439 catches it as a missed change |

## Scripts of known issues that were deleted

The checker ran each old script on the new code, and each is right.

| script | its successor | verdict |
|---|---|---|
| `clock-that-is-ahead-prunes-early` | `NotedClock.ThatLeapsAhead…` | **Weaker, and mended.** The script had the archiver's own pruning, which no test held to the notes. `NotedByAnArchiver.ALeapAheadHoldsUpTheArchiversOwnPruning` does, and fails with its leap left out |
| `time-that-came-twice-gives-the-first` | `NotedByAnArchiver.AStepBackRefusesATime…` | As strict, though with a written note and no real step. It is fixed by a refusal, which the script allowed |
| `compact-after-a-base-ends-a-spare` | `Copies.ASpareThatGaveABase…` | Stricter. It also compacts a written file |
| `node-feed-holds-the-loop-during-a-copy` | `a feed leaves the loop free…`, in Node and asyncio | Stricter |
| `promoted-standby-is-never-held` | `ReturningPrimary.WaitsForThePrimaryThatItReplaced` | As strict |
| `sticky-folder-skips-the-hold` | `ReturningPrimary.HoldsOtherUsersInAStickyFolder…` | As strict. Its program is root's, which does not own the relay's directory either |

## Scripts of known issues that changed

Each still fails, and each that has a control is right with `CONTROL=1`.

| script | change | verdict |
|---|---|---|
| `time-that-came-twice-unseen-gives-the-first`, `pruned-time-after-a-small-step-gives-later-rows` | They show what is left: an archiver that starts late, and a host that has restarted | As strict. The old scripts are right now |
| `cut-off-lagging-primary-confirms` | It judges the read too | Stricter |
| `primary-is-not-held-before-its-next-relay` | The new primary commits nothing | As strict. Any answer of the old one is still wrong |
| `restore-of-a-yielded-commit-is-ambiguous` | It shares its set-up, which kills the old primary's relay and does not stop it | As strict. Its check is the same |
| `commit-dated-far-ahead-refuses-later-times`, `idle-leap-ahead-refuses-a-day`, `owner-cannot-erase-in-roots-reserve`, `root-reserve-eats-the-spare` | They share their set-up | As strict |

`power-cut.bash`, `hosts.py` and `releases.bash` only gained options.

## The testers' fault scripts

These are outside the repository. They ran several at once, at a load of 50 to 110 on 32 cores. Each count is of the first try.

| scripts | commit | right | wrong | not tried |
|---|---|---|---|---|
| those that were right in earlier releases | 525fc06a | 315 | 3 | 5 |
| those of the bugs that were open at 3fdcd5a2 | 525fc06a | 175 | 5 | 1 |
| the same again | 8c855665 | 177 | 4 | 0 |

The five of the first row need CFEngine, Knot or Baloo, which were not installed.

| script | at fault | evidence |
|---|---|---|
| `verify-passes-a-damaged-head-or-name` | **The product** | It is right on 0.7.2. `archive verify` did not read the new objects in `clock/`, whose names alone are used. a29f0e3d fixed that, and the script is right at 80070456 |
| `deleted-log-is-not-saved-for-good` | The product | [A known issue](bugs/deleted-log-needs-a-running-process.md) |
| `full-primary-calls-a-sound-standby-parted`, `grant-misses-a-departed-teammates-log` | The product | Known issues, with scripts of those names in `tests/known_issues`. The first depends on chance, and was right at 8c855665 |
| `etcd-that-refuses-stops-a-live-database` | The script | That stop [is meant](changed-tests-of-0.7.md) since 0.7 |
| `lost-commit-is-confirmed` | The script | Since 0.7.2 its second commit [is refused](bugs/daemon-hid-its-parents-lost-commits.md), which it does not catch, so its program aborts. A copy that catches that and still waits is right: 20 of 20 waits are refused |
| `bad-block-loses-many-rows` | The load, it seems | It ran out of time, and was right on one repeat |
| `short-timeout-is-passed-in-the-turn` | The load, it seems | 13 of 8,104 calls took 10 to 43 ms, and none of 7,124 on one repeat. It was also wrong in a full run on a busy machine |
| `stopped-bulk-load-of-many-tables-never-ends` | The load | It said that the machine was too busy, and was right on one repeat |

`large-read-set-starves` was right. In a full run a bystander had waited 734 ms, where it allows 475. Here that was 258 ms, where it allows 400.
