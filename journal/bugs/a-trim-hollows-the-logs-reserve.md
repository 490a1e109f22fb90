# A trim could leave the log's reserve without disk space

**Found by** a fixer (a model), in tracing `SmallDiskThatIsFull.GetsRoomForSideFilesFromFreePages`. That failed in 3 of about 10,000 runs with ten or more copies to a core. Its set-up fills the disk with the log,
and a commit there gave `no_space` although a checkpoint had just made 15 MiB of the log free.

**Cause.** A committer allocated a free segment, and lost its core. A checkpointer that had run out of room trimmed that segment, which was still noted to have no space. The committer then noted that it had some,
and its next allocation took what the trim had given back. So half of the reserve was hollow. The record that lets the log be reused went to that segment, as did every later try.

**Fix.** Whoever makes that note allocates the segment once more, and takes the note back if that fails. A trim that ends later resets the note itself. It costs one more `fallocate` of allocated space for each segment.
A process that dies between the note and that call, after such a trim, still leaves the segment hollow. To close that needs a count of trims in the shared memory, whose layout must stay.

The main file's allocations already go by such a count (`may_be_undone`).

**Test.** `SmallDisk.HasTheLogsReserveThoughATrimOvertakesItsAllocation`. The test that showed it is unchanged.

What is left has no script, and is marked † in the README. It needs one thread held between two instructions while another trims, and then a kill between two more. The race alone showed in 3 of 10,000 starved runs, and no program of the release can aim at it.
