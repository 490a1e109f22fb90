# One damaged page, or long keys, stopped cleanup for every table

**Found by** testers (models): `core/dropped-damaged-table-stops-backups`, `core/damaged-leaf-stops-large-commits-everywhere`, `clients/committed-rows-can-never-be-merged` and `admitted/bad-sector-keeps-erased-values`. After one flipped byte, large commits, new tables, checkpoints and backups failed for good, even once the damaged table had been dropped. With segments of 32 pages, long keys did the same with no fault. One bad sector made `compact` leave every erased value.

**Cause.** Cleanup was a queue that could not pass a bad item. Layer sets drained strictly oldest first, a garbage tree had to be read to be freed, and compaction ended at its first error.

**Fix.**

- The drain goes past a layer that it cannot merge, and past later layers of that table. Nothing is stored about that, so a passing error costs nothing. A drop, or an erase of the whole table, discards such layers unread. Every state on the way is one that 0.2.0 reads rightly: a set's names go once its tables are in the catalogue, and a retired set hands its count of tables to the one before.
- A large transaction first reads the leaves that its drain will change, and is refused if its table has a stuck layer. So a table takes at most one of the six places for long.
- A step that overflows a commit even with a budget of 0 is tried once more, limited only by the bytes of a segment. That merges the files that long keys had wedged. Splitting ahead of time, in commits of their own, cannot work: a branch with two keys cannot be split.
- An unreadable node or list of runs is freed unread. What it led to is leaked, which a word of the root record that was unused says. Backups leave leaks out, and compaction frees them. Leaking them for good would have kept dropped rows in the file.
- Compaction goes around what it cannot read, and fails at the end.

**Cost.** A large transaction reads its table's leaves once more before it commits, and does one chunk of draining if its table has layers. 0.2.0's `check` reports leaks as damage until a compaction.

**Elsewhere.** A damaged run page of the free list stopped every commit that needed a page; its chain is now cut there, and leaked. A leaf could not split or shrink beside a damaged sibling, and the test for an empty table read its first leaf. A published set kept all of its owner's hidden trees from being garbage, which a stuck one would have done for good. A large transaction worked out its adds at its old snapshot, and failed on a value that had since been erased. All are fixed.

**Left.** Six tables with a stuck layer each take all places. Damage to the catalogue, the root page, the space page or a layer set's directory concerns every table, and needs `salvage`.

**Tests.** `DroppedDamage.*`, `StuckLayer.*`, `DamagedFreeList.*` and `ContainedDamage.*`. The simulator has layers pass for stuck (`txn.passes_layer`).

## 0.2.0 keeps the leaked rows

This is open, as `upgrade/old-release-keeps-leaked-rows`. 0.2.0 takes a leak for a page in use, so its backup copies it, and its compaction leaves it.

**Built, and taken out.** A commit whose cleanup had leaked pages went on to find them, and wrote each as zeros. Unlike freeing them, that need not wait for older snapshots. The script passed, with none of 2,000 rows left.
But only a check of the whole database finds leaks. Beside a table of 2 GB, with a cold cache on a busy machine, the drop of a small damaged table took 64 s in place of 0.02 s, under a timeout of 1 s.
Held to its timeout, it would leave the rows in any large database. So would a kill during the check.

**Not built.** A garbage entry that 0.2.0 cannot read would make its `backup` and `compact` fail, which the script allows. That is the stop that this page's fix removed, and 0.2.0's cleanup would fail at it for good.

The catalogue's case is `admitted/damaged-catalogue-stops-every-table`. No fix was built: every table is found through the catalogue, and the format holds one copy of it.
