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

## Pages that are put to use under an unreadable leaf

**Found by** a fixer (a model), in testing what the README admitted.

| how it showed | cause | fix | test, in `UnreadableMap` |
|---|---|---|---|
| Commits to a sound table stopped all checkpoints | They took free pages under the leaf, or grew the file into it | A commit reads the line of each page that it creates (`read/map_probe.h`). The allocator leaks such pages, and anything else is refused before it is ordered | `ItsFreePagesAreNotUsed*`, `TheFileGrowsPastIt` |
| So did dropping the table that had been hit | The drop wrote zeros over each node that it could not read | Those are leaked too | `ATableThatIsDroppedUnderIt*` |
| After that drop a backup still failed | Its read-ahead, which is only a hint, passed the error on | It ends there | the same |

No byte is given up. An error that passes costs some free pages until the next compaction, and `free_leaks` no longer forgets pages that are leaked while it runs.

**Cost.** A commit that creates pages reads one line of the map for each leaf that they lie under, and the root once after each piece.

**Left.** A page that was changed from a cached copy, or just before the leaf went bad, still has nowhere to go. Going on would mean marking up to 1,216 pages as lost, after an error that may pass.

**`unreadable-map-stops-every-commit` was itself wrong.** It took any two equal blocks for the copies of a sheet, and its third pair and later ones were free blocks. Its shim then failed reads of them even after
a checkpoint had written and synced both copies of a new leaf there. A disk mends a sector that is written whole, or fails the write. With the shim mending such blocks, the unchanged engine passed with all six pairs.
`UnreadableMap.NoTwoEqualBlocksThatSpareATableStopItsCommits` replaces it. It tries every pair, writes the log's cap twice over, and demands a checkpoint too.

**Its disk was served after all.** A trace confirmed the cause: the two blocks that a sheet leaves are the smallest holes, so a later sheet gets the same two, and on that disk the write does not mend them.
A piece now reads the blocks that it has taken for its sheets before it writes them, and goes around a pair of which neither can be read (`Piece::inspect`). The script was right in 6 of 6 runs, against 0 of 3.
It costs one read for each row of first copies, which is from the cache as a rule. Reading back after the sync was not built: through the cache it proves nothing, and past the cache it would add
a wait for the disk to every close. So a block that goes bad while it is cached is still not noticed, and nor is one that takes an image or a bundle. The test is `UnreadableMap.NoSheetGoesToTwo*`.

**Bundles.** Two sound bundles between damaged ones were not joined, since the search began at the oldest and ended at the first damage (`ContainedDamage.SoundBundlesBetween*`).
Three damaged bundles still stop checkpoints if the sound one lies between them, as do four. Moving its versions above a damaged bundle is wrong for each page that both have.

## Four damaged bundles

**Found by** a tester (a model): `admitted/four-damaged-bundles-stop-commits`. A change to any page of such a group stopped all checkpoints.

**Fix, in part.** Only the order of one page's own versions matters. So with no level to be freed, changes go *below* the damaged bundles that lack their pages: into the newest sound bundle, or the image.
No byte is given up, and 0.2.0 reads and checks the result. It costs a rewrite of that part in each sweep that changes the group.

**Tests.** `FourDamagedBundles.*`, the simulator's `sweep.adds_below`, and the planted bug `change_below_its_pages_bundle`.

**Left.** A page that a damaged bundle also has. The script now changes such a page. Its versions there cannot be taken out, since a page's bit in the line also says where the other pages' offsets are, and copying the bundle would make a passing error permanent.

## A change under an unreadable leaf

[Trays](../trays.md) have since cured this and the page above, and replaced the moving and joining of bundles. These ways had been set aside:

| way | why not |
|---|---|
| write a new leaf, and keep one unreadable copy beside it for the other lines | The changed line's other parts are named only in what cannot be read |
| log the change again past the target, so that the horizon can pass it | A snapshot between the two positions would get the stored page with no error. The log could never be removed, and the checkpointer would become a committer |
| mark the lines as lost | It gives up to 1,216 pages away for an error that may pass |

The script passed in 2 of 8 runs. It finds the leaf by a read that fails, and that could be a branch's leaf, with the changed row elsewhere. It now changes rows all over the table, and failed in 24 of 24.
