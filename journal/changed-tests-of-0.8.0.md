# The tests that 0.8.0 changed or deleted

When a test is replaced, someone who did not write the change must check that the new one is as strict. A model that wrote none of the code made this check.
It read the differences in the tests and the simulators since 0.7.3, and ran only what it changed itself. It did not read the planted bugs that were ported. No load of `tools/torture` had changed.

## Needlessly weaker, and made strict again

| check | what was wrong | now |
|---|---|---|
| The simulator's excuse for a compaction that fails for an archive | It held in every run, even one with no archive | A status of an archive must have been written |
| Its excuse for a compaction that names another log | The same, so a compaction that took its own log for another's would have passed | A log must have had a second name in that run |
| Its excuse for an onlooker's "only one copy" | One kill or pause excused it until the next recovery, so onlookers could have been kept out for good | A later durable commit ends the excuse too, unless a process slept through that |
| Three archive tests that expect `compact` to fail | They took any `busy`, such as one from before the work was done | They ask for the message, which says that it was compacted |

The first three still go by causes and not by the exact state. `Archivers.ACompactionWaitsForOneThatIsAtWork` covers an archive that has caught up.

## Narrower, as a decision demands

| test | verdict |
|---|---|
| `Watch.MissesNothingAcrossACheckpointOrAReopening` | A position that the log has lost must give `possible`, and the test demands exactly that. The quiet that it used to check is now checked for a watch that is under way |
| `StoredMirrors` | A mirror with no serial is no longer believed, so the file of 0.5 is written first. `AMirrorWithNoSerialHidesNoTable` covers the unwritten file |
| The two Node tests of commits inside a body | Such a body leaves a promise pending, so it is now refused. Every inner refusal is still asserted, and so is the absence of the body's row |
| The clock tests | Three scripts and several tests wanted an answer where the settings disagree, and now demand the refusal with the right point. Those that took any refusal mostly demand the point too, and the random test is new |
| The times of an archive of version 1 | They are refused with the exact point, and every moment is still restored and compared |
| Forgotten clusters | The test of paths that are free again asserted the bug. Its successor has the same set-up and demands the refusal |
| The roll call | Tests that expected a primary not to be held now expect it held. `HoldsOtherUsersInAStickyFolder` tested the rights of a note that no open reads any more |
| Local reads of a quorum's host, the feed's status, and a backup of commits in doubt | Each is now refused. The same rows are still read through `at_least`, or with damage allowed |

## As strict, or stricter

- Tests that stand in for a relay now pass a roll call or answer a round first, and assert what they did.
- Two protocol tests also cut a survivor off from etcd, since it would otherwise keep its session. `APrimaryThatOutlivesItsLinks...` covers the case with etcd.
- `AWinnerMakesNoEmptyHostAVoter` now asserts the reason for the old rule, which is that a voter has every commit.
- `NapsLongerWhileAnotherZeroesTheLog` has the same bound, and now simulates the waiters that the nap goes by.
- SQLite's refusals have other codes, which are still exact. The hash of the frames covers three more messages.
- The simulator's rot no longer rests for onlookers, and it checks local reads, roles and archived times more closely.

## Deleted scripts

Each has an ordinary test of its cause, with these gaps.

- No test steps the clock and then forks the history with `restore --replace`, as `old-step-refuses-a-restored-databases-times` did.
- A leap of the clock is tested against `prune` itself, and no longer against a relay that prunes by `--archive-keep`.
- The three scripts that replayed a seed became tests that force its cause, since any change to the engine steers a seed elsewhere.
- The scripts of an earlier database's log and of a machine from before its quorum became tests of the refusal and of the setting. The limits themselves have no script.

## Left as they are

- `plant.sh` now counts a broken invariant as a catch. That is weaker, since it no longer shows that the checker would see the loss. The seed must still pass without the mistake.
- `suspected/full-primary-calls-a-sound-standby-parted` can no longer be set up, so that bug has no working script.
