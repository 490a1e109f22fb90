# A transaction that starts cold

**The problem.** On two cores the main job allows 80 µs of processor a commit, and at S=40 one takes 75 to 81. The aim was 50. **It is missed.**

**What was chosen.** A writer's page cache moves into huge pages once it is in steady use, and the build puts the functions that commits run side by side.
The two take 9% off a committing thread's time, on an Intel guest and on an EPYC one. On two or three cores the flush thread also wakes all its waiters itself, which makes 18% more commits when saturated.

## Why it is cold

On two cores of an Intel guest, at S=8 on tmpfs, a commit took 54 µs among 48 processes, and 24 among eight that deferred theirs and so seldom switched.
The kernel's switches and wakes are 11 of that gap. It keeps the TLB's entries of only six processes for each core, so every transaction starts with none. By a trace of one commit in Valgrind, it touches
up to 190 pages of code, about 50 of the heap and 24 of the shared memory.

A small program had 24 processes take turns on one core, and follow 100 pointers in each turn. These are cycles for each pointer, in two runs.

| | one after another | all asked for first |
|---|--:|--:|
| each in a small page of its own | 314; 294 | 69; 51 |
| the same addresses in huge pages | 150; 110 | 33; 25 |
| all within eight pages | 81; 53 | 14; 11 |

## How it was measured

Whole runs on that guest differed by 15%, and two that shared the cores at once by 5%. So 48 processes of up to four builds shared one database and two cores, and each timed its own committing thread.
Two copies of one build then agreed within 0.3% to 2%. Each build is a file of its own, so code is somewhat colder than when all run one program. The transactions were the gateway's, saturated, with no report.

| µs a commit, at S=8 | without | with | |
|---|---|---|---|
| the cache's frames and tables in huge pages | 62.8; 63.3; 68.4 | 59.8; 59.8; 65.8 | kept |
| and then the hot functions side by side | 59.8; 59.8; 65.8 | 56.8; 57.0; 62.7 | kept |
| ask at the start for the last transaction's frames, their places and their buckets | 57.0; 61.5 | 56.5; 61.3 | too little, [again](cpu-budget.md#until-a-transaction-is-ordered) |
| link-time optimization, with `-fno-plt` | 65.8; 61.9 | 68.1; 64.4 | worse. I take it that more inlining makes more cold code |
| at S=19, after the first two: the whole heap in huge pages | 56.1; 57.7; 56.7 | 57.5; 57.7; 57.2 | nothing more |
| likewise the shared memory's claims, diagnostics and staging buffers | 56.1; 57.7; 56.7 | 55.6; 56.7; 56.0 | 1.4% for up to 26 MB. Left out |

On an idle EPYC guest, at S=10 on ext4, the two together took 80.6 and 79.5 to 73.3 and 72.8, and in another run 75.7 and 74.5 to 68.4 and 68.4.

**My wrong guess** was that asking for the lines early would gain as much as in the small program. My first trial of huge pages showed a loss, since a forked worker's heap is copied in small pages.

## The cache

The frames that a cache gets first hold the pages that every transaction reads, so later huge pages would not help. A huge page from the start would cost each small lane 2 MiB.
So the cache copies itself once, as a write transaction begins, when it has from 0.7 to 1.7 MB and nothing is pinned. With one threshold, 47 new processes all moved within 100 ms, and their faults took 26 ms. It then grows a huge page at a time, also there, and so not in the turn. With the default size it stops at two, which hold 947 pages.
A new huge page took from 0.5 to 2.5 ms in the Intel guest, by my reading because its host had taken the memory back. The second pages of 47 processes then cost 180 ms within one second.
So in a crowd each lane first evicts up to 3,072 pages, by its incarnation. In one run after that, the worst second had 55 ms.
A lane in a large crowd, or with a small `cache_pages`, never moves.

## The code

| option | why, or why not |
|---|---|
| `[[gnu::hot]]` on each function | 500 marks in the source, and none possible on the standard library's templates |
| an order given to the linker | It would not reach a program that links `libwharf.a` |
| a build by a profile | It compiles twice and runs a workload, which `pip install` should not. It stays in `scripts/optimize` |
| **rename the listed functions' sections to `.text.hot.*` after compiling** | The GNU linkers put those together in any program. A name that is out of date, or another linker, only loses the gain |

Gets, scans and a lone writer's commits in C++ were the same within their noise, as were Python's get, put, scan and commit. Python's get in a snapshot of its own took 1.25 to 1.30 µs against 1.17 to 1.25.
It runs the same instructions within 0.1%, and undoing the renaming did not bring the time back, so its cause is not known. SQL was not timed.

## Idle cores behind the chains

With every writer backlogged, two cores were still idle for 12% to 22% of the time. The flush thread started [one chain of wakes for each core](scarce-cores.md), so only two of the released writers were ready at once.
By my reading both often queued for the same core. Variants took turns every half second, and each figure is the median of its turns, in thousands of commits a second.

| chains | 2 | 6 or 8 | 12 or 16 | wake all |
|---|--:|--:|--:|--:|
| EPYC, Linux 6.18, ext4 | 22.9 | 21.1 | 23.1 | **27.0** |
| the same, offered 27,000 a second | 21.1 | 19.3 | 20.4 | **23.7** |
| the same, saturated, on three cores with three chains | 26.1 | | 28.1 | **33.8** |
| Intel, Linux 7.3, a shared disk | 25.6 | | 26.5 | **31.2** |
| Intel, syncs of 0.2 ms, with no privilege | 23.2 | | | 24.3 |
| the same beside two busy programs, with the privilege and without | 20.1; 17.8 | | | 20.4; 20.9 |
| Intel, syncs of 1 ms | **19.8** | | 18.8 | 18.5 |

So everyone is woken at once where there are under four cores, no quota, and flushes of under 0.6 ms. Spacings of 0.5 and 0.9 ms were no better than 0.7.
The earlier trial had chains ahead, with a spacing of 0.4 ms, and I did not find out why.

**What it costs.** The busiest writer makes about 18% more commits than the least, against 8%. With no privilege p99 was no better, and in one run beside busy programs it was 24 ms against 13. A quota was not timed.

**Whole runs are far less clear.** On the Intel guest, at S=4 with faults, three runs with chains fell behind at 19,800 to 22,100 a second, and three without made 24,200 to 24,600.
On the EPYC guest at S=10, p99 was 1,845 and 256 ms with chains, and 2,315 and 1,393 without, while a commit's processor time drifted between 72 and 92 µs.

With all three changes and others', against 0.9.0, on the Intel guest while its other cores ran tests (S=4, faults, 12 s, in turn):

| | 0.9.0 | now |
|---|---|---|
| p50, ms | 554; 195; 27 | 15; 2.7; 1.6 |
| p99, ms | 1,141; 696; 319 | 369; 365; 107 |
| processor time a commit, µs | 65; 58; 60 | 71; 66; 70 |

On tmpfs at S=8, saturated, they made 31,700, 27,700 and 28,900 a second against 32,600, 33,300 and 33,500. At 25,000 a second both took 60 to 62 µs there, and the first seconds gave both a p99 of 95 to 170 ms.

So on the disk a commit took more processor time, and not less. Writers that keep up also sleep until each arrival, and made 1.3 to 1.7 switches a commit against 1.2 to 1.3. How much of the rise that explains was not measured.

## What stands in the way

At S=40 on the EPYC guest, with only the huge pages and the grouped code, three runs of 22 s had a p99 of 1,191, 98 and 822 ms, against 554, 390 and 1,124 without them. A commit took 76 to 79 µs in all six.
Two cores that fall behind always take about that, since they are full. **So the rate is not yet known to hold there.** The last change was not run at that size.

On the Intel guest, a saturated commit of 54 to 61 µs at S=8 to 19 has these parts.

| | µs | why it is there |
|---|--:|---|
| a sleep and a wake | 11 | Each process has one commit in flight. The switch is 5, and the wake 2 to 3 |
| building 1.9 pages from the files, with the report's | 10 | 4.5 to 6.5 calls of `pread`, mostly waits for the kernel's index and for the copy. A leaf and its branch are seldom read twice |
| checkpoints | 6 | |
| copying 6.5 pages, and checksums | 4 | 2.4 copies to edit, 2.4 from the hot pages, and 1.8 to them |
| 33 readings of the clock | 1.8 | Most are in the wait for the flush. None was removed here |
| the benchmark's own work | 4 | |
| the rest of a transaction | 20 | Nothing in it takes 2 |

The first second is a tail of its own. It had a p99 of 35 to 440 ms, which alone sets that of a run of under 100 s. On ext4 it has no one cause: faults, the log's zeros and the report's first sum add to cores that are nearly full.
