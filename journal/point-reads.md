# Point reads: where a get's time goes, batches, and threads

**The problem.** On 4 GB, a get took longer than LMDB's, cold rows came from the disk one at a time, and threads of one handle did not scale.

## Against LMDB

0.3.0 and LMDB 0.9.24, in turn on an idle 32-core guest, 6 s a run, in thousands of gets a second. Each get has a snapshot of its own.

| | LMDB | Wharf | ratio of the medians |
|---|---|---|--:|
| 1 process, Zipf | 578, 587, 652 | 431, 454, 519 | 0.77 |
| 1, uniform | 522, 493, 561 | 316, 334, 369 | 0.64 |
| 32, Zipf | 17,960, 17,232, 19,407 | 8,852, 9,118, 10,639 | 0.51 |
| 32, uniform | 14,556, 13,634, 15,909 | 6,455, 6,685, 7,318 | 0.46 |

A uniform get's profile, on a busy machine, by what it waits for:

| | share |
|---|--:|
| the lowest branch in the private cache: its frame, pointers and cell | 27% |
| the leaf: its address translation, and copying it and its line | 30% |
| its checksum | 5% |
| `rt_sigprocmask`, as the profile sees it; as removing it shows | 5%; 14 to 17% |
| the rest: the snapshot, upper branches, the map's index, page faults, and the benchmark's own checks | 33% |

With 32 readers each get also moves the whole leaf, 4 KiB, where LMDB touches a few cache lines. That is 30 GB/s in those runs, and would be 60 at LMDB's rate.

## Variants that lost

They took turns every 50 ms within one run (commit 53110fb4), on 4 GB with uniform keys, on a machine that had other work. The figures are rates, against the code as it was.

| variant | 1 reader | 8 or 24 readers |
|---|---|---|
| fetch the whole leaf ahead, past the processor's caches | 0.99, 1.02 | 0.99, 0.98 |
| the same, into them | 0.98 | 0.97 |
| do not fetch a lowest branch's pointers ahead | 0.97, 0.99 | 0.94, 0.96 |
| 16 hints beside each cached branch, so that its search touches 7 cache lines and not 40 | 0.99, 1.02 | 1.00, 1.01 |
| a private table of the lines that have no bundles | 1.06, 1.07 | 1.04, 1.03 |
| that, with the leaf on its way during the system call | 1.08 | 1.03 |
| that, with `pread` and no mapping | 0.74 | 0.75 |
| **no `rt_sigprocmask`** | 1.21, 1.20 | 1.19, 1.16 |
| no `rt_sigprocmask`, with the first, the hints and the table | 1.21, 1.28 | 1.25, 1.26 |

I expected the hints and the uncached fetch to help many readers, since they move fewer bytes. They did not. The table of lines helps only a file that has no bundles, which is one that nobody updates.

The system call is the only large item, and it stays. The kernel kills a thread that meets a bad sector through a mapping with `SIGBUS` blocked, and nothing but a call tells whether the program has blocked it since
the last get. Asking once a millisecond would leave that millisecond open, and wrapping `pthread_sigmask` would miss handlers and `siglongjmp`. What could be done was done: one get, one batch or one large value now makes the call once
(`OwnCodeOnly`), where it made one for each page. Even with no call the ratios would be about 0.8 and 0.55. The rest needs a unit of verification that is smaller than a page, which [prints](prints.md) later gave without a change of format.

## Cold rows

`tree::Lookahead` asks the disk for the leaves of the next 256 keys, a level at a time, but only while the lane's reads have lately waited. It serves `get_many`, and a commit's own rows.
Seconds, for uniform keys in 4 GB that was dropped from the page cache, on a shared disk:

| | before | after |
|---|---|---|
| 100,000 gets; the same in one `get_many` | 7.3, 7.4 | 1.0, 1.2 |
| the same in calls of 100 | | 1.7, 2.4 |
| 200 commits of 100 puts | 2.4, 1.5 | 1.2, 1.2 |
| one commit of 100,000 puts, in turn, on a file that those runs had aged | 24.6, 26.6, 40.2 | 3.0, 2.7, 2.8 |

That commit took 7.9 and 6.7 s before the file had bundles. My first attempt put the look-ahead only in the drain, and gained nothing: the leaves are first read before the commit is published, by `read_base`. The drain has none now.

## Threads

Each snapshot raised one reference count, and took a workspace from one pool, so that its cache had last been in another processor. Each thread now has its own count, and a seat in the pool.
Millions of cached gets a second, in turn, on a machine with a load of 44:

| threads | 1 | 2 | 4 | 12 |
|---|---|---|---|---|
| before | 3.3, 4.1, 4.1 | 3.8, 3.5, 4.0 | 4.7, 3.2, 4.2 | 3.8, 2.8, 4.3 |
| after | 3.3, 4.1, 4.7 | 10.2, 7.2, 8.8 | 13.2, 10.8, 14.4 | 25.1, 31.2, 27.4 |

The two changes were timed only together. The drop-in also had one list of transactions and one count of readers. Four of its threads now read 2.6 times as much as one, where LMDB's read 3.9 times as much.

## A larger area of hot pages

In the gateway at 25,000 commits/s on 4 GB, reading pages takes about a fifth of the processor time, and log entries are over a third of that. The 3,000 pages of accounts all change often, and the hot pages have 480 places,
so I expected more places to remove most of those entries. They did not. Samples in the same 20 s runs, of about 19,000:

| added to the area | reading entries | all reading of pages |
|---|---|---|
| nothing | 1,383, 1,402 | 3,668, 3,692 |
| 16 MiB | 1,071, 1,036 | 3,261, 3,538 |
| 64 MiB | 733 | 3,111 |

That is 3% of a commit's time for 64 MiB, so the area stays as it is. The change was one added constant in `hot_area_end`.
