# From the start of a transaction to its place in the order

Two things are decided here. At 25,000 commits/s a process queues behind its own commits, so each microsecond before ordering
costs about four at p99. In a crowd the turn is the limit: it took 12 µs, where swapping the head and editing one hot page take about 1.2.

All figures are from the gateway on 24 cores of a shared AMD EPYC guest, with every answer checked, at S=8 on tmpfs or S=2 on ext4.
The guest's speed drifts by a factor of two, so variants took turns every 200 ms within one run. Each figure is from one such run of 6 to 18 s, so
none is sustained, and differences under 1 µs or 5% are noise.

## Before ordering, at 25,000/s

By `perf`, a transaction took 60 µs on a core that had just woken, against 9 for a lone writer's whole commit. The profile is flat, and nearly all of it is waiting for memory:

| | µs |
|---|--:|
| reading log entries, to load pages or catch up on them | 12, of which 3 are faults on the log's mapping |
| reading stored pages: a line, an image and bundles, each by `pread` | 11 |
| the private cache's own tables and frames | 7 |
| looking up the files' names | 5.7 |
| checksums, mostly fetching the page | 2.9 |
| encoding the record | 2.6 |

| change, alone | µs to being ordered, from 60.5 or 63.3 | |
|---|--:|---|
| look up the names after ordering, if a flush is ahead | -4.4 | kept. Leaving out every check gave -5.6 |
| no `fcntl` before a page's quick `pread` | -3.2; -2.0 | kept |
| ask for an entry's first 320 bytes with its header | -2.1; -2.4 | kept |
| fetch a cached page while its entries are read | -1.3 | kept |
| one commit in 100 ms tends the files, not one of each process | -0.6, by arithmetic | kept. It took 30 µs on 2% of commits, so it lay right at p99 |
| huge pages for every private cache | -2.6; -1.9, between processes | left out: 2 MB for each lane at once, and a stall to clear it |
| also ask for the entry before; or for the whole entry at the chain's base | -0.2; -0.7 | no gain |
| ask at the start for all that the last commit touched | +0.6 | no gain |
| ask early for the frame that will be evicted; for the blank frame; a smaller table in the draft | +1.4; 0; +0.4 | no gain. The misses only moved |
| chains of 12 entries, not 32 | +3.1 | lost, and records grew from 460 to 1,370 bytes |
| keeping tables, deltas or index faults out of the turn (below) | 0 to -0.5 | nothing at this rate |

The first four, with the useless prefetches, gave 55.3 against 63.3, and 152 µs of CPU against about 160.

**Our wrong guess** was that a cold core could be warmed by asking for many lines at once. Only the two requests that are sure to be used, and that skip a whole wait, paid.

**The names.** Rights, a deleted main file and closed descriptors must be known before a row is written, and one `statx` of the open file shows them. The name
and the log's links guard only the acknowledgement. So a commit that will queue for a flush anyway, from a handle that checked within 100 ms, looks at those two afterwards.
If the log has just been deleted, that one commit is `outcome_unknown` instead of `incompatible`. Deferred commits, and any in a quiet database, check first as before.

**The controller still runs twice.** Asking it before a commit only if it had wanted a delay after the last one starts the throttle a commit late, which its tests rightly
refused. `perf` gives both runs together 0.1 to 0.2 µs.

## The turn

At saturation the queue feeds itself. A waiter's rehearsal goes stale, so it reads log entries inside the turn. Its clock key comes late and lands in a full leaf. Its reads go stale, and it conflicts.

Commits in equal time, with 48 processes on tmpfs. The first column is from 75,000, and the others are by the mean time of a call:

| change | alone | on top of others | 200 processes, ext4, on top |
|---|--:|--:|--:|
| rehearse again while waiting | +36% | | |
| keep the edits of tables whose pages are unchanged | +19% | +39% on the first | |
| keep their deltas too | | +10% | |
| an entry's bytes with its header | | +6% | +29% for these four, from 72,000/s |
| take the turn over after 50 µs, not 200 | +16% | +11% | +5% |
| no lobby | +12% | +3 to 9% | -2% |
| take the index's write faults before the turn | 0 | +3% | +7% |
| leave room in a leaf that a late key overflowed | | +6% | +2% |
| fetch the head and buckets for writing, on taking the turn | +2% | -2% | left out |
| split near the right edge, and pack nothing | +24% | +24% | left out: 11 to 36% more new pages |

Together they took 48 processes on tmpfs from about 100,000/s to 240,000, and a call of 200 with 0.12 ms syncs from 2.7 ms to 1.24, with 120 µs of CPU against 283.
On ext4 with 48, or with 8 cores, the turn was never the limit, and nothing changed. With 1 ms syncs a commit is ordered 62 to 68 µs after it starts, wait for the turn included, as it was
before. So the time that it takes there to bring 47 writers back is spent in waking them.

**The table is the unit that is kept,** because a whole commit that shares no page with the one before is rare: 40 of 47 writers append to one of two leaves. A table's edits are a function
of the pages that they touched, so the index alone says whether they hold. Tables that meet in the space page are always built again.

**Only a quick commit** rehearses again, or gets the shorter patience: at most 64 rows, 64 leaves read, 32 KiB and 256 page accesses. Others behave as before.

**The lobby is gone** (last in a4698ea). With the other changes in:

| µs a call, and CPU | with the lobby | without |
|---|--:|--:|
| 200 saturated, 0.12 ms syncs | 1,317; 133 | 1,237; 120 |
| 200 saturated on 8 cores, with the longer patience | 1,989; 79 | 1,997; 79 |
| 200 saturated on 2 cores, ext4 | 16,800; 151 | 16,400; 146 |
| 48 saturated on 8 cores, with a busy loop on each | 3,050; 117 | 2,970; 113 |
| 200 likewise | 8,240; 158 | 7,950; 155 |
| 1,000 saturated, ext4 | 13,700; 213 | 14,000; 223 |
| the same: to being ordered, and conflicts | 547; 9.1% | 163; 5.9% |

Removing it did cost the bystanders of a large transaction, which we saw only on checking. Waiters yielded only to a holder that showed no progress, so all 47 now spun
through each chunk. Their p99 beside 10,000 moves rose from 6.6 to 7.3 ms to 8.8 to 15.9, in three runs each. Variants within one run, p99 in ms:

| once nothing has been ordered for 0.1 ms | 24 cores | 8 cores |
|---|--:|--:|
| spin on | over 32 | 11.9 |
| sleep for 50 µs at a time | 5.2 | 11.5 |
| **yield** | 3.8 | 5.1 |

**Late keys.** Packing a leaf full made each further late key reshape it again. Now a leaf that a late key has overflowed keeps some room. Leaves' fill, and pages edited by a put, for 20,000 rows that are late by up to:

| room | 3 rows | 30 | 100 | a saturated call |
|---|---|---|---|--:|
| none | 94.5%; 1.11 | 97.9%; 1.34 | 97.8%; 1.65 | 218 µs |
| a 24th | the same | 96.3%; 1.25 | 96.3%; 1.47 | |
| **a 12th** | the same | 94.2%; 1.22 | 94.5%; 1.41 | 206 |
| an 8th | the same | 91.8%; 1.20 | 92.3%; 1.38 | 194 |
| a 5th | the same | 96.0%; 1.23 | 94.6%; 1.36 | 3% slower than an 8th |

A 12th is the most that leaves a disordered table as full as an orderly one. In the gateway it took 30.2 new pages in 1,000 commits against 30.9.

**Growing the main file** stays in the turn. Whoever waits for the turn is about to split the same leaf, and would wait for the same call. Opening a generation stays too: it comes once in 4 MiB.

## A thousand processes

At 25,000/s a transaction took 165 µs, and 48 of those were faults on the log's mapping: each process faulted in the whole log to read a few entries of each 64 KiB.
Worse, write-back visits every mapping of a page that anyone has mapped, so each flush walked a thousand. Now a handle reads entries by `pread`, and maps the log once it
has read 2,048 while the log grew by less than 8 MiB. On ext4, in separate runs of 5 to 7 s on a noisy disk; the first second, in which all start, is left out of p99:

| | p50, ms | p99 of single seconds, ms | CPU, µs |
|---|--:|--:|--:|
| every handle maps | 1.77; 2.88 | 5.9 to 7.8; 8.2 to 111 | 351; 401 |
| none maps, and a read takes its whole block | 1.06; 0.86 | 4.4 to 164; 2.9 to 12.5 | 416; 317 |
| **mapped if dense** | 0.59 | 1.8 to 3.9 | 289 |

A handle never unmaps, and one that sweeps will map. So over hours, or after a spell of reads with no commits, more of a crowd will have the mapping.

## Other loads

- **One very hot key,** which all 47 writers move: p99 1.6 ms at 25,000/s with 0.12 ms syncs, and 73,000/s saturated, at 3.6 retries a commit. On ext4 it went from 50,600/s to 54,600.
- **A lone writer** made 99,700 and 103,400 commits/s on tmpfs, against 100,400 and 98,000 before, and four readers 812,000 gets/s against 772,000 and 796,000.
- **A transaction of 10,000 moves** took 430 to 490 ms, against 460 to 550.

## Tried earlier, on a prototype

Each alone, in three runs at S=2, before the changes above:

| | | why not |
|---|---|---|
| enter the lobby before the snapshot | +18 to 27% | lost 25 to 44% beside rehearsing again |
| share loaded pages, and hot pages, through memory | -8% and -3% CPU before the flush | took 64 MB. In `db-shm` that is written back, and erasure must clear it |
| map lines and bundles in every lane; a larger private cache; link-time optimisation | 6% or less each | |
| logical records, applied after ordering | 0.4 to 0.7 µs off the turn, in a probe | someone must still apply them to the hot page in order |
