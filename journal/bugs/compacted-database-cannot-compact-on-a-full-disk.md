# On a full disk, a closed database that had been compacted could not be compacted again

**Found by** a tester (a model). Two tables were filled in random order, compacted and closed, and the disk filled. After `wharf drop` of one, `compact` gave `no_space` at every try. A large `del` gave `outcome_unknown`.

**Cause.** With [the log in memory](compact-refuses-a-full-disk.md) a commit reaches the file as one piece, which on a full disk rewrote each of its groups whole. A compaction leaves no holes, and only the reserve.
That holds five images in a small file, and a commit that moves eight pages changes more groups.

**Fix.** If those images do not fit, the piece stores the changes as bundles. It first sets aside the room of one tight piece, and fails as before if there is none left for them. Then each group that has bundles is rewritten,
by the code that a compaction uses, which gives the room back. No row changes in that, so a death there loses nothing, and the next such commit or compaction does the rest.

**Cost.** Such a commit takes two more syncs for each few groups. The first one rewrites every group of the file that has bundles. Nothing changes for a handle with side files on the disk.

| not built | why not |
|---|---|
| Move one page in each commit | That still changes the groups of the page, its copy, its parent and the list of free pages. And it does nothing for `del` |
| Store bundles and leave them | They would use the reserve up, and no later piece would have room |
| A larger reserve | Files that are already on a full disk cannot get it |

**Tests.** `SmallDiskThatIsFull.StoresCommitsFromMemoryThatChangeMoreGroupsThanTheReserveHolds`, which kills compactions along the way. The simulator takes that path at will (`sweep.borrows_early`).
Of 40 random runs of `del`, `drop` and killed compactions on files of 1 to 59 MiB, none had a wrong row or damage, and 39 met no refusal. In the other a `drop` gave `no_space` in a file of less than one group.

**That drop** needed a new page, and so small a file has room only for the pages that it has. With the log in memory, a page of the same group may now come out of the reserve.
The test is `SmallDisk.ThatIsFullLetsAFileOfLessThanOneGroupDropATableFromMemory`.

**Left at first, and fixed by 4b7283ce** (`operator/small-pages-cannot-compact-on-a-full-disk`), found by a tester (a model). With pages of 512 bytes the piece that borrows room cannot find its runs either. The reserve is counted in images, which are then only 32 KiB,
and is probably too small. Larger pages did not fail in over 100 random databases. No fix was tried, for lack of time.
