# The drop-in's readers could take the writer's slot

**Found by** a tester (a model): `drop-in/readers-are-limited`. Reader 16,384 got `MDB_TXN_FULL`, and then so did the writer.

**Cause.** Readers and writers share the engine's slots, whose number is part of the shared layout.

**Fix.** A reader that finds none gets `MDB_READERS_FULL`. At each 128th reader an environment counts the slots of all processes, and refuses it if fewer than 1,024 are free.
More than eight processes that each add 127 readers after that can still use them up. LMDB can be given more readers than this.

**Left.** The script once passed a limit too, if that was `MDB_READERS_FULL` and the writer went on. No limit could meet that, since its last look-up is one more reader; with a reader ended first it did pass, and 0.2.0 did not.
The test below covers that much, so the script now asks only for what LMDB does. Readers at one position could share a slot, which would pass it, but not help a server whose clients begin between commits. That takes a larger layout.
Neither was built. A snapshot serves one thread at a time, so its sharers would need one lock. But each transaction's own lock is held by its cursors, which may outlive it, and by the fork handler, and a renewal would have to exchange it under them.
A slip there lets two threads use one snapshot, which can give wrong rows, where the bug gives a clear error.

**Test.** `DropInEndings.ReadersLeaveRoomForAWriter`.
