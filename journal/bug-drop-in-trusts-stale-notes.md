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
| the id | `load`, `put`, `del` and `drop` add to it |
| a table's space | if it is missing, the total is added up again. Every row is counted before `MDB_MAP_FULL` |
| the total | a map that was set before all tables were counted is rounded up when they are. A copy lowers the high-water mark |
| a listing | one whose table is gone, but whose note of space is not, is left over: it is reused, or removed at the next open |

A load lists only its own tables, so it does not read the names of all. It creates the unnamed table and that of the notes beforehand, so one that fails may leave those, empty.

**Cost.** `MDB_MAP_FULL` reads every row, unless this process has done so and has made every commit since. Not timed.

**Left.** A commit through Wharf's own APIs does not move the id. The engine's position cannot stand in for it: it is no count, and programs expect each commit to add one.
Nor can it tell that another program has committed: a checkpoint moved it by 80, and a reopening by 4 MiB, with no commit at all. A fix needs a count of commits in the engine, which the format does not hold.

**Tests.** `DropInNotes.*`.
