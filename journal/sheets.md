# The root, the map and the free blocks as trees of sheets

[main-file.md](../docs/internals/main-file.md) describes the result.

## The problem

Format 2 first had a root that listed every zone's map and every free extent, and one map of 45 KB for each zone. Stress runs and a hunt for faults found:

- Each piece rewrote the whole root, and each changed zone its whole map. With a root padded to stand for 1 TB, a piece with no work took 46 ms with 8 free
  extents a zone and 747 ms with 134. One tiny commit and a close wrote 3.4 and 34 MB. One row in each zone cost 49,500 bytes a row.
- A map had one copy. A zeroed block of it lost about 1,500 pages, and one misread bit made a checkpoint drop a line for good.
- Maps and roots had any length, so on a full disk they left holes that later ones did not fit.
- Unknown bytes were accepted, so nothing could be added later.

## The choice

One mechanism answers the first three: everything is made of one-block sheets, kept twice, in trees that are changed by copying. Only this design was built.
These were set aside by arithmetic:

| option | why not |
|---|---|
| keep the zones' maps, twice, under a root of two levels | 90 KB for each changed zone, and extents of any length still |
| a parity block for each map | it must be rewritten with any block of the map, and recovery reads the whole map |
| a log of changes to the free list | a new checkpointer must load it all: 2 million extents at 1 TB |
| unordered pages of free extents | neighbours in different pages never join |
| a bitmap alone, with no loose extents | each scattered block that is freed costs a leaf, twice. A row in each zone would cost over 16 KiB |
| recent lines in the root | every reader would load and search them after each piece |

When both copies fail, an I/O error and wrong bytes are treated differently. Giving a line up after an error would turn a loose cable into lasting loss,
so the piece fails instead. The price is that two unreadable blocks, if they are one sheet's, stop checkpoints that need that sheet.

## What it costs

The real writer of roots, on a file in memory in which only the sheets are written, with 4 KiB pages. Each figure is a mean of 200 to 1,000 pieces: the bytes of
sheets, both copies, and the time to load the root, change the lines and write. There is no sync. The machine was busy, so times are rough.

| file; free extents a zone | no work | one row | 30 scattered rows | 32 adjacent images | 32 scattered images |
|---|--:|--:|--:|--:|--:|
| 40 GB; 8 | 8 KB; 0.01 ms | 33 KB; 0.07 ms | 532 KB; 1.9 ms | 46 KB; 0.3 ms | 744 KB; 2.9 ms |
| 40 GB; 134 | 8 KB; 0.04 ms | 33 KB; 0.09 ms | 496 KB; 2.2 ms | 46 KB; 0.3 ms | 663 KB; 4.8 ms |
| 1 TB; 8 | 8 KB; 0.01 ms | 41 KB; 0.09 ms | 964 KB; 3.2 ms | 57 KB; 0.3 ms | 2,967 KB; 11 ms |
| 1 TB; 134 | 8 KB; 0.04 ms | 41 KB; 0.10 ms | 948 KB; 5.0 ms | 55 KB; 0.3 ms | 1,287 KB; 12 ms |

The largest piece wrote 4.8 MB of sheets: the loose extents overflowed, and each lay in another leaf of the bitmap. On a real file of 2 GB, 30 scattered rows cost
14,000 bytes each, the log included. A sweep that changes every group of a zone writes 2.6 times the bytes of map that it did, for the second copy and a longer line.

**Reads.** Random gets in a cached, aged table of 8 million rows took 2,970 to 3,410 ns before this change and 2,700 to 2,930 after, in three alternating runs. Finding a line's place takes 31 ns
at 40 GB. At 1 TB it takes about 2 µs, since a reader remembers at most 1 MiB of index sheets for each level. A new reader gets its first line in 8 to 11 µs.

## What was tried on the way

- **Putting all loose extents into the bitmap at each overflow.** The next piece then had to open as many leaves to find the images that had just been freed, and overflowed again.
  32 scattered images cost 1,419 KB and 23 ms at 40 GB with 134 extents a zone. Now the opened leaves go back first.
- **Sheets in the smallest holes.** 30 scattered rows took 83 writes at 40 GB, against 14 with at least eight in a row. It wrote fewer bytes, since old sheets' blocks were reused at once
  and the loose extents seldom overflowed: 624 KB against 2,903 in the table's worst cell. Requests are what a cloud disk limits, so the rows won. The last two changes were measured together.
- **All sheets in rows.** Nothing then filled the holes that single old sheets left, and in a test the file grew though it had holes. So a piece's last 16 blocks
  went into the smallest holes, and the 30 rows took 26 writes. The tables are of that version. But in the simulator's small files on a slow disk, 3 of 440 runs then timed out or
  wasted work, against 1 of 1,141 with rows alone. Doing it only in files with many holes gave 4 of 930. Now it is done only to spare a hole of 64 blocks or more, which gave 3 of 1,188.
  That fault had [another cause](slow-disk.md#starving-at-a-full-log). So it is now also done rather than lengthen the file: a compacted one grew by 27 blocks in three commits.
- **Cutting runs of bundles to the size of the holes at hand.** I expected holes to be most of the waste. With runs limited to a sixteenth of a zone, they are not:

| 400 MB of values, as a multiple of them | images | runs | holes too short for an image | other holes | reserve | file |
|---|--:|--:|--:|--:|--:|--:|
| 100 KB each, overwritten six times | 1.02 | 0.06 | 0.04 | 0.06 | 0.04 | 1.23 |
| with cut runs | 1.02 | 0.08 | 0.02 | 0.03 | 0.04 | 1.20 |
| 100 B to 1 MB, eight times | 1.09 | 0.06 | 0.04 | 0.04 | 0.04 | 1.27 |
| with cut runs | 1.09 | 0.07 | 0.02 | 0.03 | 0.04 | 1.26 |

The images alone are what format 1's file was, so these are 1.20 and 1.16 times that. Cutting gained 1 to 3% in single runs, and was left out. At 100 MB the same workloads took
1.34 and 1.26 times format 1's, and random inserts 1.27: one piece's 8 MiB and the reserve are then a large share. With the final placing of sheets, and later changes to the merges,
the two workloads of 400 MB took 1.12 and 1.11 times format 1's.
