# The drop-in refused a cursor on the free list

**Found by** a tester (a model): `drop-in-refuses-a-cursor-on-the-free-list`. Programs walk database 0, as `mdb_stat -f` does, to learn how full the map is.

**Cause.** That handle is never open.

**Fix.** A read transaction gets a cursor that finds nothing. A write transaction gets `EINVAL`, as on LMDB.

**Test.** `DropIn.OnlyAReaderCanWalkTheFreeListWhichIsEmpty`.
