# Trays for sparse changes

[main-file.md](../docs/internals/main-file.md#delta-buffers) describes the result.

## The problem

A changed group changed its line, and so a leaf of the map: 4 KiB, stored twice. A gateway checkpoint changes about 130,000 pages. In 1 TB nearly each has a leaf of its own,
so it would write 1.3 GB and take 9 s, where the peak allows 10.

Also, a change had nowhere to go if its leaf was unreadable, or its group had four damaged bundles. The log then filled, and every table stopped.

## Options

Only the last was built. The others were set aside by arithmetic, for changes of 4 bytes at the density of 1 TB, which cost 10,300 bytes each.

| option | bytes a change | |
|---|--:|---|
| a zone's line names its runs, and each run has an index of groups | over 512 | A zone gets 8 changes, and its run is a block. Every get pays for the indexes, in every file. One bad block of an index hides whether 16,000 pages have changed |
| log the sparse changes again, past the target | 2,200 | The checkpointer would become a committer |
| buffers of one sheet each, in levels | 1,100 to 1,650 | Each level rewrites 8 KiB for a few dozen changes |
| one index sheet for a range, over data that is only appended | 900 | One look for a reader, but the index is rewritten by each sweep |
| **a few merged sheaves for 4,096 groups, above the unchanged lines** | 340 to 580, measured | Files that have no use for it keep their format and their speed |

Two details took most of the thought.

**Which versions in a sheaf still count.** I first meant to go by stamps: a version is spent once its line has a newer one. That needs no write, but a merge would join a spent version with a live one,
and so undo what came between. A lost or dropped line would bring spent versions back to life. A bit for each group in each sheaf has none of that, and also spares readers the look.

**One copy or two.** Versions alone could be stored once, as bundles are. But then a damaged sheaf must be carried, and the limit of four bundles returns in a new place. Two copies cost
71 bytes a version for 50, and give the rules that sheets have.

## Figures

The gateway's containers, with 130 rows changed by 4 bytes for each GB, and a checkpoint after each such batch. That is the density of 1 TB, so **the figure for 1 TB is extrapolated**.
Bytes are the checkpointing thread's writes. The machine was busy, so the times are rough.

| file | 0.3.0, mean of 60 | trays, the next 60 | gain | trays, the next 1,000 |
|---|---|---|--:|---|
| 2.5 GB | 3.34 MB; 16 ms of CPU | 0.27 MB; 1.9 ms | 12 | 0.34 MB; 2.7 ms |
| 5 GB | 6.66 MB; 25 ms | 0.37 MB; 2.6 ms | 18 | 0.53 MB; 4.0 ms |
| 10 GB | 13.43 MB; 53 ms | 0.60 MB; 4.0 ms | 22 | 0.90 MB; 7.0 ms |
| each further GB | 1.35 MB | 0.044 MB | 31 | 0.075 MB, or 18 times less |

The first column is before any tray is full, and the last has several emptyings of each. The fixed part is the root and the first zone. 200 changed bytes in 600 MB cost 60 KB, against 88 KB in 20 MB, which has no trays.

**Gets.** Two copies of 3 GB got the same kind of history, one from each release. One program then read both in turn, ten times. These are medians of the CPU time of a cached, uniform get, and turns differed by 10%.

| after | without trays | with |
|---|--:|--:|
| no checkpoint, so both are alike | 2,863 ns | 2,696 |
| 10 | 2,922 | 2,983 |
| 110 | 2,887 | 2,998 |

So a full tray may cost a get 4%, or 10% by the first row. A file with none pays one branch. By arithmetic, the gateway at 40 GB changes 500 bytes under each leaf, so only its last, short checkpoint uses trays.

## What went wrong

- **The loss of a tray's sheet took the whole database.** The first version had one leaf for a tray, and nothing was known without it. That is a worse case of the very fault that trays were to cure. Now a second leaf takes
  later sheaves, the reference says which stretches had any, and the first zone is kept out.
- **The simulator hardly merged a sheaf:** 97 times in 500 runs, since its pages are mostly logged whole. The focus `trays` did it 467 times in 600.

## The catalogue is still stored once

At that time, damage to the catalogue's pages still stopped every table. [Mirrors](mirrors.md) came later. These were worked out:

| way | why not yet |
|---|---|
| a second tree of the tables, which every writer keeps up | It leaves the root page single. Backups, salvage, compaction and standbys must all learn it |
| the catalogue's pages stay whole in the first tray | A checkpoint cannot tell those pages from others. Every file would have the flag, so 0.3.0 could open none. Each small checkpoint would write 24 KiB more, also on a full disk |
| a spare copy of the first 16 pages, named by the root | It needs no knowledge of trees, and seems the best. It has the same costs, and misses a catalogue that has outgrown those pages |
| look a name up in the tree of tables, if the tree of names is damaged | It covers one of three pages |
