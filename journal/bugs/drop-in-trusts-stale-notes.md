# The drop-in trusted notes that other programs do not keep up

**Found by** testers (models): `drop-in/deleted-loaded-environment-reads-as-empty`, `transaction-id-misses-a-load`, `load-beside-a-program-fills-its-map`,
`reader-of-converted-data-gets-map-resized`, `table-dropped-by-api-cannot-return`, `compacted-copy-stays-full`, `load-fails-if-a-table-appears` and `everyday/empty-map-stays-full`.

**How it showed.** After `wharf load` or a write through Wharf's API, a deleted environment read as empty, the transaction id stood still, a map with room
gave `MDB_MAP_FULL` or `MDB_MAP_RESIZED`, and a dropped database could not be created again.

**Cause.** The table `__lmdb__` holds what can be derived from the rows, and only the drop-in kept it right.

**Fix.** The notes are a cache.

| Note | Now |
|---|---|
| no commits | an environment is new only if it also has no row and no other table |
| the id | the engine adds to it; see below |
| a table's space | if it is missing, the total is added up again. Every row is counted before `MDB_MAP_FULL` |
| the total | a map that was set before all tables were counted is rounded up when they are. A copy lowers the high-water mark |
| a listing | one whose table is gone, but whose note of space is not, is left over: it is reused, or removed at the next open |

A load lists only its own tables, so it does not read the names of all. It creates the unnamed table and that of the notes beforehand, so one that fails may leave those, empty.

**Cost.** `MDB_MAP_FULL` reads every row, unless this process has done so and has made every commit since. Not timed.

## The id

`drop-in/transaction-id-misses-an-api-commit`: at first only the command added to the id, so a commit through Wharf's own APIs left it standing. The engine's position cannot stand in for it:
programs expect each commit to add one, and a checkpoint moved the position by 80 and a reopening by 4 MiB.

So the engine keeps the count. A commit that finds the row `commits` in `__lmdb__`, and does not write it itself, adds one as it is built, whether it is small, large or a bulk load. That is no read
and no part of the write set, so it causes no conflict, and a transaction that began before the row was there counts too. Cleanup, compaction and checkpoints do not count. The drop-in now writes the row when it first
opens a database for writing. Until then a reader gets the position, which moves too often but never too seldom, and the count goes on from there. The engine never creates the row,
since a program that copies every table by bulk loads needs that one empty.

**Cost.** Each commit looks the table's name up, unless the root page is as it last saw it. In a database that has the count, each native commit changes one more page, and an unreadable
block there fails it until that table is dropped or the database salvaged. A block that is only corrupt does not. A process of 0.2.0 still counts nothing.

**Tests.** `DropInNotes.*`.
