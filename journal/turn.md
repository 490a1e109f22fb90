# From the start of a transaction to its place in the order

Two things are decided here. At 25,000 commits/s a process queues behind its own commits, so each microsecond before ordering
costs about four at p99. In a crowd the turn is the limit: it took 12 µs, where swapping the head and editing one hot page take about 1.2.

All figures are from the gateway on 24 cores of a shared AMD EPYC guest, with every answer checked, at S=8 on tmpfs or S=2 on ext4.
The guest's speed drifts by a factor of two, so variants took turns every 200 ms within one run. Each figure is from one such run of 6 to 18 s, so
none is sustained, and differences under 1 µs or 5% are noise. From [The floor of a cold transaction](#the-floor-of-a-cold-transaction) on, the kernel was Linux 7.3, the
data S=3 on ext4 unless stated, and builds ran on the other eight cores. [What is left](#what-is-left) has the budget.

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

**The table is the unit that is kept** (now [a run of its rows](#wide-transactions)), because a whole commit that shares no page with the one before is rare: 40 of 47 writers append to one of two leaves. A table's edits are a function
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

## The floor of a cold transaction

A small program had 48 processes each sleep for 2 ms and then do one thing, on a busy guest. Medians in µs:

| | |
|---|--:|
| 16 misses in a mapped file, each depending on the last; the same 16 at once | 13.9; 2.5 |
| 16 dependent misses in 4 MB of private memory: small pages; huge ones | 9.2; 5.7 |
| copying 4 KB from a mapping | 1.4 |
| the first system call after waking; `statx` | 2.2; 4.8 |
| one `pread` of 4 KB; four | 7.8; 14.7 |

So a dependent miss costs 0.35 to 0.9 µs, and a `pread` after the first 2.3. At S=40 a transaction needs 1.3 stored pages, which is 3.7 calls, and 2.2 pages that others have changed. With one `statx`,
about 25 dependent misses in the tree and 4 µs of computing, **the floor of this design is about 30 µs**, by arithmetic. Warming the whole heap before the clock started gained 5 µs, and warming the code nothing.

## Hot pages

Timers around each stage showed 24 log entries read for each commit at 25,000/s, and 45 in a crowd of 200. Those took 17 and 30 µs, and applying them 3 and 5 more.
Microseconds to being ordered, with about 2 of the timers' own:

| alone | 25,000/s, from 68 or 69 | 200 saturated, from 85 or 95 | |
|---|--:|--:|---|
| a shared list of each page's last 32 entries, to ask for them all at once | -0.7 | 0 | lost, at S=40 |
| shared copies of changed pages: 512; 2,048; 8,192 places | -5.7; -7.5; -11 | -16; -19; -23 | |
| a cached page remembers its last entry's base and depth | -1.4 | -5.7 | kept. Entries read inside the turn fell from 3.4 to 1.6 |
| that, and 480 copies | -6.1 | -16 | |
| **and a copy displaces another only if it changes more often** | **-8.0** | **-18.5** | kept (af9fc97): 8 and 17 entries, and 5 and 9 µs less CPU |

**Our wrong guess** was the list, since the small program had promised five times. But a commit follows two or three short chains, and each still waited for its newest entry, the list and then the rest.
A copy also spares the stale private page, which had to be fetched to be checksummed.

An earlier trial rejected copies because it took 64 MB. These take 2 MB, which the upper area gave up. More would lengthen each write-back of `-shm`, so we stopped there.

| also tried, on top | | |
|---|--:|---|
| waiters read the log's end only when the turn has moved; no fetch of a page that was just used | -0.7; -1.3 in the crowd | kept, though near the noise |
| huge pages for a lane that has filled 1,024 frames | -3.5 | lost. A thousand processes got there together, and two seconds had a p99 of 11 ms, against 1.3 |
| chains of 12 for pages that change seldom | -4.4, by arithmetic from half the pages | left out: a quarter more log |
| take the log mapping's faults while waiting for the flush | -1.1 | lost: 3 µs more CPU |
| ask for a page's bucket before its frame | -1.4; 0 | left out |
| no `statx` before ordering; no checks of `-shm` and signals at each tick | -1.6; -1 | stand-ins on other data, to see the cost. Each keeps a promise |
| one look at the names after a long wait, not two | 0 | left out |
| hold the turn through a retry's body | +5 in the crowd | lost. On one hot key it halved the tries, but took 146 µs of CPU against 111, and a tenth off the rate |
| fill the log in writes of 16 to 256 KB, for larger folios | | left out: 50 to 65 µs less CPU in a crowd's sync, but its faults took longer |

**Readers and a lone writer.** Side by side on two cores, runs differed by 30%. With both builds on one core at once, four pairs of 1.5 s at S=0.2 gave 0.98 to 1.02 of the gets of 30c41c3, and 1.04 to 1.05 of its
lone commits. The first version looked in the index even when the log was empty, which `perf` put at 5% of a get.

## A crowd of 200

At S=40 the turn was busy for 43% of the time, and seven cores were idle. So it was not the limit. An eighth of the CPU went on the kernel's lock for the one futex word on which all slept, since each wake scanned
the next round's sleepers too. A word for each round gave 122,000/s against 111,000, and 137 µs of CPU against 158 ([flush-cycle.md](flush-cycle.md)).

**A thousand processes** had two faults of their own:

- Each read its control groups' files every 2 s. That fell on 2% of commits and took 0.4 ms, right at p99. Now a process that seldom commits asks every 32 s. It was not timed alone.
- When the first sweep fell due, 260 committers started a thread before one had the turn. Each tested slots for dead owners, again whenever it lost a new slot, and each test walks all the file's locks under one
  spinlock. That second had a p99 of 37, 93 and 331 ms in three runs. With one start in 2 ms and one round of tests, which were measured only together, it had 4.9 in one noisy run.

In the other seconds of a calm run p99 was 0.9 to 1.0 ms, against 0.9 to 1.3 with 48 processes.

## Wide transactions

47 saturating processes each read and changed W of 2 million rows, drawn evenly, and the sum was checked. Runs of 2 or 3 s, two of each. There was a cliff:

| W | rows/s before, in thousands | after (2dc3ee0) | p99 in ms, before; after |
|---|--:|--:|---|
| 10 | 497 | 610 | 2.6; 2.2 |
| 50 | 704 | 781 | 6.9; 7.7 |
| 100 | 394; 312 | 764; 609 | 58 to 67; 13 to 25 |
| 300 | 58; 40 | 566; 432 | over 1,000; 56 to 69 |
| 1,000 | 75; 55 | 60 | over 900 in all |

The first two rows are one run each, and the flusher changed between them. Four changes were measured only together, and the timers show what each removed at W=100:

- All waited for the turn by yielding, 7 ms each. Now they sleep in order, and three are awake. The old lobby did this for small commits too, which lost.
- One changed leaf made a commit build all its rows again in the turn, which it held for 227 µs. Keeping runs of eight rows made that 50.
- Over 16 leaves read, it advanced to a second lane, and loaded its pages twice. Now that takes 512.
- Over 256 leaves it became a large transaction. Now 448 fit.

**Over that the cliff stays.** Each large transaction that publishes changes the table's shape, so every other compares all its reads again. 47 of them make half the rows of one alone.
Letting only one drain at a time gained nothing, and putting their chunks in the queue lost a third.

## Watchers, bursts and slow bodies

Each watcher woke at every flush and read its records. Beside 100 idle ones, 47 saturating writers fell from about 82,000 commits/s to 25,800. Now a watcher of up to 256 pages sets an alarm on each, and skips the log while the
index shows no change (fac3d2f). They fell from 76,000 to 66,400, in one run of 3 s that includes the watchers' opening. An active watcher's median delay went from 1.3 ms to none. If a committer stops before it rings, the watcher is up to 50 ms late.

- **Bursts** of 0.1 s in each second ran at 81,000 commits/s, against 91,000 with no pauses. Their p99 was 4.1 ms against 1.6, and 2.5 at 30c41c3, in one run each. We did not find why.
- **Bodies that sleep for 1 ms** made 29,400 commits/s on 1,000 rows, and 826 on one row, where no more than 950 are possible.
- **One hot key** made 75,000/s with 47 writers and 117,000 with 200, at 9 and 15 tries a commit.

## What is left

One run each at S=40 beside builds, so slower than on a calm guest: the first column's p99 was 2.8 ms, where a calm guest gave 1.1 at S=10. Means in µs, by the timers:

| | 25,000/s with faults | 200 saturated | the floor |
|---|--:|--:|--:|
| stored pages: lines, images and bundles | 14.4 | 14.4 | 8.5 |
| log entries, 7 and 18 of them, with faults on the mapping; applying them | 10.0; 2.3 | 14.9; 3.3 | 0, with room for every page that the log holds |
| hot pages | 1.4 | 2.1 | 3 |
| the private cache and the index, with the checks at each tick | 10.4 | 12.0 | 6 |
| the body; building and staging | 6.1; 10.8 | 5.5; 13.9 | 8 for both |
| `statx` | 3.5 | 3.2 | 3.5 |
| waiting for the turn; in it | 0.8; 2.0 | 7.1; 3.8 | 1 |
| the rest, and the timers | 1.5 | 1.5 | |
| **until it is ordered** | **63** | **82** | **30** |

**CPU at 25,000/s** is 160 to 165 µs on the calm guest, so the aim of 100 is missed. Of the 211 in this run, 63 are above. By `perf`, waiting awake for flushes takes about 40, sleeping and waking 31, the flush's own calls about 15, and the names 6.
The rest is the report, the benchmark, sweeps and interrupts. What hot pages saved, the flush cycle spent on a lower p99.

**200 saturated** made 114,000/s in this run, which is 11% of the ideal rate. The best was 157,000 at S=3, or 18%, with 162,000 to 179,000 once the log had been round once. There a call took 1,165 µs:

| | µs | why |
|---|--:|---|
| until it is ordered | 80 | |
| until a flush takes it | 241 | half a cycle |
| the flush | 371 | 51 to gather and write, and 100 to start the write-back, in which the kernel visits each mapping of the log for each page |
| from durable to its return | 472 | each flush releases 75 processes, which need 109 µs of CPU each, on 24 cores |

So the limit is now the processors: 24 allow 220,000/s. The turn allows 290,000, and 30% of its time goes to the 5% of commits that reshape a leaf in it.

## Tried earlier, on a prototype

Each alone, in three runs at S=2, before the changes above:

| | | why not |
|---|---|---|
| enter the lobby before the snapshot | +18 to 27% | lost 25 to 44% beside rehearsing again |
| share loaded pages, and hot pages, through memory | -8% and -3% CPU before the flush | took 64 MB. In `db-shm` that is written back, and erasure must clear it |
| map lines and bundles in every lane; a larger private cache; link-time optimisation | 6% or less each | |
| logical records, applied after ordering | 0.4 to 0.7 µs off the turn, in a probe | someone must still apply them to the hot page in order |
