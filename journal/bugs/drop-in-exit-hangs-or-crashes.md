# An exit on the drop-in could hang or crash

Models found these. They came with [closing at exit](../closing-at-exit.md).

| seen | cause | fix | test |
|---|---|---|---|
| A signal handler's `exit` hung if it had interrupted `malloc` | The close allocates, and that thread held the allocator's lock | If the stack shows a signal handler, a bare thread first tries each of the allocator's locks. If that takes a second, the files stay as after a kill | `DropInExit.FromASignalHandler*` |
| About 2% of exits beside threads that reset and renew readers crashed | `mdb_txn_reset` did not count as a call, so it ran beside the close | It counts, and so do `mdb_dbi_close` and all of `mdb_cursor_close` | `DropInExit.StopsAThreadThatResetsItsReader` |
| About 2% of exits beside a thread that forks hung | The C library dropped the fork handlers between their locking and their unlocking | The drop-in's handlers are never dropped | `DropInExit.BesideAFork*` |
| A handler's `exit` hung if it had interrupted `fork`. After the fix above, an exit beside a fork and an open left the log | The fork handler held the list of environments outside any call | A whole fork counts as a call | `DropInExit.FromASignalHandlerInsideFork*` |
| After the first fix, a handler's `exit` left the log if the heap had millions of free chunks | Trying the locks walks those, which took over a second | Only time in which that thread does not run counts | `DropInExit.FromAHandlerOfAWildJump*` |
| After the first fix, `exit` crashed in a handler of a jump through a bad pointer | The unwinder read the code at that address | Such a handler is known before that frame is reached | the same |

**Cost.** Each exit with an open environment walks its own stack once.

**Not chosen.** Closing on another thread needs `pthread_create`, which allocates. Never closing from a handler would leave the log after each `SIGTERM` of many daemons.

**Left.** Only the C library's allocator is tried, so an exit from inside another, such as jemalloc, may still hang. That was not reproduced.
A tester also saw 3 of 930 exits from a handler inside the C library's `malloc` crash, as on 0.6.0. The likely cause is its path that takes no lock, which no probe can see.
