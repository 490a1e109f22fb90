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

## The truncate

The design's rule for a late write is to announce its target, so that others go around it. That fails here. A late
`ftruncate` hits every page from its offset on, including those not yet allocated, and a growing database cannot go around
the end of its file: checkpoints would carry every new page until the log was full.

So the space is given back by punching, whose target is bounded and reserved. The truncate then only changes the length,
and takes an exclusive transaction, which is the one stated case where others wait for a paused process.
`--keep-length` skips it. We chose to shorten by default because `ls -l` is what people look at.

## Pages with a past

A bulk load writes past the page count without the log, trusting that those pages were never used. After a cut they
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
