# Building format 2

[format-2.md](format-2.md) was a design with small models behind it. This is where building it showed the design to be wrong, or more than was needed.

## What the simulator found

**Crashes used up the log.** Format 2 resets the log by a record, and each session needs a new generation for its records. So a process that recovered a full
log, and died before its first reset, left it one segment fuller. In 22 of the first 1,394 seeds the log passed its cap. On a full disk it would never
have been reset again. No model had the log's room in it.

| option | why not |
|---|---|
| open the generation only when the root is ready | It narrows the window, and bounds nothing |
| reuse a last generation that has no commit | Snapshots have seen its positions, and it may hold roots |
| **a first opener that finds the reserve drawn on checkpoints alone, with its roots in the header** | Chosen. Others wait for it, as for any recovery, but only after a crash with the reserve in use or with the disk full |

That remedy had a bug of its own, in 2 of 32,510 later seeds. The header's sync failed for lack of space, and the opener went on to a tight piece, over the blocks of the
root that the header by then named. Now any failure there ends the opening.

**Counting free blocks did not keep a full disk from wedging.** As designed, commits allocated room for every page, bundles could borrow it, and a tight piece won
it back by rewriting the groups that freed most. We built that, and made a checkpoint's `no_space` a violation. It failed in 8 of 2,104 seeds of `--focus full-disk`.
We did not take those seeds apart, but the design had a known hole: it counted blocks, and an image needs them adjacent. Its model left that out, and its remedy of
sliding parts down had no argument that it ends. Now bundles may not borrow, and the room is one stretch past the root's end. That also removed the search for a group
to rewrite. Of the same focus, 9,617 seeds then passed, once the check excused a database that had never had a commit. So `tools/models/room.py` models a scheme that was dropped.

**Two checkpointers displaced each other for ever** on a slow disk, each just before its reset. Waiters share the time at which a holder was first seen silent, and
processes may disagree on the time, so doubling the patience changed nothing. Format 1 survives that because a successor keeps what was synced. Here one that has been
displaced goes by its own clock.

## What the tests found

**The controller's delay had to grow without bound.** At 10 ms times the excess squared, 48 writers still log 2 MB/s. In the unit test's model, a disk that sweeps 3 MB/s
then took the backlog to 583 MiB of a 480 MiB cap, since each sweep inherited more than the last. With `e² / (1 - e)` it stays below from 0.5 MB/s up.

**A root with a right checksum was believed.** The fuzzer made one whose target lay past the log's end, which tripped an assertion. Roots are now checked for sense.

## What was not needed

| designed | built | why |
|---|---|---|
| Openings name a root, and the horizon rises when its reset is ordered | The horizon rises once the reset is durable | An orphaned header could otherwise name a root that the log had lost. Now the record always lies after the horizon that recovery starts from, and openings are format 1's |
| Readers find the root through a link to its record | The reference itself is in shared memory | They need not read the log for it |
| A version's seal is seeded with its offset | With its rank among the page's versions | The table of offsets has no seal, and a wrong offset that met the second version would have hidden the first |
| Ranges of two bytes | The log's runs of four | One codec. Step 10 can change both |
| A line is a list of five parts, with kinds | An image, and a place for each level | Only placed images need more |
| One interface, `PageStore` | A test of the format at each seam | The switch deletes the other branch, and has no interface to take down |

## Planted bugs

Each guard of the protocol has a patch that says `Format: 2`. Two kinds have none:

- **Seals.** With the check of a line, a page, a version or a root taken out, the simulator found nothing in 1,500 seeds each. It never mixes files, and a reader that
  meets a reused block has nearly always been passed by the horizon too. `tests/store` checks the seals.
- **The reserve's room for paused writes.** With no reserve a bug is caught, but one of a single piece survived 1,000 aimed seeds. The estimates around it are generous.

## First timings

`wharf-bench gateway --gb 2`, with no faults, on a 32-core guest with ext4, in a fast hour. **These are single runs of 22 to 33 s, and none is sustained.** They compare whole formats, and no part alone. They followed one
another on one file for each format, which ended with 3.5 million commits in format 1 and 4.2 million in format 2. That is a fifth of what counts as aged, so format 2 has
not yet paid for its large merges, and its 2 GB has few maps to write. Requests and bytes are the workers' writes of blocks to the main file, counted at `pwrite`.

| | format | commits/s | p99, ms | p99.9 | requests a commit | bytes a commit |
|---|---|--:|--:|--:|--:|--:|
| local, 48 processes at 25,000/s | 1 | 25,000 | 1.39 | 2.65 | 0.46 | 2,670 |
| | 2 | 25,000 | 1.07 | 1.87 | 0.003 | 210 |
| local, 48 saturated | 1 | 74,600 | 1.00 | 1.47 | 0.25 | 1,510 |
| | 2 | 94,700 | 0.88 | 1.13 | 0.004 | 230 |
| cloud disk, 200 at 25,000/s | 1 | 25,000 | 38 | 88 | 0.09 | 610 |
| | 2 | 25,000 | 6.9 | 21 | 0.004 | 230 |
| cloud disk, 48 saturated | 1 | 18,600 | 15 | 22 | 0.13 | 760 |
| | 2 | 20,900 | 2.7 | 2.9 | 0.004 | 270 |

The cloud rows flatter format 1: it reset the log in neither run, and they ended before its backlog reached the cap. Format 2 reset it twice in the first, and had not
finished a sweep in the second. Reopening after all were killed took 0.11 to 0.22 s in both.

**The worst gap was in reads,** as feared. One reader on those files, for 4 s, in thousands of gets a second:

| | format 1 | format 2, at first | format 1, later | format 2, looking ahead |
|---|--:|--:|--:|--:|
| uniform | 543 | 449 | 717 | 561 |
| Zipf | 903 | 595 | 979 | 770 |
| a scan, in millions of rows a second | 7.8 | 6.9 | 7.8 | 7.0 |

A third of the time was in `memmove`, which we took for waits for memory: a bundle's offsets and then its versions, one bundle after another. A fast reader now asks
for them all before it copies the page. In two interleaved pairs of runs on a busy machine that gave 16 and 31% more uniform gets, and 23 and 37% more by Zipf's law. The
table's uniform figures are too noisy to show it. **Gets are still 21% slower than in format 1, and scans 11%, against a goal of 10%.** Rewrites while idle are the next thing to try.

Loading the 2 GB took 6.6 s through the log. Format 1 loads it and runs for a second in 3.3 s. Loans are for that.

## For the switch

We made format 2 the default in a scratch copy, and ran the API's, the processes' and the operations' tests, without those of compaction, salvage and erasure. One failure
was a bug, now fixed: a session of format 2 was not recognised across an overlay. Twenty other tests fail. By their names or messages they need compaction, or expect what
only format 1 does: carried pages, `db-retained`, a page's offset, a file's size, or a mixed copy being refused as it opens and with that code. `wharf-torture` passed for
30 s with each geometry, with compaction skipped.

**Two of those tests fill the disk.** `api.Limit` makes a sparse file of the largest size, and format 2 allocates room for every group below the highest page. The same would undo a
compaction, so the rule in `sweep/room.h` has to leave out groups that have no pages.
