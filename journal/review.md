# Reviewing the engine from outside

The simulator replaces `src/platform/linux`, never runs out of memory, and runs for simulated seconds on a tiny geometry.
So this review, by a model that wrote none of the code, looked hardest at those blind spots. It read every line of
`platform`, `shared`, `log` and `pager`, and most of `txn` and `api`; `tree` was left to [the second review](#the-upper-layers). For each write to a file or to
shared memory it asked what breaks if the process stops just before and wakes ten resets later, or dies just after.

In the protocol that question found one fault: a reader without write access served a recovered tail without syncing it.
The review judged that minor and left it; the simulator then found it too, and it is fixed. The simulator also found what
the review had read past: a recovery that dropped the generation holding its horizon, after two closers raced. Every other
bug below is at the border with the host process: its signals, its allocator, its loader.

## Bugs

Each test failed before its fix.

| what went wrong | how it was seen | fix |
|---|---|---|
| Background threads blocked every signal, `SIGBUS` too. The kernel answers a blocked fault by killing the process, so the guard did not cover the checkpointer, which reads the log through a mapping. | `Signals.ABackgroundThreadSurvivesReadingATruncatedFile` | Faults stay unblocked. |
| The guard maps zeros over a page that failed, for good. The main file's reader falls back to `pread`; the log's did not. After one failed read a handle called a sound log corrupt. | `Signals.AHandleReadsTheLogAgainAfterABusError` | Only the file can say that an entry is damaged. |
| A failed allocation during a commit aborted the process: the clean-up is `noexcept`, and grew a vector. | `Allocation.*`, which fails allocation *n*, for every *n* | The vector's room is reserved with each frame. |
| A record was noted as staged *after* the compare-and-swap that orders it, and the note can allocate. If that failed, the caller was told of a failure, and the lane's next record overwrote the ordered one. Nothing could be flushed after that. | `Allocation.AFailureInAWarmHandleIsToldTruly`, also with this fix alone taken out | Note it first, and take the note back if displaced. |
| After `dlclose` the `SIGBUS` handler pointed at unmapped code. | `tests/bindings/unloading.py`; before the fix its steps ended in a segmentation fault | Link with `-z nodelete`. |

Three more changes came from reading, and have no test that failed for them alone:

- The wait for durability, and the tidying after a commit, caught only `Error`. So `std::bad_alloc` could escape from a commit
  that had taken effect. It is now `outcome_unknown`, or is left to the next helper.
- A failure between taking the exclusive gate and starting the transaction left the gate shut.
- Older kernels undo an interrupted `fallocate` on tmpfs, so retrying under a fast timer might never end. The guess that
  this would show here was wrong: with a 200 µs timer, `Signals.AFastTimerBreaksNoCall` passed on Linux 7.3 without any fix.
  Signals are blocked during the call anyway, since it costs two system calls for each segment.

## The stated limits, tried

All in `tests/api/limits_test.cpp` and `errors_test.cpp`, at the default geometry, on tmpfs, on a busy 32-core guest.

| limit | result |
|---|---|
| 4,096 handles, each committing | Works; 18 s in all. 85% of that is the kernel walking the main file's list of locks (`posix_lock_inode`, `posix_test_lock`), so an open costs time in proportion to the handles already open: 4 ms on average here. |
| 16,384 slots | The next snapshot is refused, and nothing else is affected. |
| 2^31 pages, as a sparse file of 8 TiB | Rows in the last 2,000 pages survive a checkpoint, an old snapshot and a reopen. The next page is refused. |
| A 1 GiB value | 4.7 s and 3.2 GB of memory. The test had been disabled, and now runs. |
| 100,000 tables | Had a test already. |
| 32-bit rounds and signals | They are only compared for equality. A test starts them 8 short of the wrap. |

## Looked at and left

- **Memory ordering.** Atomics are sequentially consistent, and `copy_shared` has the two fences of a sequence lock. `Counter`
  is relaxed, and nothing but timing depends on one. This was reasoned; only x86-64 has run it.
- **A suspected leak was none.** A frame can be offered for reuse twice and taken once, but the next edit drains the list. It
  now has a fixed capacity in any case.
- **If memory is so short that even `outcome_unknown` cannot be worded**, `std::bad_alloc` still escapes from an ordered commit.
- **A handle keeps up to 256 idle workspaces and 64 idle lanes**, each with its slot and its cache. That is bounded, but a burst
  of concurrent transactions is never given back before the handle closes.
- **The first commit of a session opens the database's directory** to sync it, so it needs the right to read that.
- **`db-shm` is written through a mapping that is not guarded.** Its space is allocated first, which is enough on ext4, XFS and
  tmpfs, but not on a full copy-on-write file system.

## Design

The folders include only those before them, by a search of the `#include` lines. No engine file has 400 lines. A search
for repeated runs of six lines found none with the same text, and none in the engine with the same logic.

| finding | change |
|---|---|
| `Session`, `Staging` and `Upkeep` each meant one thing in the pager or the log and another in `txn`. | In `txn` they are `Workspace`, `BatchWriter` and `Janitor`, and a batch is *written*, not staged. |
| One piece of shared memory was both the "shared area" and the "upper area". | It is the upper area. |
| `session.cpp` both joined a session and did the first opener's work. | The second is `session_start.cpp`. |
| Three functions refused a read-only handle, in three wordings. | One does. |
| Several shared fields did not say who writes them, or what a death leaves. | They do. |
| One constant was unused. | Removed. |

`slot` still names both a process's notice board and a place in the table of claims, and `batch` both a large transaction's
trees and a checkpoint's handful of pages. Each second use stays inside one class.

## The upper layers

A second model, which also wrote none of the code, read all of `tree`, `txn`, `api`, `ops`, the bindings and the command.
It found no wrong answer in the trees, in validation or in draining. The bugs were on paths that the simulator does not
take. Each test failed before its fix.

| what went wrong | test | fix |
|---|---|---|
| Salvage put the rows below a damaged branch back *after* applying an unmerged large transaction, so old values replaced new ones and erased rows returned. | `Salvage.DoesNotPutRowsThatItFindsOver…` | They go to `lost+found`. |
| With a layer's leaf damaged, salvage kept the older rows under it and reported them only as missing. | `Salvage.SaysSoWhenOlderRowsShowThrough…` | It says that the transaction may be there in part. |
| A range erase that ran out of memory lost earlier writes of its transaction, and a create or drop took half effect. The commit then succeeded. | `Allocation.AWriteThatFailsLeavesItsTransactionAsItWas` | Allocate first, or undo. |
| Destroying a bulk loader allocated, and aborted the process if that failed. | `Allocation.AbandoningABulkLoadSurvivesAFailure` | Its pages wait until the handle closes. |
| A bulk load took the file's size limit for a refused row, and went on with an overfull node. Its commit aborted the process. | `Limit.ABulkLoadThatOutgrowsTheLargestFileEnds` | The builder says whether it is usable. |

| finding | change |
|---|---|
| "Slice" named both a sixteenth of the main file and a short commit of a long job. | The second is a *chunk*. |
| `tree/catalog` held both tables and hidden trees. The root record was in `space.h`, destroying and warming in `writer.h`, counters in `apply.h`. | Each has its own file, and the two documents map the folders. |
| Comparing rows at two positions, decoding an erased range, joining runs and checking a caller's position were each written two to four times. | Once each. A search for repeated text had found none of them. |
| A table's blob, counted-out table ids and two size bounds were used only by tests. | Removed, or moved to the tests. |
| The fields of a claim did not say who writes them. | They do. |
| The tests had two classes for a child process. One had no time limit, and the other ignored failed expectations. | One, in `tests/support`. |
| The command answered a wrong command name with a list of unexpected arguments, and accepted `--limit -1` and a range that runs backwards. | It names the cause and shows the usage. |
| The documents still said that a bulk load never reuses free pages, and that rewriting a large value with equal bytes is a conflict. | Corrected, with several smaller things. |

The split and the merges changed no behaviour: of 400 simulator seeds, 398 gave the same trace before and after. The other
two wait for a change, which now compares values as validation does.

Left as they are: "claim" also names compaction's hold on the file's tail, inside that one file; Python's `begin_exclusive`
has no `Sees::ordered`; and `wharf load` cannot tell that `mdb_dump` was run without `-a`.

## Shared memory, the log and the pager again

Commits 3c3c21b to 8a38c07 hold another review of `shared`, `log` and `pager`. It found [bugs 54 to 56](bugs.md), and no other
wrong answer. `Carrier` and `session_marks.cpp` were split out, and three copies of the code that reads a segment became one.

## The first full runs of `.ci/run`

On 12 cores of a shared 32-core guest, from a fresh clone, it passed in 13 minutes and 117 minutes of processor time:
2.5 minutes to build, 1.5 for 393 tests, 3.5 and 1 for the same under the sanitizers, and 4.5 for `clang-tidy`. On 2 cores
the plain tests took 6.6 minutes and the sanitized ones 4.9. What failed on the way:

| failure | cause |
|---|---|
| Two model tests slept for minutes. | A forced sleep in the lobby waited out its whole nap, with nobody to wake it. |
| The log fuzzer hung under the sanitizers. | Salvage sized its work by a page number from a spoiled entry, up to 2^31. |
| The allocation sweep said that a refused commit had taken effect, in 19 runs of 300. | In all 19 the failed allocation was the fixture's own, in its hook just after the commit. 150 runs passed once that was done beforehand. |
| Berkeley DB failed to open, once. | It reported an invalid `mmap`, most likely of a region that a racing creator had yet to size. Openers now take turns. |
| A stopped holder of priority went on, once. | The shell that started the tests had exited, and the kernel continues the stopped members of an orphaned process group. Doing that on purpose gave the same failure. |

## The speed work

A model that wrote none of it read each commit of the work on [flushes](flush-cycle.md), [slow disks](slow-disk.md),
[the turn](turn.md) and [stalls](stalls.md) as it landed. It found no loss and no wrong answer.

| what was wrong | how it was seen | fix |
|---|---|---|
| Three wide commits that were paused or dead at the front of the queue gave `busy` to a handle with a timeout under 4 ms, though the turn was free. | `Concurrency.WideCommitsThatArePausedInTheQueueRefuseNobody` failed | One whose time is up leaves the queue and tries for the turn. |
| A sweep listed a range of pages in place. After an error the list could end inside a group, and a sweep keeps its list after `no_space`. | By reading; it would take a read of the log that fails with `ENOSPC` | The list is built aside. |
| On btrfs each lane that kept a snapshot's lock started a thread, for good. | By reading | One thread for each handle. |
| The rehearsal after the queue used up a long commit's spare build. | By reading | It has one more. |
| Two copies of "only the first in each 2 ms" went by the date. Were that held still, nobody would replace a second dead checkpointer. | By reading; no test | One function, on the monotonic clock. |

Left as they are:

- A committer that dies between ordering and ringing an alarm, or a flusher between clearing a bell and waking, leaves
  watchers asleep until their next look, 50 ms later.
- A dozing watcher's position is up to 50 ms old. So a checkpoint passes it, and a change is `possible`, a little more often.
- If all processes share one CPU limit, its stalls end by the clock too, and may be learnt as a disk's cap. That was not measured.
- The simulator has no page cache for a direct write to go around, and no kernel affinity. Those two rest on reading, their
  own tests and torture runs.

Tests that were changed because they were themselves wrong:

| test | verdict |
|---|---|
| `Allocation.AFailureInAWarmHandleIsToldTruly` | Stricter: every allocation of 500 commits fails in turn. |
| `CompactOnAFullDisk.*`, `Sweep.ACloserWhoseTimeIsUp…`, `Store.APausedCheckpointer…`, `Seals.HoldInBlocksFarIntoTheFile` | As strict. Each repeats until it has met its hard case, checks every round, and fails if it never does. |
| `FailingDisk.AReaderThatCannotWrite…` | As strict: three reads in a row must be refused, where one was, and the last must name the lost commit. |
| `Store.WithNoRoomToGrow…` | As strict: only the parent's background thread is ended first. |
| `LogBytes.PaddingCloses…` | As strict: it names the commit's own position. |
| `Compact.ShrinksTheFileAndKeepsEveryRow` | Weaker: the reported length could be a tenth short. `Compact.ReportsTheExactLengths` now checks it exactly. |
| `Salvage.SaysSoWhenTheHeaderOfTheLastSegmentIsDamaged` | Weaker: any `incompatible` passed. It now names the one message. |
| `LongReader.ItsSpaceIsGivenBackAfterEveryoneIsKilled` | Weaker: it allowed two checkpoints. The first must now free everything, and there must have been something to free. |
| The 2,000 s for `Limits.FourThousandHandles…` | As strict. No promise is about that time, and each step keeps its 60 s and each call its timeout. |
| `CopyOnWrite.WhenItIsFullAndSharesTheSharedMemory…`, and the tests of the pace, the filler's pauses and the disk's cap | They follow a changed mechanism, and assert as much of the new one. |

No planted bug was deleted, and those whose patches were mended plant the same bug. No checker of the simulator changed.
