# Room on a full disk

## The problem

Format 2 kept a reserve in the main file, and [that held in the simulator](building-format-2.md). Real small disks found seven other ways to stop:

| what ran out | why |
|---|---|
| `-shm` | A root's record needed a new staging buffer |
| the log's spare segments | Commits filled a generation that a checkpoint had opened from them |
| the same | A tight sweep logged a root for each group |
| the disk, under overwrites | The log grew towards a window of 128 MiB, and its `no_space` started no sweep |
| the disk, under sessions that die | Each took a new segment of 4 MiB |
| XFS's free space | Each session allocated the whole file again, and XFS refuses a range that is longer than its free space |
| any disk | Page numbers that were reserved and never used got room too |

## The rule

Each file has a reserve that only a checkpoint may use, and a commit that is refused first makes the log as short as it can be.
[checkpoints.md](../docs/internals/checkpoints.md#room) has the result. The choices, none of whose losers was built:

| question | chosen | instead of |
|---|---|---|
| Room for a tight sweep's roots | A tight piece rewrites a 64th of the groups, up to a zone, so there are few roots. It costs at most 64 MiB, and saves two syncs for each group | A log reserve that grows with the groups: 14 MB at 40 GB by arithmetic, and as slow as before |
| How short a log a small disk needs | React to `no_space`: halve the window, and let it creep back | Asking for the free space, which quotas and file-size limits do not show in |
| Sessions that die | The first opener empties a log that is mostly unused, as it already did when the reserve was drawn on | Punching out each segment's tail, which leaves segments that are partly allocated |
| Groups with no pages | The root counts the groups that have some. Below a wide gap, each group that a commit creates a page in is taken for new | A shared bit for each group, which a first opener could fill only by reading every map |

A hundred sessions that each commit a row and die now leave 47 MiB, of which 26 are `-shm`. They filled a volume of 200 MB before.

## What we got wrong

- **The main file took the staging buffers' room.** On a full volume, a session erased half the rows. A larger commit then needed a larger
  buffer, and was refused for good. Staging space is now allocated a segment at a time, so a session holds from its start what one writer can need.
  We inferred that cause from the sizes, and the reproduction passed with this change alone.
- **A sweep that trimmed the log tried again for as long as the trim gained something.** The filler took the segment back each time, so it never
  ended. A sweep now trims once for each piece, and nothing is allocated ahead while the window is narrowed.

**One planted bug became a test.** Letting ordinary pieces use the main file's reserve no longer wedges a simulated database: it survived 150 to 1,000
seeds of each of five scenarios. We think that the blocks freed by tight pieces are enough at those sizes. A test now checks the reserve itself.

Two of these choices were changed later: [groups with no pages](bugs/free-pages-cannot-be-reused-on-a-full-disk.md), and [a segment for a stopped process](bugs/paused-writer-on-full-disk-stops-overwrites.md).
