# The drop-in's readers could take the writer's slot

**Found by** a tester (a model): `drop-in/readers-are-limited`. Reader 16,384 got `MDB_TXN_FULL`, and then so did the writer.

**Cause.** Readers and writers share the engine's slots, whose number is part of the shared layout.

**Fix.** A reader that finds none gets `MDB_READERS_FULL`. At each 128th reader an environment counts the slots of all processes, and refuses it if fewer than 1,024 are free.
More than eight processes that each add 127 readers after that can still use them up. LMDB can be given more readers than this.

**Test.** `DropInEndings.ReadersLeaveRoomForAWriter`.
