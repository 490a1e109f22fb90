# Giving space back while others write

## The problem

The free list is an unordered chain, allocation takes any page, and nodes do not name their parents. Meanwhile any
process may be paused just before a write to the end of the file, the compactor included.

## Keeping writers out of the tail

Only the last was built.

| option | why not |
|---|---|
| punch the free runs where they lie | nothing moves, but the length stays, and scattered pages become as many extents |
| hold the tail's free runs in hidden trees | every writer lists the hidden trees ten times a second, and a million runs are 8 MB |
| sift the chain in place | the compactor's place in a chain that others pop must be proved again in each commit |
| **a ceiling in the allocator** | chosen: every writer parks what it frees above the ceiling, so nobody refills the tail |

A dead compactor needs no cleaning up: the first allocation that finds no other page lifts the ceiling. The tail is
claimed only if the parked chain holds exactly the pages from the ceiling to the end, which a snapshot counts and one
page's stamp proves. So two compactors at once can waste work, and nothing more.

## Blocks, in format 2

Page numbers no longer decide where anything lies, so the design was to give each free page a *discarded* entry and delete the mover.
That was never built. By arithmetic it enlarges the file: a group that lacks one page is given a whole image's room. So the mover and the
ceiling stay, the tail is made up to whole groups and dropped from the map, and then pieces pack the blocks (`checkpoint/packer.h`).

Moving what lies past the goal into the holes below leaves every hole that is shorter than an image. So once those add up to 1/32 of the
file, everything after them slides down. Each figure is one unpaced run, in MiB, with the file's length after and the bytes written to all files:

| | before | filling holes alone | sliding too (chosen) |
|---|--:|--:|--:|
| 600,000 rows of 200 bytes, 200,000 random overwrites; 127 when restored afresh | 148 and 147 | 134, writing 133 | 131, writing 207 |
| 300,000 rows, 640,000 skewed overwrites beside snapshots; 61 of pages | 102 | 79, writing 81 | 66, writing 138 |

After the first row we meant to remove the sliding. The second kept it. The rival was the same code with that one condition false. With half of
the first database's rows then erased, 132 became 68, and compacting again wrote 10. On an ext4 volume of 300 MB that had given `no_space`, with
half the rows erased, 213 became 111.

**Sliding can leave the file longer.** A piece cannot use the blocks that it frees, so what it slides may go up past the end, and come down in the next round.
A test that failed in 9 of 116 slow runs showed that the fourth and last round was sometimes one that went up: an end of 492 blocks, where 400 is usual. One more round
if the last had made things worse still gave 531 once in 400 runs, since that round slid too. Now up to three rounds follow that only fill holes. In 1,000 runs the worst end was 417.

**The room.** Its shared words only grew. The first way to lower them needed an exclusive transaction and a root with every commit, so writers
would have waited for a whole checkpoint, with `--keep-length` too. Now the words are lowered, committers are fenced, and the page count is read
again. A compaction that was killed between dropping groups and lowering the words left the session
counting on room that it lacked, [until 0.7](bugs/killed-compaction-leaves-room-overcounted.md). The scenarios `full-after-drop` and `full-after-punch` never showed that.

**A wrong guess.** We passed a zone twice if a sweep had come by, lest a merged old bundle share a block with a new one. A merge always takes in
each page's newest version, so it copies nothing old. The second pass went, and a test sweeps between the pieces.

## The truncate

The design's rule for a late write is to announce its target, so that others go around it. That fails here. A late
`ftruncate` hits every page from its offset on, including those not yet allocated, and a growing database cannot go around
the end of its file: checkpoints would carry every new page until the log was full.

So the space is given back by punching, whose target is bounded and reserved. The truncate then only changes the length,
and is made only by a handle that is alone ([bugs/paused-compact-stops-all-commits.md](bugs/paused-compact-stops-all-commits.md)).
`--keep-length` skips it. We chose to shorten by default because `ls -l` is what people look at.

In format 2 both are announced like any write. A piece that met the truncate's announcement would have found no block to take, turned tight
and ended snapshots on a disk with room. So nobody takes the fence while that stands.

## Pages with a past, in format 1

A bulk load wrote past the page count without the log, trusting that those pages were never used. After a cut they
were. Each guard below was switched off in the simulator (`scripts/mutants --focus compaction`):

| guard | first failing seed | caught as |
|---|---|---|
| wait for older snapshots | 14 | a snapshot expired for no reason |
| private caches distrust what they knew before the cut | 70 | an old page served inside a new tree |
| truncate only while exclusive | 879 | a missing page |
| wait for a paused checkpointer | 959 | an older image written over a newer one |
| change a moved leaf, so that its readers validate again | 1,371 | a commit on stale reads |
| force two segment changes, so that recovery cannot replay the old entries | survived 3,000 | |

The last guard was needed when it was designed. Resets have since become log records that precede the next commit, which
gives the same for nothing, so we removed it.

One wrong guess: validation took a large value at another page for a changed one, so compaction would have caused
conflicts with no overlap of keys. It now compares the bytes, which for a real change nearly always differ in the first page.
