# One bad page kept the erased rows of the 63 beside it

**Found by** a model, from a limit that the manual admitted. The test below first showed it.

**How it showed.** One page of an image was damaged or unreadable. Rows that were erased from the sound pages of that image, of any table, were still in the file after `compact`, which failed and said so.

**Cause.** An image is rewritten whole or not at all, and a bad page must stay where it is, since the disk may come right.

**Fix.** A compaction cuts the image down to its bad pages, in place and under the same seal. The other pages go in the group's bundle, whole, and their old blocks are freed and zeroed like any others. The format already allows both.

**Cost.** Until the bad page is read or replaced, a checkpoint that changes that group may copy a bundle of up to 256 KiB.

**Test.** `BadPage.KeepsNoErasedRowOfThePagesBesideItAndCanComeRight`.

## Where erased rows still stay

| where | why no safe fix was found |
|---|---|
| between two bad pages of one image; beside one on a full disk, or while a snapshot needs that image's past | An image is one extent, a tight piece has no room for the bundle, and a past rests on the image. `compact` fails, and says so |
| under a damaged bundle, or in the leaves below a damaged branch | Those bytes are needed if the disk comes right, and by `salvage`. `compact` fails, and says so |
| in the log that is kept for an archive that is behind | It is the archive's only source for those commits, whose moments it has promised to restore, so the rows cannot both go and be archived. They go once the archive has caught up, with no second `compact`, or after `wharf archive forget` |
| in the log of an earlier database of that name | A main file that was deleted looks like one that was moved to another disk, whose confirmed commits only that log has. `wharf compact` names it |
