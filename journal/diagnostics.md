# Diagnostics

## The problem

An operator could see that commits were slow, but not why or through whom. No conflict named its key, every container was "process 1", a slow transaction looked like its victims, and errors in background work vanished.

## The design

Each slot has its own cache lines in the shared memory, on which its owner says what phase it is in and whom it waits for. A finished transaction adds to one of 64 shards of a histogram, chosen by its slot.
Lines that all processes write are touched only by a conflict, a hold-up of 5 ms, a body of 10 ms or an error, and by a sample of written keys ten times a second. A node's flusher also notes each flush.
Reports draw their conclusions from that at the reader's expense (`src/diag/troubles.cpp`). A plain commit records nothing inside the turn. A batch's body that is rerun there marks its phase, with no extra reading of the clock.

No page counts the rows below it, since every commit would then edit a whole path. So `table_sizes` samples up to 1,024 pages of each level. That was within 3% on one table of 60,000 rows, and has not been tried at 40 GB.

## What it costs

The first version was df044fda. It was compared with its parent at -O2, and the two cuts below were applied to that same commit. The machine was busy and had no hardware counters. Times from
nine alternating runs spread by 30% or more, and showed nothing. So these are counts by callgrind, and shares of `perf`'s CPU samples, kernel included, from one run each.
A share is that of the diagnostics' own functions, plus the rise in the clock's and the mutexes' shares. It misses what was inlined into callers.

| load | first version | now |
|---|--:|--:|
| One writer, durable commits of a get and two puts: instructions added to 46,340 | 945 (2.0%) | 556 (1.2%) |
| The same on tmpfs: share of CPU | 0.7% | 0.6% |
| One writer, deferred commits of about 7 µs: share of CPU | 2.5% | 1.0% |
| The gateway, 48 processes at 8,000 commits/s: share of CPU | not measured | 0.7% |

- **Five readings of the clock became two.** Two were around the check for room in the log, which seldom waits, so now the waits themselves enter that phase. The end of the body had been read already. With two loops unrolled, this is all of the first row's gain.
- **Deferred commits are settled in groups.** The background thread added each to the histogram under a mutex that the writer needs for every commit. Those within 0.1 ms now share an entry. The third row has both cuts together. Its instruction counts varied between runs by more than the cost, so none is given.

## Six incidents

Someone who had not written the code caused each beside the gateway, at 3,000 commits/s. The gateway and each culprit had a bubblewrap container with its own process ids and host name, and `wharf stat` ran on the host.

| incident | at first | change |
|---|---|---|
| None | **Wrong:** `old_snapshot`, for the gateway's report of 60 s | The threshold went from 10 s to 2 minutes, or 4 GiB kept. Nothing is reported now, at 3,000 or 25,000 commits/s |
| Four processes raise one counter | **Missed:** it led the list of keys, but its conflicts were 3.4% of all commits, and the threshold was 5% | The threshold is 2%. The healthy gateway's hottest key has 0.05% at this rate, and 0.4% at 25,000 |
| A body of 300 ms on the busiest container | Named, with its id on the host | |
| A transaction of 119 MiB | Named likewise | |
| An exclusive transaction sleeps for 4 s | Named likewise, with its 47 waiters | |
| One process's syncs fail | Named likewise | |
| A forgotten snapshot | Named, but behind the healthy report | It is named alone, after 2 minutes. Until then it is only in the list of handles |

Telling a forgotten snapshot from a busy one sooner would take a write to the shared memory on the read path. That was not tried.

## The doctor

A system call filter cannot be read and may kill, so the doctor makes each call in a child. ext4's features are in its superblock, which only root may read. `/sys/fs/ext4/*/journal_task` and `/proc/fs/ext4/*/fc_info` show them to anyone.
That was checked by hand on loop devices with a plain journal, with `fast_commit` and with `nobarrier`, and on a disk with no journal.
