# The size of a page

**The problem.** A page is the unit that is copied, checksummed and checkpointed. 4 KiB was chosen without a trial, and then 32 readers
turned out to be limited by the bytes that they copy ([main-file-reads.md](main-file-reads.md)).

The engine takes any size, so only the benchmark needed a switch (commit ba9cafa). The gateway's data at 4 GB on ext4, with a 4 MiB
private cache in each case. Two rounds in turn, of 16 s for commits and 3 s for uniform reads, while other work used ten cores:

| page | file, MB | saturated commits/s | device bytes a commit | thousands of gets/s, 1 reader | millions, 32 readers |
|---|--:|--:|--:|--:|--:|
| 2 KiB | 4,133 | 73,849; 67,379 | 2,038; 2,101 | 396; 395 | 8.8; 8.0 |
| **4 KiB** | 3,879 | 66,721; 66,898 | 2,207; 2,254 | 362; 347 | 6.3; 7.5 |
| 8 KiB | 3,762 | 66,233; 60,109 | 3,629; 3,685 | 412; 334 | 6.4; 5.8 |

We had expected pages smaller than the file system's block to lose. They won by a little everywhere but in size.

4 KiB stays. A node must hold several keys, so smaller pages would not allow keys of 2,000 bytes. They also send more values to pages of
their own. Whoever has only small rows can set `Geometry::page_bytes`. 8 KiB writes 60% more to the disk, for a file 3% smaller.
