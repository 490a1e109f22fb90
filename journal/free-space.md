# Free space and large values

## The problem

One commit may edit 512 pages, and a process may die between any two. Yet a 1 GiB value must be overwritten in one
commit, a dead bulk load's gigabytes must be freed, and no page may ever be without an owner. Allocation happens inside
the commit turn, so it should change few words, on a page that readers do not need.

One problem that other engines have is absent. The pager keeps old versions for old snapshots, so a freed page can be
used again at once, and the free list needs no notion of time.

## Options

Only the last was built.

| option | why not |
|---|---|
| a bitmap | freeing a scattered value edits a bitmap page for each 128 MB that it touches, without bound |
| a B+tree of free runs | it joins all neighbours and finds the lowest page, but it allocates from itself while it changes, and freeing costs a step for each run |
| a chain of single pages | freeing edits every page |
| **a chain of pages that list runs** | it joins only the runs at hand |

A scattered value lists its runs in pages of the same layout as the free list's. So any value can be freed by linking
its chain in, with two edits. A value of 1 GiB, built by 1,024 appends, lay in consecutive pages and needed no list at all;
erasing it edited 2 pages and changed 24 bytes.

## A wrong guess: always link

Linking is constant work, so at first every scattered value was freed that way. But runs in the chain are out of sight:
they join no neighbours, and the allocator cuts up what is at hand before it looks further. Scattered values thus bred more.
After three turnovers in the in-memory pager, in runs for each large value:

| | 10,000 values up to 128 KB, most of them small | 300 values up to 1 MB |
|---|---|---|
| always link | 1.92 | 3.31 |
| never link (unbounded work) | 1.10 | 1.24 |
| **link only a list of over 63 runs** | 1.11 | 1.27 |
| the same, without joining neighbours | 1.21 | 1.81 |
| the same, taking the last run and not the best fit | 2.92 | 3.22 |

The file's size hardly moved (1.10 to 1.17, and 1.08, times the live bytes), since the allocator fills every hole before it
grows the file. What these choices buy is consecutive reads. Best fit matters more than joining: it keeps single nodes from
nibbling at long runs.

## The part page

A body is 4,072 bytes, so the common value of 4,096 would take two pages. The part page at a value's end therefore stays in the
leaf when it fits. File size over live bytes, after turnover:

| value | whole pages only | part page in the leaf |
|---|---|---|
| 4,096 bytes | 2.00 | 1.01 |
| 5,000 bytes | 1.64 | 1.07 |

## Dropping a table

A root records whether its tree ever held a large value. If not, the tree is freed from its branches alone, and its leaves
are neither read nor edited. With over 300 children a branch, that is a three-hundredth of the pages.

## Bulk loads and freed pages

A bulk load writes around the log, so at first it took only pages that had never been used. Dropping a table and loading
it again then grew the file by the table's size every time. The torture test showed it.

| option | verdict |
|---|---|
| write free pages directly, once their past is gone | needs what compaction needs: a checkpoint, no paused checkpointer, no older snapshot. A load would wait for a paused process, or grow the file after all |
| load through an ordinary hidden tree if much is free | the choice must be made before the load's size is known, so a little free space would slow a huge load |
| **free pages through the log, then fresh ones directly** | the pager sees only ordinary commits, and each page is written the fastest way that is safe for it |

A free list can hold millions of single pages, which one catalogue row cannot list. So each loan of up to 24 runs is a row
of its own, publishing only marks them spent, and they are erased or given back in chunks. A large value that is loaded into
scattered pages gets run pages, as any other does.

The simulator catches lent pages that skip the log (`lent_pages_skip_the_log`) within four seeds.
