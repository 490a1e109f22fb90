# A write through a reader's pointer was dropped in silence

**Found by** a model, from the manual: `drop-in/readers-write-through-map-is-dropped`. Under `MDB_WRITEMAP` LMDB stores such a write, although `lmdb.h` says that it causes a `SIGSEGV`.

**Cause.** The pointer leads to a copy.

**Fix.** Under that flag a read transaction keeps a hash of each value that it returns, and checks them as it ends. A change ends the program, with a message. That costs 32 bytes and two passes for each value.
Storing the change would need the write lock, which the same thread may hold, and could overwrite a later commit. An error would not do, since `mdb_txn_abort` has no result.

**Left.** `drop-in/write-through-a-readers-pointer-ends-the-program`. On LMDB 0.9.24 every reader sees the store at once, before any further call, so programs can count under a lock of their own. Copies cannot do that:
stored at the transaction's end, one of two such increments would be lost in silence.
Storing it only if the row is unchanged, and else ending the program, was not built either. Other readers would still see the old value until then, a kill would lose it,
and `mdb_txn_abort` would wait for the write lock, which the same thread may hold.

**Test.** `DropInEndings.AWriteThroughAReadersPointerStopsTheProgram`.
