# Records go only to blocks that were zeroed

**The problem.** A young log used blocks that were only allocated. The first write to such a block changes the file's extents, and when an error turns ext4 read-only, that change
can be lost after its sync has succeeded. A reviewer, which is a model, lost an acknowledged commit that way in 7 of 468 new databases, and in none of 642 whose log had been zeroed.

## The options

| | |
|---|---|
| Zero a whole segment before it is taken | Not built. A session's first commit would write 8 MiB, which is 67 ms on a cloud volume |
| Short generations, each as long as its segment's zeros when it is taken | Not built. The cap and the pace count segments, so short ones would mislead both |
| **Extend the zeros while the segment is in use** | Chosen. Generations keep their length, and a short session writes 512 KiB |

Zeros ahead of a live log are the one write that cannot be repeated harmlessly. So a segment has one *keeper*, who is never replaced while alive, and who alone raises the count of zeroed bytes.
Others wait 10 ms and one sync for it, and then end the generation. A planted bug that replaces a stalled keeper damages the log within 4 seeds.

Each step of the filler takes the segment, writes, syncs and lets go. It holds nothing between steps, so the limit on fillers went. So did direct writes of zeros: they would now lie beside
pages that a flush is dirtying. They [had gained](awake-cores.md#filling-the-log) on a quiet machine, and dropping them nearly doubled p99 while a log grew. They are [back](flush-budget.md#zeroing), for zeros that are far ahead.

A count of trims now shares a word with the allocated bytes, which closes [the hollow reserve](bugs/a-trim-hollows-the-logs-reserve.md).

**A wrong guess.** We expected that this alone would let a log open after failed writes on an overlay. But the log then ended exactly where its zeros did, and recovery could not read the next block, whose
zeros had failed. The log is now zeroed one block past its records. With that, the code that asked ext4 whether a block had ever been stored could go.

## What was seen

| ext4 turns read-only, on one core | databases that lost an acknowledged commit |
|---|--:|
| 0.2.4, as a control | 0 of 1,233 |
| with zeros | 0 of 432 |
| with zeros, and a checkpoint into new blocks after each commit | 0 of 162 |

**The control did not reproduce the loss,** on a very busy machine, so these runs prove little. The evidence is the reviewer's, and the simulator's check that no record goes to a block that was only allocated.

A checkpoint's new blocks are not zeroed. By reasoning they need not be: a sync that succeeds falsely leaves the file system read-only, and the root that leads to those blocks is logged only afterwards.

## Speed

The gateway at S=0.2 and 25,000/s, for 8 s from an empty log, on 8 cores of a machine with a load of 34 to 55. Both builds have two copies of the log, and were compiled with `-O1`.

| three turns | commits a second, thousands | p99, s |
|---|---|---|
| before | 23.7; 19.3; 8.4 | 1.5; 2.0; 5.3 |
| with zeros | 24.9; 19.3; 8.8 | 0.14; 2.4; 5.2 |
| cloud disk, before | 16.1; 10.0; 8.1 | 2.9; 4.8; 5.4 |
| cloud disk, with zeros | 21.8; 7.4; 8.9 | 1.0; 5.6; 5.2 |

Both were short of processors, so **the effect on the p99 is not known.** By arithmetic, a young log on the cloud disk adds about 500 requests a second to flushes that already make nearly 3,000, its cap.
The next thing to try is steps of 1 MiB once the lead allows them.

## Two losses that this does not cure

Four processes committed on a disk with a volatile cache.

| | power cuts | lost commits | other failures |
|---|--:|--:|---|
| `fast_commit` and failing writes, 0.2.4 | 216 | 0 | In five runs, one file system no longer mounted, one main file gave `EIO`, and once two clients crashed, which was not traced |
| the same with zeros | 176 | 0 | none in four runs |
| ext4 with no journal, with zeros | 231 | 0 | none |

Those counts are too small to show a cure: with no journal, the loss had come once in 406 cuts. And none can be complete. With `fast_commit` and failures anywhere on the disk, the file system itself
no longer mounted in 4 of 4 runs of 0.2.4. With no journal, writing the zeros is itself the growth that can leave an inode leading to an unwritten block of extents, and the main file must grow too.
Only files that never grow would be safe there.
