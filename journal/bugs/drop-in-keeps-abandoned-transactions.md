# The drop-in kept transactions that their program had left

**Found by** a tester (a model): `drop-in/env-close-with-a-reader-leaves-log` and `env-close-with-a-writer-hangs-the-next`. After `mdb_env_close` a copy of `data.mdb`
lacked its rows, with no warning, or the next writer waited for ever. A thread that ended while writing stopped all writers too.

**Cause.** A transaction keeps the engine open, and its lock goes only with the process. LMDB's goes with the environment or the thread.

**Fix.** Open transactions are tracked (`bindings/lmdb/abandoned.h`). A close ends them, and a thread's end rolls back the writer that it began and used last. (At first it did not ask who began it, so the end of a pool's helper rolled back the main thread's: `drop-in-helper-threads-end-aborts-the-writer`, found by a tester.) A later call gives `MDB_BAD_TXN`.
It costs each transaction two turns of one lock for the whole process, which was not timed. A writer that is passed on, and first used after its thread has ended, is now refused;
`lmdb.h` allows that only under `MDB_NOLOCK`, where it still works.

**Tests.** `DropInEndings.AClose*` and `DropInEndings.AWriter*`.
