# An exit on the drop-in could hang or crash

Models found these. They came with [closing at exit](../closing-at-exit.md).

| seen | cause | fix | test |
|---|---|---|---|
| About 2% of exits beside threads that reset and renew readers crashed | `mdb_txn_reset` did not count as a call, so it ran beside the close | It counts, and so do `mdb_dbi_close` and all of `mdb_cursor_close` | `DropInExit.StopsAThreadThatResetsItsReader` |
| About 2% of exits beside a thread that forks hung | The C library dropped the fork handlers between their locking and their unlocking | The drop-in's handlers are never dropped | `DropInExit.BesideAFork*` |
| A handler's `exit` hung if it had interrupted `fork`. After the fix above, an exit beside a fork and an open left the log | The fork handler held the list of environments outside any call, and the C library holds a lock that `exit` needs | A whole fork counts as a call, and signals wait for its end | `DropInExit.FromASignalHandlerInsideFork*` |

**Cost.** Two system calls in each fork.

**Left.** The C library holds its lock for a few instructions outside the drop-in's handlers too. That was not seen to matter.

## Open: an exit from a handler that interrupted `malloc`

The close allocates, and that thread may hold the allocator's lock, so it hangs (`drop-in/exit-from-a-signal-inside-malloc-hangs`). Closing on another thread needs `pthread_create`, which allocates.
Never closing from a handler would leave the log after each `SIGTERM` of many daemons.

**Tried** (commit 8e719859). If the stack showed a signal handler, a bare thread first tried each of the allocator's locks, through `mallinfo2`. If that took a second, the files stayed as after a kill. A tester then found these:

| seen | cause |
|---|---|
| An idle daemon with millions of free chunks left its log | `mallinfo2` walks them all, which took over a second |
| `exit` crashed in a handler of a jump through a bad pointer | The unwinder read the code at that address |
| 3 of 930 exits from inside `malloc` still crashed, as on 0.6.0 | Probably its path that takes no lock, which no probe can see |

Cures for the first two passed their tests: to watch that thread's processor time, and to know a handler of `SIGSEGV` by its mask. But they leaned still more on the C library's insides, and left the third. So the probe was taken out.

**A smaller probe, in 0.7.1.** If the exiting thread has a signal blocked, as a handler has, it allocates once under a timer of a second, whose signal jumps out. The files then stay as after a kill. It walks neither the heap nor the stack.
A program that allocated in a loop and exited from a timer's handler hung in 121 of 200 runs before, and ended rightly in all 200 after. Test: `DropInExit.FromASignalHandlerInsideMallocEndsTheProgram`, which fails without it.

**With no timer, in 0.7.2.** A tester, which is a model, found that a filter which kills for `timer_create` ended any program that exited with a signal blocked. Now a bare thread that borrows the exiting thread's storage allocates, and the exiting thread waits a second for it.
Nothing jumps out of `malloc`, and no signal is borrowed. There is no probe unless a blocked signal has ever been given an action. Test: `DropInExit.WithASignalBlockedNeedsNoTimer`, which fails without it.
The program that allocates in a loop ended rightly, with its output flushed, in 200 of 200 runs, of which 180 were inside `malloc`.

**Cost.** The probe calls `clone`, which a list that was traced from a run with only `clone3` lacks. The engine's threads cannot serve in its place: they have other arenas, and cannot flush a stream that the exiting thread has locked.

**At the limit of threads,** another tester found that the hang was back: a failed `clone` passed for a probe that had ended. It now counts as one that is stuck.
So such a program leaves its log for the next open, even if it was not inside `malloc`. Test: `DropInExit.ThatMayBeInsideMallocAndCanStartNoThreadLeavesTheLog`, which fails without it.

**Still open:** a thread that holds another arena's lock, which the script now shows; a handler with `SA_NODEFER`; and a program that never had a thread, where `malloc` takes no lock.
