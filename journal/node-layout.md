# Node layout

## The problem

A point read has to match LMDB's, yet LMDB reads its pages in place, while we copy and checksum each one that
is not in the private cache. So branches must be few enough to stay cached, and a search must touch few cache
lines. The log records changed words, so an edit must move few. And a 4,096-byte page must hold two
2,000-byte keys, which leaves 72 bytes for all headers, slots and references.

## What was chosen

A slotted page with one common prefix, 8-byte slots that hold the next four key bytes, and separators cut to
the shortest that works. For a million container rows (16-byte keys, 220-byte values), loaded in order:

| | leaves | rows a leaf | branches | depth |
|---|---|---|---|---|
| LMDB | 62,500 | 16 | 405 | 4 |
| Wharf | 58,824 | 17 | 184 | 3 |

Three choices were settled by arithmetic, not by building both sides:

- **The prefix comes from the node's keys, not from fence keys.** Fences would make the prefix stable, but two
  of 2,000 bytes fill the page. The price is that a key without the prefix forces a rebuild. Such a key
  sorts at one end, so a two-way split can always cut it off.
- **The head is not repeated in the cell.** That saves 4 bytes of about 17 for each child. It also breaks a
  property that splitting relies on: a longer prefix can now make a node *larger*, so a part of a range that
  fits might not fit. Stopping the prefix four bytes short of the longest key restores it.
- **No eighteenth container in a leaf.** It would allow 4 bytes of key and overhead for each row, which needs a
  second layout for rows of one size, to save 5.5%.

## Changed bytes

Cells stay where they are put, and an overwrite of the same size is done in place: raising a container's
counter changes one word. The header also remembers one hole, so that a row can take an erased one's place
without a compaction. Replacing random rows, in changed bytes for each erase and put together:

| value size | without the hole | with it |
|---|---|---|
| 100 | 954 | 730 |
| 220 | 1,501 | 1,196 |

## The search

The first version had a binary search over the heads, written to compile without branches, and was expected to
beat LMDB easily. It only tied: 205 ns against 200 for hot keys, 1,462 against 1,389 for uniform ones. The
disassembly showed that GCC had put a branch in the loop after all. Forcing it out was no cure. Reading 1,000
keys over and over, in two runs:

| search | ns a get |
|---|---|
| binary, with the branch | 265, 279 |
| binary, with a mask | 286, 216 |
| four-way | 268, 197 |
| eight-way | 228, 244 |
| eight-way, and the node's view filled in place | 181, 143 |

The searches differ by about as much as two runs of one do. The clear gain came from somewhere else: each level
of the descent filled a view of the node field by field and at once copied it with 16-byte loads, which have to
wait for those stores. The eight-way search was kept because its probes do not wait for each other's misses.

With both, in three runs, each beside LMDB on the same million rows:

| ns | Wharf | LMDB |
|---|---|---|
| get, 100 hot keys | 139, 140, 178 | 212, 239, 291 |
| get, uniform | 1,054, 941, 1,257 | 1,538, 1,567, 1,820 |
| scan, a row, from cold memory | 51, 57, 69 | 38, 41, 56 |
| bulk build, a row | 105, 143, 150 | |
| insert an event, ascending | 318, 294, 341 | |
| insert an event, up to 30 rows late | 456, 496, 599 | |

The scan is behind when its pages come from main memory. Over pages in the processor's cache, as they are just
after the pager has copied them, it takes 8 to 10 ns a row. The builder's figures are 1.6 to 2.2 GB/s.

These are figures for the tree alone: one thread, GCC 12 at -O2, pages in a flat array with no copy, checksum or
log, on a shared AMD EPYC guest that other builds were using.
