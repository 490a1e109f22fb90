# A reading of 0.6's files, log and cluster, and of its changed tests

The reader, which is a model, had written none of the code. It read every change since 0.5.0 (e1f741ed) in `cluster/` and in `src/`'s `attach`, `log`, `files`, `checkpoint`, `store`, `shared`, `pager`, `platform` and `replica`.
**The last commit that it covered is cccb87fe.** It found no lost commit and no wrong answer.
It missed one fault in code that it had read and tried: after a lone checkpoint of a kept log, a recovery that replayed no record forgot the last commit's number. [The simulator's wide search](search-of-0.6.md) found that, and d7e08c34 fixes it.

## What was fixed

Each test failed before its fix.

| fault | since | fix | test |
|---|---|---|---|
| A reader of an overlay's lower layer was to use no mapping, but the member that says so was constructed after it had been set. A stale mapping's blocks fail their seals, and no wrong answer was seen | 0.6 | The members' order | `UnusualHost.AReaderLeavesALargeFile…` |
| If that file had a second hard link, the reader failed with `io` once a writer came, since the copy gets another identity | 0.6 | Such a file is copied at the open, as before | The same |
| A recovery that emptied the log freed the log's space, though the crashed session had used up the spare. If the disk then filled, no overwrite was taken | 0.5.0 or earlier | That recovery puts the spare back, and syncs it | `SmallDisk.ThatFillsAfterARecoveryHasEmptiedTheLog…` |

## What was tried on the real system

| suspicion | trial | result |
|---|---|---|
| The late reserve or the smaller spare stops overwrites | Sessions on 3 to 9,000 rows, of which 40% crashed. The disk filled before the open, after it, or after the first commit | On tmpfs none of 468 was refused. On ext4 2 of 714 were, and 2 of 701 with 0.5.0. That is the third fault above; with its fix, none of 708 |
| A lone checkpoint in a kept log misleads those who read the files | 90 sessions with an archive, nine in ten of them crashed, some after a compaction | An onlooker's held snapshots, 30 salvages, 30 backups, 30 copies and 6 restores from the archive all had every row. The archive had no gap |
| A reader of a lower layer goes stale | Five kinds of overlay. Four writers came in turn, and one crashed | The held snapshot and each new one were right |
| A store to the note's mapping ends the process | The note was cut to nothing every 50 ms, under 300,000 commits | No process ended, and the counters were exact |
| A mapping on demand fails where nothing may throw | In that run one process had 40 MB of address space left, while others made the staging buffers grow | 31 calls gave `io` and 108 gave `outcome_unknown`, each naming the limit. Its counter had exactly the confirmed commits and those 108 |

These were only read: the two removed syncs, shared descriptors of directories, `give_up_history`, the child for `chown`, and the fixes after 61d48a77. No power was cut. Three doubts are left from reading.

- If a recovery could store only one copy of the log's tail, and its session then noted that tail and crashed, the next recovery may find both copies in the page cache and write neither. The tail then has one copy on the disk until the next checkpoint.
  That was already so for records before the tail.
- A large commit that has stretched its draft may then change lanes, and leave the first one stretched. That needs segments of under 320 pages, and a record that does not fit is still refused as too large.
- A filter that allows `fchown` but kills for `fork` would now end a restore. No usual filter is known to do that.

## A test that passed by luck

`LongReader.ManyStayWithinTheCapAndTheNewestSurvives` failed every time at e04f7484, and then passed with no fix. Each of its checkpoints adds 70% of the limit, so about every third expires all snapshots, by [the documented rule](../docs/internals/checkpoints.md#old-versions).
That was 13 of 40 checkpoints on 0.5.0, and 12 of 40 on 0.6. The test looks only after the 20th, so any change in the pages' sizes can make it fail. That explains e04f7484, which was not built again.
The test is unchanged. A new one beside it adds a fifth of the limit each time, and looks after every checkpoint.

## Old tests and checks that were changed

*Weaker* means that some behaviour now passes which failed before. Tests that only gained cases or assertions are left out.

### The simulator

| change | verdict | why |
|---|---|---|
| A commit that an onlooker's latest snapshot lacked may explain earlier reads | Weaker, with cause | A writer may rightly see a commit that is only ordered. Later reads, durable positions and later epochs still rule it out. `onlooker_calls_its_snapshot_latest` and `onlooker_overlooks_newcomer` are caught by this very check |
| A watcher need not see a commit that a recovery lost | Weaker, with cause | It never took effect. The loss of a confirmed commit is another check's. `watch_ignores_gap` and `watch_skips_a_later_flush` are still caught by this one |
| `outcome_unknown` is excused when the log is in doubt on a full disk | Weaker, with cause | Leaving the doubt takes room. The excuse needs that message, a full disk during the call, and a failed call since the last recovery. So a false doubt is still caught in runs with no failed call |
| `busy` is excused for an open when no member is left, and one memory is held only by paused newcomers of other containers | Weaker, with cause | The first opener [must end every such memory](../docs/internals/protocol.md#the-hand-over), and waits for one that it cannot reach. Beside a member the excuse is as it was |
| Checks pass over an onlooker's private memory | As strict | They were meant for the session's, and now find it |
| A copy that is put back restores "has had a commit" and "may keep its log" | As strict | Both are facts about the files, and now go in either direction |
| Gaps in an archive after a compaction | Stricter | Excused only for an archiver that is behind a status |
| The door has eight names, none of which may outlast the last close | Stricter | As on the real system |
| The simulated disk's quicker loops, a renamed step, and the meddler's `try_to_forget` | As strict | The same faults and the same limit on forgetting |
| Seven planted bugs were moved with their code | As strict | Each is the same bug. All were caught again, within 76 seeds |

### Tests

| test | verdict | why |
|---|---|---|
| `HostProgram.ACommitThatSharesAFlush…` lists the calls, where it allowed any 40 | Stricter, but wrong; **mended** | It failed 18 times in 20 on a real disk, where the look at the files follows the sync. It now lists all three orders |
| `HotPagesTest.ALoneWriterLeavesNoCopy` flushes | It gained a case and lost one; **restored** | It now has both |
| `AMenderThatIsPausedBeforeItsRemoval…` has another set-up | As strict | It still fails without the lock on the door's name |
| Python's `test_a_lost_commit_is_not_confirmed` | Stricter | It also requires that the child's commit was ordered |
| `Copy.GoesOnFromNewSnapshots…` compares with the point that was sent | As strict | That is exact too, and the rows must still be the newest |
| `command.doctor_of_mounts` expects exit code 1 | As strict | The behaviour changed on purpose. `command.doctor` still shows that a warning alone gives 0 |
| `Archivers.OneThatSleepsPastTheKeptLog…`, `ThreeObjects.AMissingOneIsAGap…` | Stricter | They count the gaps, and try tickets and positions |
| The stored mirrors' test | Stricter | It has a second fixture, and commits |
| Three tests of a holder's name, and two of the root's flags | As strict | New values, compared as exactly |
| `TreeCost.WarmingReadsSiblings…` | Deleted, with cause | Its function is gone |
| 48 new names, `Store::remove`'s list, and small additions to fixtures | As strict | No assertion changed, and no stored file |

### Scripts of known issues

| script | verdict | why |
|---|---|---|
| `backup-fails-beside-a-damaged-table` | Deleted without cause; **restored** | A plain backup still fails. [operations.md](../docs/reference/operations.md#backing-up-a-damaged-database) says so and why, so the script is now listed among the limits of the design |
| `read-only-disk-shows-a-commit-that-vanishes` | Deleted, with cause | It passed 81 more rounds here |
| `open-drops-a-lock-that-another-thread-takes` | Replaced by a test | The script passed its 3,000 opens here |
| `raw-child-made-during-an-open…` now uses a crowd | As strict | Its old case is a test, and the script shows what is left |
