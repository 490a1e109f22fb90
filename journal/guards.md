# The guards of a commit and of a flush

**The problem.** A lone writer made 5,000 commits a second against SQLite's 5,570, and its commit made 25 system calls, of which four write or sync. Whatever a flush does serially also costs the main job [seven times over at p99](flush-budget.md#the-budget).

**What was chosen.** One status of the log serves all of a flush's checks. A busy flusher stores the note to a mapping. A lone writer that never pauses leaves the look at the names to its flush.
A flush now makes 18 calls, and `HostProgram` has a test that lists them. A commit that shares a flush still makes none for checks.

| calls, without those that start and poll the write | 0.5.0 | now |
|---|--:|--:|
| before ordering, for a busy lone writer | 2 | 0 |
| the two writes, each with its size limit and its descriptor's identity | 6 | 6 |
| while a quick disk writes | 12 | 10, or 8 if only their owner may use the files |
| the sync and its descriptor | 2 | 2 |
| the note | 3 | 0 |
| **serial ones, on a quick disk** | **13** | **8** |

## Each change alone

A lone writer on an idle 32-core guest with ext4, on a log that had its size. Variants took turns every 100 ms in one run of 14 s (bdfeaeb0 has the code). Means are in µs. The disk's stages vary by 3 µs between columns, so the last row is the one to compare.

| | none | the note by a mapping | no look before ordering | a cheaper check of descriptors | all three |
|---|--:|--:|--:|--:|--:|
| until it is ordered | 12.3 | 13.2 | 9.1 | 12.8 | 9.2 |
| writing both copies | 10.0 | 11.8 | 9.9 | 9.2 | 11.4 |
| sending them, which leaves the guest | 28.6 | 28.9 | 28.1 | 28.8 | 27.5 |
| the look at the files, and waiting for the write | 50.0 | 51.4 | 49.1 | 51.9 | 49.7 |
| the sync | 74.6 | 75.3 | 73.5 | 76.1 | 73.2 |
| the note | 6.2 | 1.2 | 6.2 | 5.7 | 0.6 |
| the whole commit | 185.3 | 185.5 | 179.5 | 188.2 | 175.1 |
| **ordering, writing and the note** | **28.5** | **26.2** | **25.2** | **27.7** | **21.2** |

**My wrong guess** was that these guards cost 3 µs together, as they do in a loop. A core that has halted in a sync runs each path cold, and they cost 11. Part of the note's gain comes back in the next write, whose path it used to warm.

The cheaper check went by the file position, which is one `lseek` in place of a `statx`. It gained under 1 µs, and was left out.
Leaving out the whole look at the files gained nothing beyond the noise on this disk, since it is hidden behind the write. So its four fewer calls matter only on a slow disk, where I did not time them.

**The note.** A store can raise `SIGBUS`, at a cut file or on a full disk that copies on write. So while the disk writes, the flusher checks that the handler is still Wharf's, and unblocks the signal. A store that fails is repeated as a write call, which reports the error.
The simulator has only the call, which has the same effect. The store has tests of its own.

**The names.** A commit to deleted files is never confirmed, with or without the early look. That look only turns `outcome_unknown` into a plain refusal. It is skipped after 64 commits in a row that each came within 0.1 ms of a flush's end.
My first rule counted commits in each 100 ms, and an old test rightly caught it giving the vaguer error after a pause.

## The rights

The periodic look is not redundant, since after a quiet spell it narrows the log before any row is written. But it is now the flush's own comparison, of four calls, and no longer copies the rights each time.
Merging the two showed a bug. Rights were recorded as seen before they were mended, so the same stray access list was missed the second time, until the periodic look.

## What failed

**Looking before the sync on a slow disk too,** and again only after 3 ms (98da076e). That would have saved a cloud volume about 30 µs a flush. I argued that harm during a commit's call is no worse than harm just after it.
But a fault test cuts the log during a sync of 1 ms, and requires that the commit is not confirmed. It failed, so the rule is 0.5 ms again, and the test is unchanged.

## A lone writer beside SQLite

Zeroing a growing log was the larger cost. In separate runs, a commit took 214 to 245 µs with a p99 of 0.74 to 0.87 ms while the log grew, and 193 µs once it had its size. The narrower first window of [tail.md](tail.md) shortens that spell.

Commits a second, in turn on one idle guest. Wharf's runs lasted 7 s from a new log, and each followed one of SQLite's, of 1.5 s with full syncs. The newer build has all of this release's changes up to b0337762.

| | Wharf | SQLite just before | Wharf's p99, ms |
|---|---|---|---|
| 0.5.0 | 4,550; 4,829; 5,231 | 5,658; 6,382; 5,167 | 0.72; 0.66; 0.66 |
| now | 5,081; 5,830; 5,757 | 4,583; 5,238; 6,169 | 0.50; 0.34; 0.38 |

So it is now level with SQLite, and not clearly above it. On another guest, the run of the first table made 5,392 between SQLite's 4,345 and 4,515.
The ideal of about 9,000 is one copy with no work at all. Of a commit's 175 µs, 150 are the disk's, so the aim of 1.3 ideal flushes is missed, and no guard that is left could close the gap.
