# On a full disk a table could not be dropped

**Found by** a tester (a model): `core/dropping-everything-frees-nothing`. It failed in about half of the runs.

**Cause.** A dropped tree gets an entry among the hidden trees, and the first such entry takes a page. With no page free that lengthens the file. It failed
if the page began a new group, or if an earlier refusal had left more room wanted than the disk had.

**Fix.** On a full disk `discard_tree` first frees a few of the tree's own pages, and the entry takes one of those. And the rest of a group that has pages
[needs no more room](free-pages-cannot-be-reused-on-a-full-disk.md). It costs nothing until a commit has been refused.

**Other places.** Erasing a row takes no page, and a list of free pages lies in one of them. A large transaction is built aside, and needs free pages even if it only erases.
Letting it borrow from the reserve would work once: inserts would then fill what it had borrowed.

A random load on a small disk showed a second cause: large commits had taken all the staging space in `-shm`, so a new handle could not drop or erase.
A buffer of over 128 KiB now leaves 1 MiB, which is enough for 31 new handles. On a full disk, large commits are refused that much sooner.

**Tests.** `SmallDisk.WithNoFreePageLetsATableBeDropped` and `WhoseStagingSpaceLargeCommitsHaveTakenLetsNewHandlesOverwrite`.
