# One or two bad blocks stopped every checkpoint, and so every commit

**Found by** testers (models): `admitted/two-bad-blocks-stop-every-commit`, `admitted/unreadable-map-stops-every-commit` and `core/bad-sector-stops-checkpoints-with-small-pages`.

**Cause.** A line had one spare level above a damaged bundle. A sweep read all of a zone's lines, even those that it did not change. And a piece that failed to write part of a bad sector was followed by one that chose the same blocks.

**Fix.** None of it gives up a byte, so a disk that comes right has lost nothing, and the format is the same.

- Only the order of a line's bundles matters. When the top one has to stay, they move down, after the oldest sound ones have gone into the image or been joined.
- A leaf of the map or the bitmap that cannot be read stays as it is. The unknown lines may share blocks with their zone's other bundles, so those stay too, and new bundles get whole blocks. Freeing such blocks would lose data, and leaking them would hide erased rows from compaction.
- After a failed write, a handle's pieces avoid the sectors there that cannot be read either, and the piece is made again.

**Cost.** None without damage.

**Left.** Checkpoints still stop if a group has no level to free, which takes three or four damaged parts in 64 pages, or if a page changes whose line is unreadable in both copies. A version with a wrong checksum would do as a stored mark for a lost page, and the line could be marked lost. Either makes a passing error permanent, so neither was done.

**Tests.** `DamagedBundles.*`, `ContainedDamage.AnUnreadablePartOfTheMap*` and `ContainedDamage.CheckpointsGoAround*`. The simulator leaves bundles as if they were damaged (`sweep.leaves_bundles`).
