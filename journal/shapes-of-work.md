# Fourteen shapes of work, against LMDB

## The problem

One process did 14 ordinary jobs on Wharf and on LMDB, on tmpfs so that only the processor counted. In 0.5.0, [13 took over twice LMDB's time](written-once.md#shapes-that-are-still-slow).

## Figures

These are Wharf's times over LMDB's, on an idle guest. The two versions ran in turn three times, and each figure is the best of up to three tries. The host was busy during the third pair.
"Now" has the release's other changes too. The last two columns are single runs on a busy machine.

| | 0.5.0 | now | a tenth of the rows | ten times the rows |
|---|---|---|--:|--:|
| overwriting 40 KB | 13.4; 15.1; 15.6 | 13.4; 13.4; 12.6 | | |
| overwriting 400 KB | 12.3; 14.5; 14.8 | 12.3; 13.2; 14.4 | | |
| overwriting 4 MB | 4.5; 5.0; 4.1 | 4.7; 4.6; 4.3 | | |
| overwriting 40 MB | 1.3; 1.3; 1.3 | 0.7; 0.8; 0.8 | | |
| rewriting while scanning | 11.9; 11.6; 16.0 | 2.5; 2.6; 2.9 | 3.3 | 2.6 |
| erasing while scanning | 6.1; 6.2; 5.0 | 1.3; 1.3; 2.2 | 1.5 | 0.8 |
| one-row range erases | 4.1; 4.2; 6.2 | 1.3; 1.3; 1.6 | 1.8 | 1.1 |
| sorted appends, 500 to a commit | 2.8; 2.9; 2.7 | 1.6; 1.5; 2.1 | 4.2 | 1.4 |
| 5,000 to a commit | 4.1; 4.1; 4.6 | 1.8; 1.8; 1.4 | 4.6 | 1.6 |
| 50,000 to a commit | 3.4; 3.3; 2.6 | 1.0; 1.1; 0.9 | 3.1 | 1.1 |
| `last()` then put | 4.4; 4.6; 5.2 | 1.2; 1.3; 1.2 | 4.0 | 1.6 |
| random inserts of 1,400 bytes | 4.3; 4.4; 4.5 | 4.0; 3.9; 4.0 | 5.4 | 4.1, at five times |
| the drop-in's scan | 14.2; 13.6; 12.2 | 8.5; 9.6; 9.0 | 13.7 | 10.8 |
| the drop-in's `mdb_stat`, in ms | 45; 45; 72 | 0.0; 0.0; 0.1 | 0.0 | 0.4 |

At a tenth, the appends take 25 to 40 ms on a new database. We suppose that most of that is the growth of its files, but did not profile it.

Large values, from the same runs of the guest, on its disk. They are MB/s from `wharf-bench load --gb 0.4`, with LMDB's beside them in brackets.

| | 0.5.0 | now |
|---|---|---|
| loading random values of 100 KB | 325 (579); 331 (591); 193 (400) | 403 (555); 383 (411); 289 (431) |
| scanning them | 1,920 (6,795); 1,806 (4,442); 1,521 (4,341) | 2,980 (8,944); 1,854 (5,317); 1,807 (5,437) |
| getting them | 2,012 (7,284); 2,508 (7,319); 1,591 (4,369) | 2,043 (8,660); 1,796 (5,017); 1,951 (5,345) |
| scanning values of 1 MB | 2,218 (8,407); 2,070 (8,465); 1,435 (7,984) | 2,923 (10,791); 1,906 (6,044); 1,977 (6,340) |
| getting them | 2,574 (5,341); 2,596 (8,420); 2,247 (5,269) | 2,914 (11,062); 1,881 (8,512); 2,481 (6,307) |

So a first read of large values shows no gain beyond the noise, and still takes 2.7 to 4.5 times LMDB's time.

The gateway took 33,620 and 33,614 instructions for each commit before, and 33,286 and 33,262 after. Callgrind counted `update` without the wait for the flush, with two workers at 400 commits a second.
That build had only b1543e681 and the two engine commits that end with 41bf0962b, and so lacks the last three rows of the next table.

## The changes

Times here are from the busy machine. The first two rows are groups, whose parts were not timed apart.

| change | its gain |
|---|---|
| The drain grafts whole leaves, and has no pass to warm the cache. The write set is a map of short arrays. A cursor steps on after a write, and reuses its note. A path tries the next row first. The builder fills pages in place. Neighbouring erases rebalance once | Range erases 5.0 to 1.8, appends 4.7, 5.9 and 4.0 to 2.3, 2.3 and 1.3, and `last()` 5.4 to 1.7. Rewriting fell only from 12.8 to 9.9, and erasing not at all |
| Short keys are compared and copied inline, node headers are edited in place, and a step past the newest write makes no search | Rewriting 9.9 to 7.3, and erasing 8.6 to 3.8 |
| A stretch that a cursor has rewritten is erased as one range, and a range's inner leaves are freed unread | Rewriting 7.3 to between 1.9 and 2.8, and erasing 3.8 to 1.5 |
| The drop-in keeps row counts while no other program commits | `mdb_stat` 37 ms to 0.1 |
| The drop-in lists a walk's copies only once the walk turns back | Its scan 28 to 10 |
| A large value's plain pages are read 32 at a time | Processor time for 300 MB: the first pass from 97 and 116 ms to 74 and 88, and a later pass from 51 and 64 to 34 and 40 |
| A handle keeps its large buffers for a second or two | Page faults fell from 19% of a profile of loading and reading to 4% |
| A leaf does not try to share with siblings that have room for no row | Random inserts take 11% fewer instructions in the tree |
| A large transaction that is alone widens its staging buffer to 2 MiB | 526 commits of 2,850 scattered rows make 681 syncs, and made 3,150 |
| Placers count their logged ends towards making the due sweep themselves | 300 MB of random 100 KB values write 86 MB to the log, and wrote 223 |

## Where the rest goes

| shape | budget | could it come within twice? |
|---|---|---|
| overwriting 40 KB and 400 KB | A plain C program that only writes each value twice into a ring of 40 MB takes 29 and 70 ms, where LMDB's whole runs take 16 and 22. Of Wharf's samples at 40 KB, 39% allocate and zero the log as it grows, 19% write it, and 12% make the records | Not with two copies of the log. Their bare writes are 1.8 and 3.2 times LMDB's time |
| one put of 100 KB to a commit | The same path. With new keys it takes about 5 times LMDB's processor time on tmpfs, and 1.5 times on ext4, much as before | The same |
| overwriting 4 MB | Of the committer's time, 43% places the piece, 18% makes the checkpoint that reuse needs, and 19% copies and checksums the value | Placing alone is twice LMDB's time, so not without reusing blocks that are still in the processor's cache |
| rewriting while scanning | Half is the loop itself, which verifies each leaf, buffers each row and notes the read. Building the new leaves is a third | Perhaps. No function has over 5% |
| random inserts | 35% reads up to six siblings before a split, mostly out of the log, and 19% moves rows. A third is the commit itself | Not at this fill. Reading one sibling on each side gave 4.6 in place of 5.4, in one run, and would cost space |
| the drop-in's scan | LMDB returns pointers into its map. The drop-in must copy each row into memory that lasts and can be evicted, and the kernel's part of that is a third of the time | No. That third is three times LMDB's time |
| reading large values | For 300 MB, LMDB's one pass takes 13 ms. A copy from memory and the checksum take about 12 ms each, before the caller's own pass | Not within 1.5 times while pages are verified in a private copy |

## What went wrong

- **We expected grafting to cure rewriting.** It gave a quarter, since each old leaf was still read three times, and compared row by row. The cursor already knew that every row was replaced.
- **Remembering only a sample of the drop-in's copies** was as quick as listing them late, but three tests showed that a second read no longer returned the same copy. It was not committed.
- **A chunk now holds the pages that it reads,** in place of the warming pass. A backup's private chunk outlived its pages, and wrote to freed memory (20170c74d).
- **Reading large values only by system calls** made the first pass quickest, at 57 ms, but later passes slower than before. A stretch is now mapped when it is read again.
- **One planted bug was not caught** in four minutes: a graft that leaves the leaf before it unchanged. `Graft.MergesAnyTwoTrees…` catches it.
- **A graft was thought to need no change to the leaves that it moves.** That is so for a transaction, which asks whether the leaves that it read have changed. A watcher that a checkpoint has overtaken asks instead whether the leaves that cover its keys now are old, and so missed an erase that came just before a graft. A graft now changes two more leaves (`tree/graft.h`). What that costs was not timed.

Scattered large transactions are not among the 14, and gained little. With 5,000 random rows of 400 bytes to a commit, they take 3.1 times LMDB's processor time, and took 3.8.
