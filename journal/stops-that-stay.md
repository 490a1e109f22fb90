# The stops on bad and full disks that stay

A model weighed each of these for 0.7, by reading the code and running its script. None loses a confirmed commit. No cure was built for any of them.

## A damaged header

`admitted/damaged-header-stops-commits`. A live session could write its header again. But a copier that writes in place, and has got no further than the first sector, leaves exactly the bytes that damage does, and it may be paused there for any time.
To mend them would ruin the file that is being put back, and confirm commits that no later open finds. `Overwriting.AHeaderThatMakesNoSenseStopsCommitsThoughTheRootIsThere` forbids that.

A header that cannot be *read* is no such copy. But it holds the tally, which is the only sign of [a copy from the middle of a checkpoint](bugs/copy-from-a-checkpoint-passes.md), and a write of the whole sector cannot be fenced, so a late one would undo newer marks.

## An unreadable index sheet of the trays

`admitted/unreadable-index-sheet-stops-checkpoints`. Any page below that sheet may have a version there, and readers apply the tray after the line. So a newer version cannot go in the line, where it would lie under an older one once the disk came right.
Nor can it go in the tray, since that rewrites the sheet. To mark the sheet lost turns a passing error into the loss of up to 64 GB. A second tree of trays would do, and is a change of format.

## A sparse copy on a wholly full disk

`admitted/sparse-copy-on-a-full-disk-takes-no-erase`. An atomic erase must write somewhere that nothing uses. Such a copy has given up its reserve and its spare, and one that was compacted has no other unused block. So no fix is possible in general.
A reserve that was filled with other bytes than zeros would survive the copy, but every growth of every file would then be written twice.
A trial that filled a closed file's end in that way passed the script. It is not in the engine: a closer puts the spare back while a newcomer may be running, which is safe only because a late allocation changes no byte. Nor would it help a copy that exists.

## Paused processes on a full disk

[No finite reserve is enough](bugs/paused-writer-on-full-disk-stops-overwrites.md). The prototype there makes the safety of every write rest on the order of two locks in the kernel, which Linux does not promise. That risks a loss to cure a stop that ends when those processes resume or end.

## A file system that turns read-only during a flush

`core/read-only-disk-refuses-an-unfinished-flush`. No answer about a row that the flush changed can be final. For the other rows of its pages, [reading at both positions](bugs/read-only-disk-refuses-an-unfinished-flush.md) is still left to try. A backup has them all.

## A deferred commit that waits while a file grows

`on-call/deferred-commit-waits-for-disk`. Any process may flush a commit once it is ordered. So the room for its checkpoint must be synced first, or a power cut could leave a confirmed commit with none, and [with no journal could take the main file](bugs/power-cut-without-journal-wipes-main-file.md).
Growing further ahead only moves the wait. A trial left out that sync altogether, which is the most that moving it to the flusher could gain. The script's loop was still held for 503 ms:
its thread also syncs [the zeros that the log is filled with](zeroed-log.md), which must be durable before a record is ordered there. A cure must move both.
