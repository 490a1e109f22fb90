# The tests that 0.9.0 changed or deleted

When a test is replaced, someone who did not write the change must check that the new one is as strict. These are the verdicts of a model that wrote none of those changes.
It read the differences from 6b809a8c to 42599fb8, and ran five of the six deleted scripts of known issues as they were in 0.8.0. It planted no bugs.

## Weaker

| test | verdict |
|---|---|
| The script `watch-trusts-another-historys-equal-position`, now `WatchOfARestoredCopy.MissesNoChangeAtAnEqualPosition` | **The deleted script still fails, in 5 of 28 runs.** In the other 23 no two numbers were equal. It takes a snapshot on the handle that then watches, so that handle has given out the number. The new test watches from another handle. What is left is a row of the limits, with [a proof](watches-and-other-histories.md#two-histories-with-the-very-same-number), and has no script |
| `Errors.TheLargestValueFitsTwiceInATransaction` | The limit rose from 2 GiB to 8 TiB, and no test now reaches the refusal |
| The script `crowd-at-the-logs-cap-starves-some-calls`, now `admission_test.cpp` | The new tests check the queue's rules, and are steady. None runs a crowd or demands that no call gives `busy`. The old script was not run here |
| The simulator's excuse for an applier's "may be damaged" | The note is new, so no older check is lost. But the excuse held in every run, and not only in those that raise false alarms. The second check narrowed it |

## Narrower, as a decision demands

| test | verdict |
|---|---|
| `Unstored.AFileThatOnlySessionsHaveWrittenIsNotReadWhole` and its neighbours | After a crash an open had to read under 64 MiB, and may now read under 160. That cost is [a regression](fault-scripts-of-0.9.0.md), and has a script. The test of a writer that died before its label has become one that demands the comparison. Three more tests of losses are new |
| `WatchOfARestoredCopy.IsQuietAcrossAReopening`, and three tests that took another handle's position | Such a position now gives `possible`. The onlooker's test demands that and then quiet. The other two check what they did |
| The archive's tests of points | They compared every printed point with a snapshot's, and were changed to leave out the nonce. **That hid a regression**, since scripts wait for the status to show what `wharf point` prints. The status and a restore's report are compared whole again. Lists and errors are not |
| Four tests that faked a tear with `#` | They make a real tear, and expect what they did. `LogTear.OtherHarmToBothCopiesIsRefused` demands the refusal of the old fake |
| The simulator's garbled writes and cut flushes | It no longer garbles new bytes in both copies, nor cuts a flush inside a sector. So the model of the disk is kinder, and the promise rests on it. A ruined last flush is a new fault |
| `APutKeepsTheColumnsThatItsProgramDoesNotKnow` | The case that left it is in the next test, which demands both the keeping and the refusal |
| `Turns.test_a_statement_that_shows_its_rows_before_it_commits_has_the_turn` | Its successor demands a replay, and a commit before the first row |

## As strict, or stricter

| test | verdict |
|---|---|
| The scripts `copy-made-out-of-order-passes`, `damaged-last-flush-after-a-power-cut-is-dropped`, `two-zeroed-sectors-stop-commits` and `rolled-back-machine-confirms-an-undone-ticket` | Each passed once as it was |
| `RollbackWithClockStep`, now `RollbackWithClocks` | It also runs with no sign, with clocks that stand still, after a reopening and after a restore. It skips a ticket's or a backup's check only where the nonces' parts agree by chance |
| The tests of overwriting | Those that now write in place reach guards that the tripwire would hide. One skipped case is back, and two sectors are zeroed in place of one. That loop now stops at 1 MiB |
| `HostProgram.ACommitThatSharesAFlush…` | It lists one more call, and is still exact |
| `LogBytes.RecordsOfUnknownKinds…`, `RecordJson.IsReadAsItWasStoredOrRefused`, `ALaterReleasesObjectIsRefused…` | Each forges the next unknown value |
| `Frames.TheBytesChangeOnlyWithTheVersion` | The old hash is unchanged, and a second covers the new messages |
| `plant.sh`, and the stand-in engine | Fewer failures count as a catch. The stand-in's change touches no check |
| Tests that compare epochs or root features, `ATicketWhoseNumberWasGivenOutTwice…` and `UnreadableMap` | They compare tags, expect the new flag, or keep their set-up. The ticket's test no longer has two equal tokens, so a nonce may be what refuses it |
| SQLite's TCL tests | All files that ran still run. Among them one more check is expected to fail, for an earlier refusal |
| `crowd_test.py` of SQLite's rows | By default it allows the same refusals as before. It also runs with many writers now |
| The rows' tests of limits and of an attached file | They assert the same, or the result of what was refused before |

## Not read

The planted bugs that were ported or added, the Spin models, and the simulator's new focus with its shift of the seeds. The reasons for expected failures in the TCL files that are new to CI, and
`copies_test.py`. The differences in `protocol_test.cpp`, `connection_test.cpp`, `s3_answers_test.cpp` and the packaging tests, which their authors did not list as replacements. Nearly all that changed after 42599fb8.

## Changed after this check

These are their authors' words. [A second check](#the-second-check) judges them.

- Seven tests that count pages or bytes now run without nonces, whose number goes by the clock. Their assertions are the same. With nonces and slow commits, they had taken up to a quarter more pages, and one load had gone through the log.
- `UnusualHost.OneSmallCommitSyncsNoReserveAndTakesOneSegment` counts one sync fewer at the open, and now asserts that the main file is synced before the first commit.
- `Consumers.ASlowOneGetsTheFirstRow` and its twin accept four runs only if the first took 100 ms, which earns priority one run sooner. Two other tests now wait for the step with which they had raced.
- The instrumented builds put dead tickets only among a session's first 2,048.
- `Overwriting.ANewcomerBuildsOnNoPageThatTheCopyLacks` and `ANewcomersFlushConfirmsNoCommitOfAnOlderHandle` now hide the older tripwire from their newcomer, which would otherwise be refused at its open. Their assertions are the same.

The fixture `format-3-nonces` was made again, since the nonces' layout changed before any release had it. Its maker now tears a sector by putting the old bytes back, since zeros in a recycled segment are rightly refused as damage.
- The archive's tests expect whole points where they had expected points with no nonce. `Copies.*` wait for an installation after its last part. `Nodes.ASmallDatabaseKeepsLittleLog…` expects 16 MiB, the new floor. The test of four voters also accepts one unsure report of three, which is the new rule.
- In the simulator, a host that may write can say `not_primary` once the run has denied any host.


`ScatteredChangesCostLessThanABlockEach` allowed its thread 1.5 blocks for each change, with whatever part of the log that thread happened to write. That was 1.11 million bytes of 1.54 when idle, and 1.08 to 1.37 on crowded cores.
A nonce for each commit made it 1.14, and 1.20 to 1.58. The excess was the commits' log, which another thread writes when cores are free. So the test now counts the checkpoints alone, which write 1.14 to 1.15 however crowded, and allows them 1.25 blocks.
- `FullDisks.AQuorumAnswersReads…` first asked both full standbys to answer, and failed in its 18th run. Only the second did not. Either may have stored less than is confirmed, and must not answer then. It now asks for one of the two, as its script did.


`DamageToOneCopyLosesNothingAndIsReported` required exactly one delta run from each checkpoint. A step ends by the clock, so a slow checkpoint writes more: with pauses it failed 3 times in 9 at 3f134067. It now takes the first three blocks of however many, and checks the same of them.
- `LargeCrowd.GivesItsFlusherLongerTheMoreAreWaiting` faked 4,000 waiters in a counter that [no longer sets a waiter's patience](crowds-that-wait.md#two-collapses-that-only-a-slower-machine-showed). It now leaves 1,000 real commits unflushed, and asks for the same 100 ms.

## The second check

Another model, which wrote none of these changes, judged the list above and read the changed tests from 3f134067 to 05434a85. Its own changes are in the first table, and it cannot vouch for those.

### Weaker, and changed

| test | verdict |
|---|---|
| The simulator's excuse for `not_primary` | A denial of one host excused all three. Now it excuses that host alone, though for the rest of the run |
| The simulator's check of nonces | It let one repeat pass, as chance. Now no nonce is drawn twice in those runs, and the first repeat is a violation. The planted `nonce_shared` is caught by the first seed |
| The simulator's excuse for an applier's "may be damaged" | It now needs a false alarm in that run. **It is wider in one way:** it also covers the standby's note of the same error, for which [a seed failed](check-of-0.9-engine.md#findings) |
| `Large.LoadingADroppedTableAgain…` and `SmallDisk.ThatIsFullLetsAFileOfLess…` | They had stopped checking the default settings. They have nonces again, and each passed 160 of 160 runs under load |

### Weaker, and left so

| test | verdict |
|---|---|
| `Padding.DoesNotBringCheckpointsSooner`, `TinyFeed.StaysWithinItsSize…` and `Placing.AReaderThatHasCached…`, without nonces | **All three fail with nonces,** so their bounds do not hold under the default settings. The window is 4% short of its bound, the feed's file is 14% over, and a load of 1 MiB logs 430 KB where 262 are allowed. These are costs, not wrong answers |
| `Store.ALongLastCheckpoint…` and `LongReader.ManyStayWithinTheCap…`, without nonces | With nonces each passed 60 of 60 runs. That is too few to call them steady, since both depend on when checkpoints come |
| `Record.OfFourVoters…` | It is exact for the new rule, and adds a refusal. The rule keeps the promise, but has less to spare: see below |
| `DeltaBuffersInUse.DamageToOneCopy…` | Every check of the damage is the same. It no longer shows that a checkpoint writes one delta run, which was not always true |
| `Consumers.ASlowOne…` | A run that the machine slowed by 100 ms may take four runs. It now also counts the runs with priority, and a new test demands the four |
| `scripts/test` | TSan skips one more test, which has one thread. The other builds run it |
| Dead tickets only among the first 2,048 | Long tests meet fewer of them. `Crowd.PlacesOfThoseWhoStopOneByOneComeBack` covers the later ones |

**Why four voters may count one unsure report of three.** A confirmed commit is on three of four hosts. The two sure reporters share a host with those three, so any number of losses that are noticed cost nothing. They have also promised, so the old primary has no majority.
All three reporters share two hosts with the commit, and the winner must match the best of all three logs. So one host that has forgotten unnoticed is outvoted. An unsure host wins only with the best log, as it already could when all had reported.
`counting.pml` has this very rule. It holds in 56,051 states, and loses a commit if the unsure log is ignored. It has one term and no forked logs.
**What is given up:** with one host restored unnoticed and a second one on an old disk, the earlier rule waited and the new one loses a commit. A copy of the model with both faults shows each. The promise is only for one host that has forgotten at a time.

### As strict, or stricter

| test | verdict |
|---|---|
| `FullDisks.AQuorumAnswersReads…` | Its script accepted an answer from any host, the primary too, and the test demands a standby's. Asking for both was wrong, since only the one that stored more is sure to have every confirmed commit. It skips if its primary is slow, which none of 12 runs under load did |
| `DeltaBuffersInUse.ScatteredChanges…` | The checkpoints get 1.25 blocks in place of 1.5. The commits' own log is no longer counted, but it had been only by chance |
| `UnusualHost.OneSmallCommit…` | It is still exact, and also checks the order |
| The two tests of `Overwriting` with a blind newcomer | They reach the same guards, and a new test demands the refusal |
| The archive's points, `Copies.*`, and the floor of 16 MiB | They compare more, wait for a step that is now separate, or are exact for the new value |
| `LargeCrowd.GivesItsFlusherLonger…` | It has real commits in place of a faked counter |
| The fixture `format-3-nonces` | No release wrote the old one. Its maker now makes a real tear |
| Not listed by their authors: the clusters' shared fixture, `error_of`, `is_signed_off`, the turnstile's seats, admission's renamed step, and the words of a refusal in `library_test.py` | They assert the same, or the new value exactly |
| Fourteen deleted scripts of known issues | Thirteen are right as they were. `increment-from-before-an-old-cluster-is-refused` ran out of time while it built 0.7.1, and has no verdict |

It did not read the planted bugs that were ported, or the two tests that "wait for the step with which they had raced". It read the new step of `failover.pml`, and did not run it.

## After the second check

The rule for four voters was [taken back](lesser-bugs-of-clusters.md#the-cure-for-four-hosts-was-taken-back), with its change to the test. [The third check](#the-third-check) judged these.

| test | change |
|---|---|
| The simulator's standbys, at seed 150 | Its operator promoted a host by what that had reported while installing its first copy, and the product rightly refused. It now waits until the host has a database |
| `LogFlush.ThatTakesOverFromOneThatHasSynced…` | Its own handle flushed the log while TSan slowed its reading. That handle is now paused too, and the assertion is the same |
| `FullDisk.TakesOverwritesOfAFileThatSharedItsBlocksWithACopy` | It is left out under TSan, where it took over a minute on a busy machine |
| The simulator's writes | A flush to any log is cut only between sectors, as the disk's model says. That held only for the main database's log |
| `known_issues/core/recovery-that-is-killed-asks-for-salvage` | It went by one seed. `LogTear.ARecoveryThatIsKilledAfterAnyWrite…` replaces it |
| `UnstoredWithTheOldDate`, after a crash | Unchanged, but the count of failed write-backs now catches all three, so only their cases after a close still single out each sign |
| `Encrypted.*` | They looked for a random value in the stored bytes, and once missed it in a plain archive, since zstd may recode any byte. They now look in all that unpacks too, which is stricter wherever the value must be absent |
| `test_so_is_one_in_the_middle_of_a_query`, `test_only_queries_that_have_led_to_a_write…` | They demanded that a reader move, which [was a wrong answer](sql-first-read.md#by-default-no-reader-moves). They assert the same under `many`, and two new tests demand the opposite by default. `moments_test.py` demands it too |
| The fixture `OppositeOrders` | It runs each program eight times first, in place of three, since a step takes turns with all until then. The assertions are the same |
| `ScratchFiles.WhatTheDiskHasDamagedIsNotCommitted` | It expects `io` and no longer `corrupt`, since the database itself is sound. Its rows are laid out otherwise |
| `ScratchFiles.PagesLeaveMemory…`, now `Spills.RowsAndSavepointsLeaveMemory` | No mapping is left to measure. It bounds the whole heap instead, and adds a savepoint for each row. Under ASan that heap cannot be seen |
| `Spills.*` | They counted mappings, and now look at the open file and its disk space. The two on frozen rows are now on spilled ones, with the same assertions. Two write a quarter of the rows, since each forced spill now takes a sync |

## After the freeze

The third check read these too. No assertion changed.

| test | change |
|---|---|
| `ScratchFiles.WhatTheDiskFailedToStore…` | Its error went through a variable that a background sync also read, which TSan reported. The hook now returns the error, and is set before the open |
| The allocator of `api-tests` | It also replaces the `operator new` that does not throw, whose memory it freed |

## The third check

A model that wrote none of these changes judged the section above, and read every change to the tests and the simulator from 84e5e5bc to 53bdfb88. It planted no bugs.

| test | verdict |
|---|---|
| `UnstoredWithTheOldDate`, after a crash | **Weaker in effect.** They would no longer fail if a claim lost its marker, its tag or its clock. Those only back up the count |
| `Spills.SpilledWritesAreReadUndoneAndCommitted` | **A little weaker.** Its erased range now has 865 rows, and such an erase takes 1,024 at a time. [Random transactions](check-of-0.9-last-cures.md) erased longer ones rightly |
| `Spills.RowsAndSavepointsLeaveMemory` | As strict: half the rows in half the memory, which now is the whole heap. Under ASan its bound shows nothing |
| `FullDisk.TakesOverwritesOfAFileThatSharedItsBlocksWithACopy` | Narrower under TSan alone |
| The simulator's writes | A kinder disk for logs other than the main one, and rightly. Their flushes take the same path, which cuts no sector |
| The simulator's operator, and its readers, of which half may now move | As strict. No check was changed |
| The tests of four voters | They follow the rule that was taken back. The test that was deleted is a known issue's script again |
| `LogFlush.ThatTakesOverFromOneThatHasSynced…` | As strict. As before, it would also pass if the row were in neither copy |
| `recovery-that-is-killed-asks-for-salvage`, now in `LogTear` | Stricter, since it kills after every write and needs no seed |
| `Encrypted.*`, `moments_test.py`, the two tests of a reader that moves, `better.js` and `FlushRule.NobodyWaitsForMeasuresThatWereOverwritten` | Stricter |
| `OppositeOrders`, `AKindThatKeptAnOldViewAndThenWrote…`, the other `Spills.*`, and `ScratchFiles.*` | As strict. `io` is the right error for a file that is not the database |
| `TempDir`, the tests' allocator, and the helpers of `Unstored` and `WithoutFallocate` | No assertion was changed |

One test changed later. `Batches.AWatcherIsNeverCertain…` assumed that three transactions share a record, but a batch ends after 2 ms, and the answer was then rightly `none`. It now makes batches until one is whole. Another model read it, and found it as strict.

**`ShortLived.ThousandsOfProcesses…` is unchanged.** It bounds the shared memory and the log together by 16 MiB, and failed a full run under ASan by 44 KiB, and 16 of 48 runs with twenty or more copies at once.
Most of that sum is the memory's fixed layout, to which 0.9 added 896 KiB for SQL's locks. The log took from 768 to 5,120 KiB. The upper figure looks like a log that was hardly reused, which is a known issue and was not traced.
A bound on the growth alone was tried, and taken back when a reviewer found it simply looser.
