# The unsteady tests of 0.9.1

**The problem.** Three tests of 0.9.0 failed with their files on ext4, where CI has them in memory. Several others had failed once, for causes that were only guessed. A model traced them, and judged the tests that other models changed meanwhile.

## What failed

| test | cause | done |
|---|---|---|
| `Idle.ADatabaseOfOneRow…` | [A recovery read the file's room twice](bugs/recovery-reads-a-files-room-twice.md) | The engine was fixed |
| `command.maintenance` | [The handle's own checkpointer had the flush](bugs/own-checkpointer-leaves-a-hurried-commit-in-doubt.md) | The engine was fixed, for syncs of up to a second |
| `Store.WithNoRoomToGrow…` | It makes 9,655 syncs, nearly all one after another, so its child's 60 s run out at about 6 ms each. It took 2 s in memory and 13 s on a busy ext4. No hang was seen in shaken runs, but the failure itself was not repeated | Nothing. It can still fail on a slow disk |
| `HungryLane.NeverServes…` | [A test hook starved a new epoch](bugs/unusual-path-starves-a-new-epoch.md) | The hook was fixed |
| `FailingDisk.AReaderThatCannotWrite…` | Its page was dirty while the test searched the log, so any write-back stored it. That was read, and not repeated | The disk now fails before the write. `TwoFailedFlushes…`, `ANoteThatWasNotStored…` and `AFailureInAnEarlierSession…` still have such a gap |
| `DeltaBuffersInUse.Scattered…` | A checkpoint's step ends once it has worked for 20 ms, and each step writes about 22 KB of root and metadata. Under TSan on crowded cores, 17 of 24 runs exceeded the bound, by up to 11%. **The earlier guess, the log's zeros, was wrong:** those runs wrote none | The test turns that timer off. Its bound is unchanged, and 24 of 24 such runs are within it |
| `SmallDisk.WithNoRoomToMergeALarge…` | [A drop was still queued](bugs/queued-drop-makes-no-room.md), under TSan on an overloaded machine | The engine was fixed |
| `Limits.FourThousandHandles…` | It failed once in another model's run, whose output was lost. **The cause is not known.** 76 more runs on crowded cores passed, none under a sanitizer | Nothing |
| Seed 53000002118 | [A full disk forgot an epoch](bugs/full-disk-forgets-a-fresh-tickets-epoch.md) | The engine and the checker were changed |
| Seed 55100006439 | [An onlooker kept an old number](bugs/onlooker-skips-with-an-old-number.md) | The engine was fixed |

After the first fix, 3,078 plain tests ran once on ext4, and none failed. That left out the simulators, the models, the fuzzers and the packages.

## Tests that were changed

| tests | verdict |
|---|---|
| `Frames.TheBytesChange…` | Stricter. It keeps the old hash, and adds one |
| `LostEtcd.AForkHasTheCommits…` | As strict. It pauses the standbys before it kills them, and asserts the same |
| `ReturningPrimary.GoesOnOnce…`, and `pass_roll_call` | **Looser, with the promise.** A lagging primary no longer goes on without its own relay. New tests demand that it stops then, and goes on with no standby |
| `UsersMarks.AStrangerWhoTakesAMarksNames…` | It no longer expects a taken name to be reported, since the mark is now found under another. A new test demands that |
| `Footprint.InALargeCrowdAHandleStartsToSweep…` | Replaced. Its successor bounds the threads that 60 writers start, which was its purpose. Nothing now pins how late a sweep must be before a newcomer takes it up |
| `FlushThread`, `HotPagesTest`, `BareMajority`, and Level's chained batch | As strict or stricter. Only names, arguments or cases were added or changed |
| About 16 that now call `keep_lease` | As strict, by a tester's reading |
| `DeltaBuffersInUse.Scattered…`, two of `FailingDisk`, and `Forwarding.EachExclusiveTransactionKeepsOnePlace…` | As strict, by another model's reading. The first no longer counts the roots of steps that end by time |
| The simulator's excuse for forgotten epochs | **Wider.** It covers any ticket once a run has had a sign of a rollback and has forgotten epochs |

## New tests with their fixes taken out

`UsersMarks.AStrangerWhoGivesAMarksNameUp…` fails without its listing. Both `Promotion.FindsThePrimaryShut…` and `Lease.ThatHasRunOutShuts…` fail if every lease is a hundred times as long.
All three still pass if only a lease's extensions are, as in the planted bug `lease_never_ends`. So only the simulator checks the length of an extension.
