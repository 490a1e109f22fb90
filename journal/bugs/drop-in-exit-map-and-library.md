# Three small differences between the drop-in and LMDB

Testers, which are models, found these in release 0.6.0. The drop-in ended a program whose real LMDB was called plain `liblmdb.so`. An exit beside several writing threads left the log in silence. A writer got `MDB_MAP_RESIZED` again after adopting the new size.

**Cause.** That name was not tried. The exit stopped the lock's holder, so the waiters never left their calls. A holder that was stopped in its commit was no longer tracked, and kept the database open. The refusal came from a commit that snapshots could not see yet.

**Fix.** The name is tried last. Waiters give up at exit, and stop before they return; an exit that still cannot close says so. The refusal waits for that commit's flush.

**Test.** `TheRealLibraryMayHaveNoVersionInItsName`, `EndsTheWaitOfAThreadThatWantsToWrite` and `AWriterCanAdoptTheMapOfACommitWhoseFlushIsLate`. They fail without the fixes.

**Cost.** One more atomic read for each call.
