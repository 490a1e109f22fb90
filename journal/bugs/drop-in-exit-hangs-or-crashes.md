# An exit on the drop-in could hang or crash

Models found these. They came with [closing at exit](../closing-at-exit.md).

| seen | cause | fix | test |
|---|---|---|---|
| A signal handler's `exit` hung if it had interrupted `malloc` | The close allocates, and that thread held the allocator's lock | If the stack shows a signal handler, a bare thread first tries each of the allocator's locks. If that takes a second, the files stay as after a kill | `DropInExit.FromASignalHandler*` |
| About 2% of exits beside threads that reset and renew readers crashed | `mdb_txn_reset` did not count as a call, so it ran beside the close | It counts, and so do `mdb_dbi_close` and all of `mdb_cursor_close` | `DropInExit.StopsAThreadThatResetsItsReader` |
| About 2% of exits beside a thread that forks hung | The C library dropped the fork handlers between their locking and their unlocking | The drop-in's handlers are never dropped | `DropInExit.BesideAFork*` |

**Cost.** Each exit with an open environment walks its own stack once.

**Not chosen.** Closing on another thread needs `pthread_create`, which allocates. Never closing from a handler would leave the log after each `SIGTERM` of many daemons.

**Left.** Only the C library's allocator is tried, so an exit from inside another, such as jemalloc, may still hang. That was not reproduced.
