# A full disk refused the erase of a long range

**Found by** testers, which are models. It was a known issue from 0.7.1 on. [Random sessions](../erasing-a-way-out.md) then showed that it was the usual end of a database on a disk that stays full.

| how it showed | cause | fix | test |
|---|---|---|---|
| A program erased its oldest rows, inserted until it was refused, and did both again. After a few turns every long erase gave `no_space` | The erase builds a layer set of a few pages before it frees any. It took a group from the reserve for those, and the inserts then used up that group too. Tight steps also use up the reserve's slack | A commit that may add rows gets the last eight free pages only if the file has room for another group (`src/commit/last_pages.h`) | `SmallDisk.ThatIsFullTakesLongErasesAndInsertsInTurn` |
| A table with a large transaction that lacked room to be merged took no long erase | A later layer could only wait behind the stuck one | The drain erases the later layer's ranges from the stuck layers and the base, as a small erase would | `SmallDiskWithAStuckLayer.TakesLongErasesOfItsTable` and `KeepsARowThatIsPutInARangeWhoseEraserHasDied` |

**Cost.** Inserts are refused eight pages sooner. A commit that takes or frees a page works out the reserve once more, from five shared words.

**What is left.** The list of epochs and the nonces may take those pages too, about one in a hundred sessions, and an erase from a fed table takes them for its event. The erase then borrows from the reserve, as before.

**A third known issue went with these.** After eight large transactions had filled the disk and ended without closing, the long erase of a ninth table was refused, for either file.
Its script failed in 3 of 3 runs before, and passed in 5 of 5, on tmpfs, ext4 and XFS, since. We did not trace which change cured the refusals that named the log.
