# Splitting and merging

## The problem

Ascending inserts must fill their pages, and the file must stay within 1.5 times its live bytes as rows turn
over. The gateway's events are only *nearly* ascending: 29 processes read the clock and then race to commit.
Every row that is moved to fill a page is paid for in the log, inside the commit turn.

All figures are from the in-memory pager of the tree's tests, with 4,096-byte pages and one change a commit.
Bytes are those of the 8-byte words that differ, which is what the log records.

## Inserts

100,000 rows of 16 + 120 bytes, 28 or so to a leaf. "Late by n" adds to each key a random delay of up to n rows.
Each cell is the leaves' fill, and the bytes changed by a put. Each column adds a rule to the one before, so no rule is measured alone. Packing has since come to leave room for late keys ([turn.md](turn.md)).

| keys | split in half | + cut a series where it stands | + share with a sibling | + pack at the right edge |
|---|---|---|---|---|
| ascending | 51%, 305 | 98%, 166 | 98%, 166 | 98%, 166 |
| descending | 50%, 724 | 97%, 462 | 97%, 462 | 97%, 462 |
| seven series at once | 50%, 357 | 100%, 162 | 100%, 163 | 100%, 164 |
| late by 3 | 51%, 310 | 51%, 310 | 91%, 487 | 98%, 344 |
| late by 10 | 51%, 335 | 51%, 335 | 91%, 510 | 98%, 388 |
| late by 30 | 51%, 420 | 51%, 420 | 91%, 563 | 98%, 453 |
| late by 60 | 60%, 424 | 60%, 424 | 92%, 620 | 98%, 668 |
| late by 100 | 75%, 388 | 75%, 388 | 87%, 628 | 98%, 1,109 |
| random | 69%, 479 | 69%, 479 | 81%, 983 | 81%, 987 |

- **A series** is 16 inserts in a row that each land next to the last, counted in the node's header. It is the
  cheapest rule, and it works anywhere in the tree, but a disorder of three rows defeats it completely.
- **Sharing** evens out a full leaf and its emptier sibling, if that has 15% free. It doubles what a random insert
  logs. It is needed all the same: without it, random rows that turn over take 1.54 times their bytes.
- **Packing** applies to the last three leaves. It fills the oldest one that has room, and leaves the room in the
  newest, where late keys land. Up to a leaf's worth of disorder it is both fuller and cheaper than sharing, since
  each leaf is filled in one step. At three or four leaves' worth it costs more, because late keys push rows along.

The room that a sibling must have trades space against the log:

| room | random inserts | size after turnover, 220-byte values |
|---|---|---|
| 8% | 83%, 1,246 | 1.32 |
| **15%** | 81%, 987 | 1.35 |
| 25% | 78%, 807 | 1.39 |

Sharing and packing are optional, and are skipped if they could split the parent more than once. That keeps the bound
on a change at two pages a level. A branch keeps at least two children, however uneven its split. Otherwise a full
branch could shed one child at every insert, at every level, and the tree would grow a level each time.

## Erases

50,000 live rows of 16 + 220 bytes, replaced three times over in random order. Each cell is the file's size over the
live bytes, and the bytes changed by an erase and a put.

| a leaf is merged when | new keys ascend | new keys are random |
|---|---|---|
| under 25% full | 1.90, 608 | 1.48, 920 |
| under 50%, two into one only | 1.50, 728 | 1.41, 1,027 |
| **under 62%, also three into two, up to 92% full** | 1.36, 919 | 1.35, 1,196 |
| under 70%, also three into two, up to 97% full | 1.31, 953 | 1.32, 1,418 |

The hard case is the first column, where thinned leaves never get a new row. The usual rules miss the target there or
just touch it. A queue, which erases its oldest row, takes 1.03 under all four.

## Cells that stay

The tables above are from when every reshape laid its nodes out afresh, so a row that stayed in its leaf was logged again at
a new offset. Now a cell keeps its place, and newcomers fill the gaps. If they do not fit, the lowest cells move, one by one,
until they do. Bytes changed by a put, for 60,000 rows with the gateway's event keys:

| keys | laid out afresh | cells stay | + the last leaf is cut at 15/16 |
|---|---|---|---|
| late by 3 | 347 | 285 | 177 |
| late by 10 | 391 | 316 | 188 |
| late by 30 | 456 | 347 | 235 |
| late by 100 | 1,115 | 393 | 399 |
| random | 989 | 493 | 489 |
| an erase and a put, random 220-byte values | 1,190 | 566 | 566 |

Cutting the last leaf in half moved every row twice: out, and back when the leaf was packed. Once pushing one row along was
cheap, a cut near the end won. Each cell here is the fill, and the bytes with 52 more for each page edited:

| cut at | late by 3 | late by 10 | late by 30 |
|---|---|---|---|
| 1/2 | 98%, 345 | 98%, 376 | 98%, 407 |
| 13/16 | 98%, 278 | 98%, 296 | 94%, 297 |
| 7/8 | 88%, 245 | 89%, 254 | 97%, 285 |
| **15/16** | 95%, 234 | 97%, 246 | 98%, 304 |
| the end | 98%, 233 | 98%, 254 | 98%, 314 |

It costs pages when keys are later than a leaf's worth: at 60 rows late a put edits 1.66 pages, up from 1.27.

## Rows of a fifth of a page and more

With two to five rows to a leaf, the nearest siblings are often full while one further on is not. Such leaves share and merge
across up to four. File size over live bytes after turnover, with random keys:

| value bytes | 700 | 800 | 1,000 | 1,100 | 1,400 | 1,600 | 1,900 | 2,100 | 2,400 | 2,700 | 3,000 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| nearest siblings only | 1.38 | 1.49 | 1.57 | 1.43 | 1.63 | 1.43 | 1.30 | 1.96 | 1.71 | 1.53 | 1.37 |
| **up to four leaves** | 1.27 | 1.37 | 1.45 | 1.32 | 1.53 | 1.34 | 1.18 | 1.96 | 1.72 | 1.53 | 1.37 |

It edits about one page more for each erase and put. Values of about 1,330 to 1,430 bytes still miss: two to a page is 1.45
at best. So do those of 2,000 to 2,750, which get a page each. Mending either takes pages shared between values, or
8,192-byte pages; neither was tried.

## Proving keys by their leaf

Validation takes an unchanged leaf as proof of its keys, absent ones included. Three changes could leave a leaf's bytes
alone: a split that moves no row, being freed, and a large value rewritten into the same pages. Each now writes to the
leaf's header. The property test holds witnesses across every commit to check this, and in a run of 100 seeds it found a
fourth: one commit freed a leaf and created it again with the same bytes, and keys that it had covered now led to
another leaf. The tree cannot tell, since a created page starts as zeros. It relies on the pager giving every created
page a new stamp.
