# A commit waited for a whole sweep on a full disk

**The problem.** A neighbour filled the disk while the log had five segments. Checkpoints kept to the pace that `log_bytes_max` allows, so the log filled
first, and a lone writer's commit then waited for 100 to 160 flushes. On a slow disk that gave `busy`.

It took three changes. Each row adds one, and gives the most flushes that one of 15,000 commits waited for.

| | runs | why |
|---|--:|---|
| Whoever opens a generation asks how many segments the disk has room for, and the pace takes that as its cap | 155; 165 | Sweeps now ended in time. But a segment is free only once a later header names the horizon, and the commit that found none free swept everything again |
| If a new header frees enough, the commit goes on | 37; 41; 157 | A sweep on a full disk logs some 150 roots, which the cap had not counted |
| A cap that comes from the disk is half a segment lower | 8; 9; 9; 10 | |

Our first form also left half of the disk's room to the main file. That made sweeps three times as frequent on a disk of 120 MB that had room enough, and was taken out; the runs then gave 7, 8 and 8.

We had expected the first change alone to do. Learning the cap from a failed allocation was not built: the first failure is already the stall.
The figure comes from `statfs`, so a quota is still found only by failing, after which the window narrows as before.

`Mounts.CheckpointsKeepThePaceThatASmallDiskAllows` guards the first change, and `tests/pager/segments_test.cpp` the other two. The script is in release 0.3.0 as
`tests/known_issues/core/commit-waits-for-a-whole-sweep-on-a-full-disk.sh`.
