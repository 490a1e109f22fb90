# Performance of earlier commits

The figures of [0.2.0](#release-020), [0.3.0](#release-030), [0.4.0](#release-040), [0.5.0](#release-050), [0.6](#release-06) and [an early 0.9.0](#release-090-before-its-last-changes) are at the end, after those of [format 2 at the switch](#format-2-at-the-switch) and of [the work on it](#the-roofline-work-against-earlier-commits).
What comes before those was `docs/performance.md` until 0.2.0. Every figure in that is of format 1, and "now" means 0.1.0. It stays for its goals, its misses and the
situations that have not been timed since. [Today's figures](../docs/performance.md) are elsewhere. Its two plots are in `docs/` at commit 5261867.

**At 25,000 durable commits/s on 40 GB, while workers are killed and paused, p99 was 4.4, 4.8 and 4.9 ms** in three 70 s runs of commit 1c17173:
`wharf-bench gateway --gb 40 --rate 25000 --faults`, on a 32-core AMD EPYC guest. Runs that short are not sustained, and the ceiling, a probe with no
engine, was not run beside them.

**On a disk capped at 3,000 requests a second, the saturated gateway made 3,404 commits/s**, and 789 in its worst second. That is one 75 s run of
`wharf-bench gateway --gb 5` on 8 cores, with the checkpointer of commit b0f1398, counted while the backlog was over 430 MB
([journal](slow-disk.md)).

**Everything below, up to format 2 and except the drop-in's gateway figure, is of release 0.1.0 or of commits just before it.**
Since then each commit checks its files, which adds about 4 µs: little on a disk,
but a lone writer on tmpfs is 1.7 times slower ([journal](open-and-close.md)).

Options are the defaults, and no run of Wharf gave a wrong answer. **A figure is from one run unless several are shown.**
[Running the benchmarks](../docs/reference/benchmarks.md) defines the terms. The series and commands named here are those of
commit 6de8f10, whose `docs/reference/benchmarks.md` describes them.

| machine | both are 32-core virtual machines with 125 GB of memory, on ext4 without a journal |
|---|---|
| A | AMD EPYC (Zen 5), Linux 7.3. It evicts file pages that have been idle for a minute, so long runs are partly cold |
| B | AMD EPYC (Zen 3), Linux 6.18, with a slower disk |

Their hosts have other tenants, and A's mean sync varies from 0.2 to 0.4 ms by the hour. So compare figures only within a table.
Unless stated, the machine is A and the engine is that of commit d3994ee. **Now** marks commit a085a8d, the engine of 0.1.0. It differs in
how it writes a load, waits for the commit turn, and slows commits near the log's cap.

## The gateway on 40 GB

`scripts/measure DIR 40 gateway --rate 25000 --seconds 600 --faults`, in turn with `scripts/measure DIR 16 ceiling rate=25000 secs=60`.
The rate held and was sustained in each run. Times are in milliseconds.

| | Wharf, with faults | the ceiling | now, on a slow disk | the ceiling then, 40 s | goal |
|---|--:|--:|--:|--:|---|
| p50 | 0.57; 0.55; 0.45 | 0.54; 0.49; 0.47 | 0.94 | 0.74 | |
| p99 | 2.75; 2.49; 1.65 | 1.67; 1.52; 2.25 | 208 | 125 | 4 ms: met in three. 1.5x the ceiling's median: met in two |
| p99.9 | 9.7; 8.4; 6.6 | 2.6; 80; 287 | 562 | 270 | 10 ms: met in three |
| longest wait | 368; 20; 315 | 6.6; 119; 320 | 709 | 295 | 50 ms for another process: shown in one |
| longest sync | 13; 8.8; 9.3 | | 13 | | |
| CPU for each commit, µs | 159; 154; 137 | 130; 86; 85 | 197 | 104 | 120 µs: missed |
| device bytes for each commit | 3,168; 3,304; 3,476 | | 3,008 | | 4 KB: met |
| peak of the log; of all side files, MB | 281; 408 at most | | 369; 495 | | |
| reopening after all are killed | 317; 172; 186 | | 268 | | |

Each run offered 15 million arrivals and dropped about 3% while their workers were away. The first three left out under 1,500, and the
fourth 11,700. In the fourth a median second's p99 was 7 ms, and for 20 s the rate fell behind. The disk is the likely cause, but
that is not proved. Three 40 s runs with faults on 10 GB, in turn, gave a p99 of 2.7, 3.1 and 3.2 ms now, and 4.0, 4.1 and 3.4 for d3994ee.
They would not show a loss that needs 40 GB or ten minutes.

**A slower disk does much worse.** On machine B, three 50 s runs with faults on 20 GB had a p99 of 5.9, 104 and 16.5 ms (commit
d8cd593 with today's way of loading). The ceiling's file is made by `dd`, whose writes the kernel merges into large requests. That
[can slow it](load-requests.md), so the ceiling may be easier to match than the disk's true limit.

The disk is slower for about 20 s of every 32, and that sets p99. Three of the runs also had one stall of over 300 ms, each near a 5 s stop.
The workers were sampled during the last of these: up to 14 were waiting in the kernel for a page of a file, which a stopped process cannot hold.

### Saturated, crowded and short of memory

Series `saturated`, with the current engine:

| | commits/s | p99, ms | CPU, µs | goal |
|---|--:|--:|--:|---|
| 48 processes | 52,339; 53,204; 48,989 | 1.9; 1.8; 2.1 | 132; 122; 132 | the ceiling: met, at 1.08 of its median. 100,000/s: missed |
| the ceiling | 48,364; 45,712; 50,600 | 2.0; 2.1; 2.0 | 92; 81; 75 | |

With a quicker disk d3994ee did 67,366, and the ceiling 71,590. The other runs are of `scripts/measure DIR 40 gateway`:

| run | commits/s | p99, ms | CPU, µs | goal |
|---|--:|--:|--:|---|
| now, 35 s: `--rate 40000`; `--rate 50000` | held; held in a burst | 14; 17 | 139; 118 | so p99 passes 10 ms below 40,000/s |
| now, 35 s: `--deferred 8` | 92,639 | 5.6, and 328 at most | 189 | 150,000/s: missed |
| now, 35 s: 200 processes | 80,079 | 4.9 | 238 | 150,000/s: missed |
| now, 35 s: 1,000 processes | 53,233 | 48 | 431 | no lower than with 48: level here, but missed with the quicker disk, at 49,522 |
| now, 15 minutes: 1,000 at 25,000/s | 24,994 | 4.5 | 221 | twice the ceiling's 1.8 ms: missed. 20 MB each: met, at 16 |
| 65 s: 25,000/s with `--memory-gb 8` | 25,001 | 6.0 | 174 | 10 ms: met, in a burst |
| 45 s: `--sync-ms 2` | 16,034 | 5.6 | 126 | 75% of a commit for each process and flush: missed, at 70%, in a burst |

- With deferred waits and with 200 processes the backlog stands at 85% to 90% of the cap, so the checkpoints' random writes are one limit.
  The commit turn is the other: on 1 GB, [one process applying all commits](batched-commits.md) reached 150,000/s with deferred waits.
- In the 15 minutes p99.9 was 1.8 s, and **the longest wait 5.9 s**, with no sync over 63 ms. That is not explained. Tests used four cores
  for part of it. The largest worker had 10.8 MB of private memory and 5.2 MB of page tables.
- With memory capped the files were evicted first. The device served 615,296 reads, p99.9 was 38 ms, and the backlog grew from 226 to 244 MB.

## Beside the peers

Series `peers` with `RUN_S=45 REPORT_S=30`, on machine B: 10 GB, 48 processes, saturated, each peer in turn with Wharf. The lead
compares medians.

| peer | its commits/s | its p99, ms | Wharf's commits/s | Wharf's p99, ms | lead | goal |
|---|--:|--:|--:|--:|--:|--:|
| SQLite 3.53.4, with mmap | 1,269; 1,378; 1,415 | 638 to 738 | 55,871; 59,091; 64,318 | 1.4 to 1.7 | 43x | 20x |
| LMDB 0.9.24 | 1,380; 1,436; 1,339 | 128 to 201 | 49,237; 61,043; 62,710 | 1.5 to 6.5 | 44x | 20x |
| Berkeley DB 5.3.28, late sync | 5,568; 6,133; 6,282 | 34 to 40 | 59,298; 61,102; 56,328 | 1.6 to 1.7 | 9.7x | 5x |
| RocksDB 7.8.3, threads | 19,318; 18,801 | 30 to 32 | 64,892; 62,678; 63,463 | 1.4 to 1.5 | 3.3x | 2.5x |

SQLite without mmap did 1,330 to 1,367. A third run of RocksDB ended in a segmentation fault, whose cause is not known. Wharf's
slowest run counts as a burst, and the others as sustained.

Series `peers-large`: one saturated run of each on 40 GB, on machine A. The lead is that of Wharf's median above, 52,339. **These runs were
not in turn with Wharf's, and had builds and tests beside them**, which may flatter it.

| peer | commits/s | p99, ms | longest wait, s | lead |
|---|--:|--:|--:|--:|
| SQLite, without mmap | 1,445 | 839 | 14 | 36x |
| LMDB | 1,112 | 1.4 | 65: a writer never committed | 47x |
| Berkeley DB, late sync | 5,479 | 182 | 0.5 | 9.6x |
| RocksDB, threads | 13,009 | 42 | 0.4 | 4.0x |

## Against the baseline, and on other file systems

Machine B, 10 GB. The baseline is commit c097384, the first that ran the gateway. The two ran in turn, for 65 s each, with
`scripts/measure DIR 10 gateway --seconds 65`, and again with `--rate 25000 --faults`.

| | baseline | d3994ee |
|---|--:|--:|
| saturated: commits/s | 45,593; 48,170; 45,719 | 63,181; 62,563; 57,428 |
| p99, ms | 2.4; 2.3; 2.5 | 1.6; 1.5; 1.6 |
| CPU, µs, and device bytes, for each commit | 143 to 150; 3,400 to 3,600 | 106 to 116; 2,200 to 2,400 |
| at 25,000/s with faults: p99, ms | 3.0; 3.1; 4.3 | 2.0; 2.8; 3.1 |
| CPU, µs, and device bytes, for each commit | 119 to 130; 3,800 to 3,900 | 129 to 148 (worse); 2,900 |

Series `file-systems` (45 s) goes through a loop device, which adds to every write and sync.

| | saturated: commits/s, p99 | at 25,000/s: p99 |
|---|--:|--:|
| ext4 with a journal | 40,598 (a burst), 3.5 ms | 14.8 ms |
| XFS | 44,434, 2.8 ms | 10.5 ms |

## Paused, dead and slow processes

40 GB at 25,000 commits/s, three runs each, while builds and tests used up to 14 of the cores. Times are in milliseconds.

Series `steps` stops six workers for 60 s each, or kills them, exactly at a step. The figure is the longest time with no commit
in the second after. The goal, 10 ms, is met.

| step | stopped | killed |
|---|--:|--:|
| `commit.before_order` | 1.7; 2.6; 3.4 | 1.4; 1.6; 1.1 |
| `commit.after_order` | 1.4; 1.9; 1.4 | 1.4; 1.2; 0.8 |
| `flush.before_sync` | 3.5; 3.4; 3.7 | 3.5; 3.4; 3.5 |
| `checkpoint.before_write` | 2.4; 1.1; 1.8 | 1.5; 2.0; 1.4 |
| `checkpoint.before_reset` | 1.1; 4.3; 1.7 | 1.3; 0.9; 0.8 |
| `read.mid_copy` | 1.9; 1.3; 1.6 | 1.9; 1.7; 1.0 |

Except for the flusher, each is within 0.6 ms of the disk's longest sync in that second. While the six slept, the log reset 35 times
or more and stayed within 289 MB. The longest gaps were then 11.7, 7.6 and 3.7, beside longest syncs of 11.5, 7.8 and 3.3.

Series `groups` and `situations`. The goal for the bystanders' p99 is 10 ms. They kept their share of the rate in every run.

| situation | result | bystanders' p99 | longest wait | longest sync |
|---|---|--:|--:|--:|
| half the workers stopped, 60 s | | 1.4; 2.2; 2.2 | 11; 17; 18 | 3.7; 3.7; 4.2 |
| a quarter frozen, 60 s | | 2.0; 2.3; 1.8 | 18; 18; 123 | 7.0; 4.8; 9.8 |
| a quarter throttled, 60 s | | 4.3; 4.1; 4.0 | 19; 20; 23 | 3.1; 115; 27 |
| slow application code | p99 just before it was 1.5; 2.9; 3.0 | 1.8; 2.8; 1.8 | 8; 14; 15 | 1.4; 1.7; 2.5 |
| 10,000 keys, each second | the slowest took 392; 413; 449 | 5.4; 3.0; **47** | 17; 10; 115 | 2.6; 4.3; 16 |
| 100 MB, each second | the slowest took 1,808; 3,304; 1,765 | 6.2; **15**; 6.7 | 17; 45; 24 | 2.6; 6.2; 3.3 |
| one hot key, saturated | 80,502; 87,326; 79,634 commits/s, 20 a flush, no `busy`, shares within 1% | 1.3; 1.2; 1.2 | 7; 4; 13 | 3.6; 3.9; 3.8 |

Two runs miss. A stream of 100 MB transactions sends them through the log, which nears its cap and hurries the checkpoints. The
47 ms, and the wait of 123 ms beside frozen workers, are not explained.

Now, one more run of these three series had a longest gap of 3.6 ms at any step. The bystanders' p99 was 4.0, 5.8, 7.5, 4.3, 8.8 and **10.1** ms
in the first six rows, and the hot key took 80,264 commits/s. The results for exclusive holders and for no work, below, held too.

| situation | result |
|---|---|
| the holder of an exclusive transaction is killed | others go on after 1.5 to 2.0; if it had forked, 1.1 to 1.6; in another PID namespace, 2.6 to 3.1 |
| it is stopped | others get `busy` within 1 ms of their 1 s timeout, with its name and process id |
| everyone is killed, with a 40 s old snapshot open | the first commit comes 365; 204; 249 after reopening. A small database with 5.7 GB of retained versions, an hour's worth, takes 11 to 19 |
| no work | no CPU time and no wake-up, in 48 processes |
| syncs of 20 ms, saturated | 1,971 to 1,988 commits/s, with 8 flush takeovers in each 10 s |
| 200 processes on two cores, 2 GB, saturated | 17,676 to 20,730 commits/s, with p99 29 to 34 |

### A snapshot held for an hour

Series `snapshot`, at commit d8cd593. That loaded the file in large requests, so all its waits are longer than today's.

| | result | goal |
|---|---|---|
| the log | 344 MB at most | 512 MB |
| writers' p99 | 4.8 ms, against 3.6 in the two minutes before and 4.5 in the two after | 1.2x: missed against the first, at 1.3x |
| longest wait; longest sync | 440 ms; 273 ms | |
| its reads, against a fresh snapshot's | gets 4.9 and 7.0 µs at p50; scans 316 and 201 ns a row | 3x |
| all side files | 5.8 GB at most | half the database |
| the space comes back | in 71 s, with a longest wait of 29 ms and a longest sync of 25 | no stall |

## Reads and loads

The goal is LMDB's rate. Wharf copies and checksums every page that it reads, and LMDB does neither. Series `lmdb-reads`, `reads` and
`peers-large`, on ext4. The engines did not run in turn, and builds and tests used many of the cores, so only large differences count.

| | Wharf, 2 GB | LMDB | Wharf, 40 GB | LMDB | Wharf, 40 GB, beside 25,000 commits/s |
|---|--:|--:|--:|--:|--:|
| thousands of gets/s, 1 reader, Zipf | 661 | 460 | 245 | 231 | 175 |
| the same, uniform | 538 | 302 | 175 | 146 | 124 |
| millions of gets/s, 32 readers, Zipf | 11.8 | 10.9 | 5.6 | 8.5 | 5.4 |
| the same, uniform | 10.2 | 8.7 | 5.2 | 6.0 | 4.4 |
| the worst p99 of those four, µs | 5.7 | 8.0 | 12 | 32 | 46 |
| millions of rows/s, scanning forwards; backwards | 5.3; 7.5 | 5.4; 8.2 | 8.0; 8.0 | 4.6; 7.5 | |
| a lone writer's commit, in bare writes and syncs | 1.04 | 2.2 | 1.03 | 2.8 | |
| open, commit and close: p50; p99, ms | 2.7; 4.5 | 0.6; 1.0 | 3.2; 4.8 | 0.4; 1.0 | 1.5; 2.4 |

- The goals of 100 µs for a get, 1.3 syncs for a commit, and 5 ms for a visit are met. A visit's p99.9 is 5.7 ms.
- LMDB's rate is missed with 32 readers on 40 GB, probably since Wharf [calls `pread`](main-file-reads.md) there, and by up to
  9% in scans of 2 GB. Beside the commits Wharf is also below an idle LMDB, which cannot commit at that rate.
- **Readers that fill every core delay the writers.** Their p99 was 4.3 and 4.8 ms beside one reader, but 66 and 499 ms beside 32.
  [Leave some cores free](busy-cores.md).

Series `loads`, on 1 GB of ext4, in MB/s. A load's time includes making the rows and closing.

| | Wharf | LMDB | goal |
|---|--:|--:|---|
| sorted load of 2 GB, in turn (commit 70e14ed) | 777; 870; 665 | 638; 671; 734 | met in two rounds of three |
| load in random order | 18.1 | 11.5 | met. On tmpfs it is missed, at 33 against 64 |
| sorted load of 1 MB values | 733 | 234 | met |
| getting them; scanning them | 2,891; 3,475 | 11,191; 10,962 | missed |

- The caller's own check of a 1 MB value takes a third of Wharf's time, and about all of LMDB's. The copies and the checksum take another
  third, so Wharf cannot pass half of LMDB's rate here.
- After three turnovers the file is 1.33 times its live bytes with 200-byte values, and 1.45 with 1,000. The goal of 1.5 is missed near
  1,400 bytes (1.53), and from 2,100 to 2,700 (up to 1.96).
- One transaction of a million keys in random order takes 15 s beside the gateway.

## Other shapes

Series `shapes` with `SMALL_GB=1` and `10`: 48 processes for 10 s, beside builds and tests. **These are bursts**, which the log partly absorbs.
Each cell is commits/s, and their p99 in ms.

| shape | Wharf, 1 GB | LMDB | Wharf, 10 GB | LMDB |
|---|--:|--:|--:|--:|
| `read-mostly`, with 19 gets to a commit | 59,285; 1.5 | 1,587; 96 | 57,954; 1.4 | 1,100; 128 |
| `delete-heavy` | 49,754; 2.0 | 1,916; 0.9 | 25,231; 4.7 | 1,397; 596 |
| `long-keys` | 75,710; 1.3 | 1,233; 663 | 69,683; 1.5 | 951; 839 |
| `mixed-sizes` | 31,306; 2.8 | 985; 1,694 | 26,255; 3.6 | 952; 872 |
| `many-tables` | 70,488; 1.6 | 1,264; 789 | 59,791; 1.7 | 971; 604 |
| `bursts` | 6,459; 1.8 | 165; 170 | 2,856; 4.5 | 145; 185 |

`delete-heavy` on 10 GB is the hardest: each commit changes ten pages that no other soon will. Once the log is full, the disk's random writes
allow about 5,000 commits/s. In the run above everyone then waited for 2.2 s. Now commits are delayed instead: three 20 s runs of commit 3ef619e had a
p99 of 17 to 30 ms, and a longest wait of 76 ms. The current engine delays a commit only once, and has not been timed on this shape.

## Operations

Series `backup`, and `operations` with `SMALL_GB=10`, beside the gateway at 25,000 commits/s while tests used four cores.
Files go to the database's own disk. Commands run at their default pace. Loads, backups and restores now write from a second
thread, and have not been timed beside the gateway since.

| command | time | the gateway's p99, ms: in the 5 s before; during |
|---|--:|--:|
| `backup` of 39.7 GiB, piped to `verify` | 160 s | 1.6; 2.0 |
| `backup` of 9.0 GiB to a file | 36 s | 2.1; 4.5 |
| an increment of 1.3 GiB | 37 s | 1.6; 2.4 |
| `verify` of both | 1.9 s | 1.4; 1.3 |
| `restore` of both, which is not paced | 23 s | 1.2; 118 |
| `check` | 38 s | (after the restore) 35; 1.9 |
| `salvage` | 49 s | 1.6; 3.2 |
| `dump` of 20 GB of text | 30 s | 1.1; 1.8 |
| `load --bulk` of 5 million rows of 300 bytes | 21 s | 1.3; 1.7 |
| `load` of 500,000, in one transaction | 2.7 s | 1.4; 20 |
| `drop` of the 5 million | 89 ms | 2.1; 1.8 |
| `compact`, which gave back 1.7 GiB | 67 s | 2.2; 2.1 |
| `checkpoint` | 12 s | 1.7; 5.7 |
| `get`, `stat`, `tables`, `put`; `scan` of 1,000 rows | 6 to 9 ms; 18 ms | 0.9 to 1.7; 0.8 to 3.3 |
| `watch` of a whole table of some 6 million rows | 21 ms a change | 1.3; 1.5 |
| waking a waiter on one key, 2,000 times | p50 54 µs, p99 213, longest 382 | 1.7; 1.3 |

The goal for a backup is 1.5 times the usual p99. It is met through a pipe, and missed by the 9 GiB file. On a quiet machine, a
2 GiB backup to a file gave 1.5 ms against 1.3, and with `--rate 50MB` 1.6 against 1.2.

## Interfaces

Series `interfaces`: microseconds for each call, the median of three rounds. The columns come from separate processes, and differ
by up to 30% by chance. The last is timed within one process, where C++ against itself gives 0.96 to 1.05.

| | C++ | drop-in | LMDB | Python | python3-lmdb | C over C++ |
|---|--:|--:|--:|--:|--:|--:|
| commit, 100 B | 212 | 223 | 269 | 216 | 283 | 1.01 |
| put, 100 B | 11.7 | 11.6 | 22.5 | 11.4 | 24.2 | 1.00 |
| get, 100 B | 0.64 | 0.99 | 1.04 | 0.86 | 0.96 | 1.00 |
| snapshot and get, 100 B | 0.91 | 1.07 | 1.13 | 1.11 | 1.26 | 1.01 |
| scan, 100 B | 0.068 | 0.092 | 0.069 | 0.128 | 0.227 | 0.97 |
| commit, 100 KB | 744 | 738 | 488 | 599 | 504 | 1.06 |
| put, 100 KB | 444 | 451 | 222 | 353 | 113 | 0.98 |
| get, 100 KB | 9.2 | 10.1 | 5.5 | 13.1 | 7.5 | 1.00 |
| snapshot and get, 100 KB | 8.1 | 7.9 | 3.9 | 8.3 | 7.3 | 1.00 |
| scan, 100 KB | 8.8 | 13.9 | 2.8 | 10.3 | 7.0 | 1.00 |

- C is within 5% of C++, except in one row that the disk dominates, whose rounds gave 0.97 to 1.09.
- Python reads small values faster than python3-lmdb. It misses that goal for 100 KB, by 1.15 to 1.8 times.
- 48 Python processes make 63,925 durable commits/s of the gateway's transactions, with p99 1.5 ms (1 GB, 15 s).
- On the gateway the drop-in commits 3,200/s, and LMDB 2,800 (0.05 GB, two runs of 3 s, in turn). Its writers share no flushes.

## Format 2 at the switch

These were in `docs/performance.md` before the roofline work, and "0.2.0" means commit 1070743 on 40 GB, and 60224d3 otherwise. Format 1 is 5261867.
The machines were 32-core AMD EPYC guests with Linux 6.18. † marks a run with a steal of 2% to 33%, against under 1% otherwise. Times are in milliseconds.

### The main job

`wharf-bench gateway --gb 40 --rate 25000 --faults --seconds N`, with 48 processes. Each format began with a fresh load. The last column is the same
file after 14 million commits.

| | format 1, 180 s | 180 s | 70 s | 70 s, aged |
|---|--:|--:|--:|--:|
| p50 | 0.75 | 0.42 | 0.41 | 0.43 |
| **p99** | 4.26 | **1.44** | **1.41** | **1.49** |
| the floor's p99 | 0.49 | 0.45 | 0.42 | 0.40 |
| p99.9 | 10.9 | 3.3 | 3.8 | 3.9 |
| longest wait, and its cause | 34 | 23, `blocked` | 23, `queue` | 17 |
| longest sync | 8.2 | 3.7 | 3.7 | 3.5 |
| CPU a commit, µs | 157 | 162 | 158 | 165 |
| device bytes a commit | 2,945 | 2,201 | 2,264 | 2,265 |
| peak of the side files, MB | 381 | 292 | 287 | 287 |
| log resets | 129 | 15 | 5 | 5 |
| a report finished at its pace | yes | no | yes | no |
| reopening after all are killed | 179 | 149 | 121 | 143 |
| the load, s | 128 | 149 | | |

The floor here is the mean of a separate probe's runs before and after. The one that `wharf-bench` prints was 0.39 to 0.41 ms. In every run of 0.2.0 the
worst second was the first.

The rate held each time, but **only format 1's run counts as sustained.** Runs of 70 s span too few log resets. The 180 s run spanned enough, and its backlog
did not grow, but no report finished at 95% of its pace. The faults kill and pause the report too, which is the likely cause.

**The last close took 0.9 and 1.5 s,** against an aim of one second. For that, all workers were killed 10 and 15 s into a run, and one process
opened the file, committed once and closed it. The close has to checkpoint all that the log holds.

### Saturated, crowded and on fewer cores

The same file, next: `wharf-bench gateway --gb 40`, with the report's snapshot held for three quarters of the run. The saturated runs were sustained. The other two spanned too few log resets.

| run | commits/s | p50 | p99 | p99.9 | longest | CPU, µs | the hardware's limit |
|---|--:|--:|--:|--:|--:|--:|---|
| 48 saturated, 35 s | 83,006 | 0.53 | 1.28 | 2.0 | 13 | 113 | 333,000/s; reaches 25% |
| 200 saturated, 30 s | 142,128 | 1.33 | 2.85 | 5.6 | 43 | 189 | 1,356,000/s; reaches 10% |
| 1,000 at 25,000/s, 40 s | held | 0.53 | 1.65 | 10.5 | 68 | 254 | p99 0.34 |
| 48 at 25,000/s with faults, under `taskset -c 0-7`, 35 s | held | 0.56 | 2.20 | 10.4 | 29 | 166 | p99 0.61 |

### On a cloud volume

The same file, on a simulated volume. A cgroup caps the workers at 3,000 write requests and 125 MB a second, and a preloaded library makes each sync last 1 ms.
Reads and the kernel's own write-back are not capped. These runs spanned two or three log resets, so none counts as sustained.

| run | commits/s | p50 | p99 | p99.9 | longest | longest sync | the hardware's limit |
|---|--:|--:|--:|--:|--:|--:|---|
| 48 at 25,000/s with faults, 45 s | held | 3.8 | **56** | 118 | 141 | 70 | p99 5.8 |
| 48 saturated, 35 s | 30,474 | 1.5 | 2.8 | 3.7 | 60 | 56 | 44,500/s; reaches 68% |
| the cap alone, with quick syncs: 200 at 25,000/s with faults, 40 s | held | 1.4 | **49** | 90 | 169 | 78 | |

The aims for those two p99s, 23 and 15 ms, are missed. Most waits over 20 ms were put down to one slow sync, as when the cap is reached. The median second's p99 was 17 and 3 ms.
The device saw at most 2,400, 2,600 and 3,000 write requests a second on average.

### Against format 1

10 GB, the two builds in turn. The gateway's runs are bursts: 20 s with faults, and 12 s saturated. The floor's p99 was 0.44 ms before and after.

| `wharf-bench` | figure | format 1 | 0.2.0 |
|---|---|--:|--:|
| `gateway --rate 25000 --faults` | p99 | 3.67; 3.54; 4.26 | 1.65; 1.69; **1,476**† |
| | longest wait | 29; 32; 25 | 11; 15; 1,655† |
| | the rate held | yes; no; yes | yes; yes; no† |
| | CPU a commit, µs | 161; 154; 161 | 159; 160; 176† |
| `gateway` | commits/s | 49,149; 47,845; 56,050 | 81,333; 78,853; 78,258† |
| | CPU a commit, µs | 155; 158; 140 | 105; 112; 111† |
| | device bytes a commit | 2,270; 2,260; 2,296 | 1,237; 1,282; 1,276† |
| `single-writer`, 2 s | commits/s | 5,377; 5,258; 6,060 | 5,515; 5,607; 5,254† |
| `open-commit-close`, 1.5 s | p50 | 3.1; 3.3; 2.9 | 3.9; 4.0; 4.2† |
| the gateway's load | seconds | 14 | **52** |
| `reads`, 3 s, before and after those runs | thousands of gets/s | 334; 351† | 299; 323 |
| `reads --readers 24`, likewise | millions of gets/s | 6.5; 4.9† | 5.3; 5.9 |
| `scans`, likewise | millions of rows/s, forwards | 6.1; 6.1† | 6.1; 5.2 |
| all killed after 10 s at 25,000/s | reopening, then the last close | 119, then 1,869† | 96, then 678 |

In the run of 1,476 ms the host was at its busiest, and commits fell behind the arrivals. Format 1 did not meet such a minute, so this does not show which format
bears one better. The rate that format 1 did not hold had a normal p99, but only 23,436 commits/s, so probably over 5% of arrivals were dropped.

### Other file systems

`wharf-bench gateway --gb 2 --rate 25000 --faults --seconds 25`, each on a fresh load. An image on a loop device adds to every write and sync. The rate held each time, in a burst.

| file system | p50 | p99 | longest wait | the floor's p99 |
|---|--:|--:|--:|--:|
| ext4 without a journal, on the disk itself | 0.50 | 2.0 | 16 | 0.47 |
| ext4 with a journal, on a loop device | 1.15 | 7.5 | 38 | 0.75 |
| XFS, on a loop device | 1.15; 2.59† | **32; 377**† | 127; 463† | 0.87; 2.5† |

In the calm run on XFS the first second had a p99 of 114 ms, and no other passed 7. That stall is not explained.

## The roofline work against earlier commits

*After* is b99c727, and *the switch* is 30c41c3. The switch's `wharf-bench` had a 45 µs `readlink` inside about a tenth of its flushes, which f81fe3c removed.
So the switch was built with the later `tools/bench`, and none of its difference is the benchmark's. Format 1 (5261867) and the baseline (c097384) ran their own.
Each table is from one 32-core guest that ran nothing else. Steal was under 1%, or 1% to 5% where † stands. Every answer was checked, with fresh seeds.

On one 40 GB file, which the two builds used in turn:

| `wharf-bench gateway` | figure | the switch | after |
|---|---|--:|--:|
| `--rate 25000 --faults`, 65 s | p50 | 0.44; 0.41; 0.46 | 0.38; 0.42; 0.42 |
| | **p99** | 1.46; 1.39; 1.70 | 1.13; 1.29; 1.28 |
| | times the floor | 3.4; 3.2; 3.7 | 2.8; 3.1; 3.1 |
| | p99 of the first second | 15; 11; 21 | 7.2; 5.0; 8.5 |
| | longest wait | 24; 20; 31 | 18; 14; 20 |
| | CPU a commit, µs | 166; 159; 179 | 163; 178; 179 |
| | device bytes a commit | 2,125; 2,287; 2,292 | 2,399; 2,395; 2,415 |
| 48 saturated, 30 s | commits/s | 77,156 | 95,910; 100,716 |
| | CPU a commit, µs | 127 | 138; 132 |
| 200 saturated, 25 s | commits/s | 126,459 | 140,981 |
| | CPU a commit, µs | 205 | 165 |
| | longest wait | 53 | 20 |
| | peak of the side files, MB | 371 | 461 |
| 8 cores, 25,000/s with faults, 30 s | p50; p99; p99.9 | 0.52; 2.05; 17 | 0.61; 2.08; 9.7 |
| | CPU a commit, µs | 158 | 170 |

On 2 GB, in turn, each on a fresh load:

| `wharf-bench` | figure | baseline | format 1 | the switch | after |
|---|---|--:|--:|--:|--:|
| `gateway --rate 25000 --faults`, 8 s | p99 | 7.3; 3.8; 7.3 | 5.7; 4.6; 4.9 | | 1.5; 1.3; 1.3 |
| | CPU a commit, µs | 144; 136; 150 | 174; 162; 169 | | 176; 173; 163 |
| `gateway`, 6 s | thousands of commits/s | 42†; 47; 43† | 50; 51; 49 | 75; 76; 73 | 82†; 96†; 99 |
| | CPU a commit, µs | 217; 209; 207 | 159; 155; 160 | 115; 115; 118 | 148; 130; 129 |
| `single-writer`, 2 s | commits/s | | 5,760; 5,574; 5,779 | 5,454; 5,908; 5,403 | 5,216; 5,476; 5,678 |
| `open-commit-close`, 1.5 s | p50 | | 3.1; 3.2; 3.3 | 4.7; 3.5; 3.5 | 4.6; 4.3; 3.8 |
| `reads`, 2 s | thousands of gets/s | | 520; 556; 537 | 454; 580; 456 | 500; 439; 489 |
| `reads --readers 24`, 2 s | millions of gets/s | | 9.1; 8.9; 9.6 | 8.1; 9.0; 7.6 | 8.5; 8.2; 8.1 |
| `scans` | millions of rows/s, forwards | | 6.2; 6.0; 6.3 | 6.0; 6.0; 5.8 | 6.2; 6.0; 6.2 |
| the gateway's load | seconds | 3.3; 2.8; 3.2 | 2.9; 2.9; 2.9 | 7.3; 7.5; 7.5 | 8.1; 7.8; 8.0 |

**What the gains cost, against the switch.** With 48 saturated, a commit takes 4% to 12% more CPU, or 29% in the run with the most steal. At 25,000/s it writes about 5% more to the device.
A load takes 7% longer. On 8 cores p50 was a sixth higher, in one run each. The ranges of the lone writer, the readers, the scans and open-commit-close overlap, though the last has a median 0.8 ms higher.

## What the fixes of 0.2.1 to 0.2.3 cost

Commit 386f9cf (0.2.0) and commit 8118018 ran in turn, three times each, on a 32-core guest with nothing else running. Each run had a new file. These are short bursts.

| `wharf-bench` | 0.2.0 | 0.2.1 |
|---|---|---|
| `gateway --gb 1 --rate 25000 --faults --seconds 12`, p99 | 1.10, 1.15, 1.29 | 1.10, 1.21, 1.18 |
| the same, p99.9 | 4.5, 3.3, 5.8 | 6.4, 4.5, 4.5 |
| `gateway --gb 1 --seconds 6`, thousands of commits/s | 99, 99, 80 | 96, 97, 92 |
| the same, CPU a commit in µs | 127, 128, 155 | 140, 140, 146 |
| `reads --gb 1 --seconds 3`, thousands of gets/s | 667, 640, 675 | 448, 422, 439 |
| `load --gb 0.1 --random`, thousands of rows/s | 113, 107, 103 | 94, 97, 96 |

At commit 3bb7f64, gets that are all cached take 2.2 times as long as in 0.2.0, and joining an idle database takes about 0.25 ms for each MB of its log.

The fixes of 0.2.2 were timed in the same way, commit 423fec9 in turn with 0.2.1:

| `wharf-bench` | 0.2.1 | 0.2.2 |
|---|---|---|
| `gateway --gb 1 --seconds 6`, thousands of commits/s | 97, 96, 98 | 91, 84, 84 |
| the same, p99 | 1.16, 1.18, 1.15 | 1.38, 1.57, 1.56 |
| `reads --gb 1 --seconds 3`, thousands of gets/s | 453, 452, 436 | 437, 460, 433 |

So were those of 0.2.3, commit ed2c195 in turn with 0.2.2. Each get there has a snapshot of its own, which now unblocks `SIGBUS` at both ends.

| `wharf-bench` | 0.2.2 | 0.2.3 |
|---|---|---|
| `gateway --gb 1 --seconds 6`, thousands of commits/s | 73, 90, 83 | 83, 95, 90 |
| the same, p99 | 2.03, 1.39, 1.64 | 1.69, 1.15, 1.34 |
| `reads --gb 1 --seconds 3`, thousands of gets/s | 424, 405, 390 | 294, 298, 311 |

The trailer of 0.2.4 alone, commit 478773f in turn with 8dc70d3: `gateway --gb 1 --seconds 6` made 52, 60 and 47 thousand commits/s against 97, 92 and 94. At 25,000/s with faults, p99 was 2.5, 2.8 and 3.3 ms against 1.25, 1.20 and 1.18.

## What the fixes of 0.2.4 cost

Commit 386f9cf (0.2.0) and commit cffcfff (0.2.4) ran in turn, three times each, on a 32-core guest with nothing else running. They shared one 40 GB file. These are short bursts.

| `wharf-bench` | 0.2.0 | 0.2.4 |
|---|---|---|
| `gateway --gb 40 --rate 25000 --faults --seconds 25`, p99 | 1.25, 1.16, 1.18 | 3.21, 2.69, 3.08 |
| the same, p99.9 | 4.1, 3.5, 2.9 | 8.3, 10.0, 7.9 |
| `gateway --gb 40 --seconds 8`, thousands of commits/s | 90, 107, 86 | 56, 54, 54 |
| `reads --gb 1 --seconds 3`, thousands of gets/s | 711, 707, 659 | 246, 230, 249 |
| `open-commit-close --gb 0.1`, p50 | 4.2, 3.9, 4.3 | 5.8, 5.6, 5.2 |

Most of the commits' cost is the second sync of each flush. Where the disk's syncs set the pace, as on a cloud volume, expect up to twice the wait and half the rate.
The first row's workload also ran for 600 s on cffcfff: 14.5 million commits and 54 log resets, with every answer right.

## Format 3 on a busy host

Before [0.3.0's figures](#release-030), commit 74becbe0 ran three times on 2 GB while the guest's processors waited 71, 198 and 293 s for the host's. The main job had a p99 of 141, 2,550 and
7,650 ms, the cloud volume did not hold the rate, and saturation gave 32,000, 14,000 and 65,000 commits/s. No other release ran beside it, so this does not show whether format 3 suffers more from steal.
Commit e9feb0f8 then held the rate on the cloud volume twice, with a p99 of 22 and 20 ms, and fell behind in a third run that had 68 s of steal.

The main job's p99 is set by its first 15 s or so, while the log is still growing: 2 to 4 ms then, and about 1.2 ms afterwards. The likely cause is that a flush's sync also carries the zeros for the next
segment, which are no longer written directly. Smaller steps, or direct writes again, are the next things to try.

## Release 0.2.0

These were in `docs/performance.md` until 0.4.0, and are of commit b99c727. Everything was built with `-O2 -DNDEBUG`, with default options. Every run checked every answer, and none was wrong. **A figure is from one
run unless several are shown,** and no run is left out. Times are in milliseconds.

The machines are 32-core AMD EPYC guests with 125 GB of memory and ext4 without a journal. Their hosts have other tenants. *Steal* is the time that
the guest's processors waited for the host's, as a share of the time that they ran. It was under 1% unless stated. **‡ marks a second guest,** with Linux 7.3, where runs had
24 of the cores, and the 40 GB file was about 20 million commits old. The floor and the ideal rate are those that `wharf-bench` printed for the same run.

### The main job, in 0.2.0

`wharf-bench gateway --gb 40 --rate 25000 --faults --seconds N`, with 48 processes, on one file that took 178 s to load.

| | 65 s | 65 s | 65 s | 300 s |
|---|--:|--:|--:|--:|
| the file's age, in millions of commits | 2 | 5 | 8 | 23 |
| p50 | 0.38 | 0.42 | 0.42 | 0.41 |
| **p99** | **1.13** | **1.29** | **1.28** | **1.25** |
| the floor's p99 | 0.40 | 0.42 | 0.41 | 0.47 |
| p99.9 | 3.3 | 3.0 | 3.5 | 2.5 |
| p99 of the worst second, always the first | 7.2 | 5.0 | 8.5 | 5.4 |
| longest wait | 18 | 14 | 20 | 16 |
| longest sync | 2.9 | 2.6 | 4.2 | 4.2 |
| CPU a commit, µs | 163 | 178 | 179 | 176 |
| device bytes a commit | 2,399 | 2,395 | 2,415 | 2,415 |
| peak of the side files, MB | 289 | 285 | 294 | 302 |
| log resets | 5 | 5 | 5 | 26 |
| reopening after all are killed | 87 | 110 | 148 | 136 |

The rate held each time. **The 300 s run counts as sustained.** The others span too few log resets, and no report in them finished at its pace.
The aim of 100 µs of CPU a commit is missed.

**The last close took 1.6 and 0.75 s**‡, against an aim of one second. For that, all workers were killed 12 and 20 s into a run, and one process
opened the file, committed once and closed it. The close has to checkpoint all that the log holds.

### Saturated, crowded and on fewer cores, in 0.2.0

`wharf-bench gateway --gb 40`, with the report's snapshot held for three quarters of the run. Only the second and third runs count as sustained.

| run | commits/s | p50 | p99 | p99.9 | longest | CPU, µs | the hardware's limit |
|---|--:|--:|--:|--:|--:|--:|---|
| 48 saturated, 30 s | 95,910 | 0.46 | 1.23 | 2.1 | 6 | 138 | 321,000/s; reaches 30% |
| the same | 100,716 | 0.43 | 1.21 | 2.0 | 7 | 132 | 315,000/s; reaches 32% |
| 200 saturated, 25 s | 140,981 | 1.29 | 3.21 | 4.8 | 20 | 165 | 1,406,000/s; reaches 10% |
| 1,000 at 25,000/s, 35 s | held | 0.49 | 1.23 | 4.1 | 29 | 245 | p99 0.35 |
| 48 at 25,000/s with faults, under `taskset -c 0-7`, 30 s | held | 0.61 | 2.08 | 9.7 | 27 | 170 | p99 0.72 |

The aims of 35% and 20% of the ideal rate are missed, and so is 1.1 ms on 8 cores.

With a reader busy on each of 8 cores for 20 s (`--rate 25000 --situation reads@20:8`), the writers' p99 rose from 2.0 to 18, and their longest wait was 71‡.

### On a cloud volume, in 0.2.0

40 GB, on a simulated volume. A cgroup caps the workers at 3,000 write requests and 125 MB a second, and a preloaded library makes each sync last 1 ms.
Reads and the kernel's own write-back are not capped. These runs spanned two or three log resets, so none counts as sustained.

| run | commits/s | p50 | p99 | p99.9 | longest | longest sync | the hardware's limit |
|---|--:|--:|--:|--:|--:|--:|---|
| 48 at 25,000/s with faults, 45 s | held | 3.4 | **15.2** | 23 | 37 | 4.1 | p99 5.8 |
| the same‡ | held | 2.9 | **11.5** | 17 | 29 | 2.9 | p99 5.9 |
| 48 saturated, 30 s | 31,247 | 1.5 | 2.7 | 3.3 | 9 | 4.1 | 44,300/s; reaches 71% |
| the same‡ | 33,574 | 1.4 | 2.6 | 3.0 | 9 | 3.4 | 44,000/s; reaches 76% |
| the cap alone, with quick syncs: 200 at 25,000/s with faults, 35 s | held | 1.3 | **2.9** | 8.9 | 26 | 21 | |
| the same‡ | held | 1.2 | **3.0** | 39 | 73 | 56 | |

The p99s are within their aims of 23 and 15 ms. The aim of 75% of the ideal rate is missed in one run of two. With the cap alone, the first second had a p99
of 18 and 58, and no other passed 3.4. No floor is given there, since its probe runs into the cap.

### Beside the peers, in 0.2.0

`wharf-bench gateway --gb 2 --seconds 6 --engine E`, saturated and in turn. These are short bursts on small data. Wharf had a fresh load each time, and the peers one each.
[The peers' settings](../docs/reference/benchmarks.md#series) are those of `sqlite-mmap`, `lmdb`, `bdb` and `rocksdb`. † marks a steal of 1% to 5%.

| engine | commits/s | p99 | longest wait | device bytes a commit |
|---|--:|--:|--:|--:|
| Wharf | 82,335†; 96,017†; 99,212 | 1.8; 1.3; 1.2 | 8; 8; 8 | 1,200 |
| RocksDB 7.8.3, threads | 17,081; 17,860; 16,610 | 38; 36; 39 | 258; 254; 260 | 900 |
| Berkeley DB 5.3.28, late sync | 6,180; 7,073; 5,858† | 32; 28; 33 | 66; 48; 51 | 1,900 |
| LMDB 0.9.24 | 1,663; 1,506 | 81; 101 | 339; 354 | 56,400 |
| SQLite 3.40.1, with mmap | 1,146; 1,197 | 638; 638 | 5,839; 5,337 | 23,400 |

### One writer, readers and loads, in 0.2.0

2 GB, freshly loaded for each of three rounds.

| `wharf-bench` | figure | |
|---|---|--:|
| `single-writer`, 2 s | commits/s | 5,216; 5,476; 5,678 |
| `open-commit-close`, 1.5 s | p50 | 4.6; 4.3; 3.8 |
| `reads`, 2 s | thousands of gets/s | 500; 439; 489 |
| `reads --readers 24`, 2 s | millions of gets/s | 8.5; 8.2; 8.1 |
| `scans` | millions of rows/s, forwards | 6.2; 6.0; 6.2 |
| `gateway --rate 25000 --faults`, 8 s | p99 | 1.52; 1.34; 1.29 |
| the gateway's load | seconds | 8.1; 7.8; 8.0 |

On the aged 40 GB file, a scan read 5.7 million rows a second once the file was cached‡.

### Other file systems, in 0.2.0

`wharf-bench gateway --gb 2 --rate 25000 --faults --seconds 25`, each on a fresh load. An image on a loop device adds to every write and sync. The rate held each time, in a burst.

| file system | p50 | p99 | p99 of the first second | longest wait | the floor's p99 |
|---|--:|--:|--:|--:|--:|
| ext4 with a journal, on a loop device | 1.11 | 5.1 | 26 | 36 | 0.87 |
| XFS, on a loop device | 0.94 | 3.6 | 14 | 25 | 0.69 |

### Bystanders, in 0.2.0

1 GB at 25,000/s with no report, as [situations](../docs/reference/benchmarks.md#situations) 3 s apart. The figures are the bystanders' p99 in two runs. The second‡ had a steal of 1.3%.

| beside | before | during | after | it took |
|---|--:|--:|--:|--:|
| `many-keys` | 1.4; 5.7 | 1.7; 2.0 | 0.9; 1.1 | 0.3 s each |
| `many-bytes` | 0.9; 1.1 | **2.8; 7.7** | 0.9; 1.4 | 1.0 s each |
| `wharf backup` | 0.9; 1.3 | **7.3**; 2.5 | 1.0; 0.9 | 4.4; 4.5 s |
| `wharf restore` | 1.0; 0.9 | 1.6; 1.2 | 1.0; 0.8 | 13; 13 s |
| `wharf compact`, in the second run | 0.8 | 1.0 | 0.9 | not done when we ended it at 40 s |

The aim is at most twice the p99 before. A 100 MB transaction misses it, and so did one backup. The bystanders of the two large transactions are the billing
workers. The longest wait of any other writer was about a second, as long as the 100 MB transaction.

### On a busy host, in 0.2.0

These runs‡ met minutes when the host was short of processors, and other jobs ran on the guest's eight spare cores during some. All are at 25,000/s.

| run | steal | the rate held | p50 | p99 | longest | the floor's p99 |
|---|--:|---|--:|--:|--:|--:|
| the main job, 65 s | 10% | yes | 0.56 | **13** | 84 | 0.67 |
| the same on 8 cores, 30 s | 3% | yes | 0.92 | **9.8** | 35 | 1.4 |
| 1,000 processes on 40 GB, no faults, 30 s | 36% | yes | 2.1 | **11** | 117 | 1.1 |
| 2 GB with faults, 25 s | 23% | yes | 0.99 | **153** | 275 | 0.69 |
| the same on journalled ext4, on a loop device | 3%; 5% | yes | 1.7; 2.0 | **23; 66** | 55; 138 | 2.6; 1.5 |
| the same on XFS, on a loop device | 3%; 28% | yes; **no** | 1.6; 872 | **9.8; 3,154** | 38; 3,319 | 1.6; 2.4 |
| 2 GB, all writers, with large transactions for 17 s of 37 | 23% | yes | 7.1 | **2,315** | 2,608 | 0.75 |
| 2 GB, no faults, 8 s | 15% | yes | 0.84 | **28** | 61 | 0.77 |

The last two were also meant to run commands beside the gateway, but were given a wrong path, and so ended as failed runs.

### What is slow, in 0.2.0

- Bulk loads pass through the log. On 2 GB they take 2.7 times as long as format 1's.
- Gets are about a tenth slower than format 1's, and opening, committing once and closing takes about 1 ms longer.
- Every page that is read is copied and checksummed, so large values are read more slowly than in LMDB.
- Readers that fill every core delay the writers. [Leave some cores free](busy-cores.md).
- A disk that other tenants share can have slow hours. One took format 1's p99 from 2 to 208 ms, and a probe with no engine to 125.

### Not measured, in 0.2.0

These were not timed on this commit. [Format 1's figures](#the-gateway-on-40-gb) cover most of them.

- Any run over 300 s, and so a snapshot held for an hour, or the longest wait in half an hour.
- A real cloud volume, data larger than memory, and the peers on more than 2 GB.
- Reads and loads beside LMDB's, and gets from a file after hours of changes.
- The highest rate that keeps p99 within 10 ms, deferred commits, and writers under a CPU limit.
- Bursts, slow transactions, one very hot key, other shapes of data, and the C, Python and LMDB interfaces.

## Release 0.3.0

These were in `docs/performance.md` until 0.4.0. The builds, the checks and the machines are as [for 0.2.0](#release-020).

`wharf-bench gateway --gb 40 --rate 25000 --faults --seconds 65` ran three times on commit df62781a, with no warm-up. The rate held. Each run spanned seven log resets, which is too few to count as sustained.

| | first | second | third |
|---|--:|--:|--:|
| p50 | 0.48 | 0.47 | 0.46 |
| **p99** | **2.23** | **1.97** | **1.85** |
| the floor's p99 | 0.36 | 0.37 | 0.41 |
| p99.9 | 5.1 | 4.5 | 3.9 |
| longest wait | 27 | 22 | 17 |
| peak of the side files, MB | 696 | 730 | 730 |

Commit 005f3f0 (0.2.4) and commit 98eac912 (0.3.0) ran in turn, three times each, on a 32-core guest with nothing else running. Steal was at most 2%. These are short bursts on small files, with no warm-up.

| `wharf-bench` | 0.2.4 | 0.3.0 |
|---|---|---|
| **`gateway --gb 4 --rate 25000 --faults --seconds 40`, p99** | 2.52, 2.69, 3.34 | **2.49, 2.75, 2.52** |
| the same, p50 | 0.69, 0.74, 0.81 | 0.51, 0.46, 0.42 |
| the same, p99.9 | 5.4, 6.0, 12.3 | 7.7, 6.5, 7.6 |
| the same, the floor's p99 | 0.44, 0.39, 0.46 | 0.53, 0.37, 0.45 |
| the same, µs of CPU a commit | 196, 198, 205 | 183, 175, 166 |
| the same, device bytes a commit | 2,133; 2,092; 2,159 | 2,940; 3,275; 3,332 |
| the same for 15 s [on a cloud volume](#on-a-cloud-volume-in-020), p99 | falls behind, at 17,000/s | 43, 23, 20 |
| `gateway --gb 4 --seconds 12`, thousands of commits/s | 44, 58, 55 | 70, 64, 76 |
| `single-writer --gb 0.25`, commits/s | 2,862; 2,921; 2,447 | 4,110; 4,636; 4,472 |
| `reads --gb 0.25`, thousands of gets/s | 279, 301, 281 | 951, 845, 891 |
| `open-commit-close --gb 0.25`, p50 | 5.8, 5.4, 6.0 | 7.2, 8.3, 7.8 |
| `gateway --gb 0.25 --seconds 3`, thousands of commits/s | | 66, 63, 73 |
| the same with `--engine wharf-records` | | 52, 59, 69 |

The log grows, and is filled with zeros, for about the first 15 s of the main job. Sampled seconds had a p99 of 2.0 to 4.2 in that time. Afterwards most had 0.9 to 1.6, and the worst 6.8.
Opening, committing once and closing is a third slower than in 0.2.4. Opening beside thousands of other handles is slower too, since each handle holds more file locks.

## Release 0.4.0

These were in `docs/performance.md` until 0.5.0.

The machines are 32-core AMD EPYC guests with 128 GiB of memory and ext4 without a journal, which ran nothing else. Their hosts have other tenants. *Steal* is the time that
the guest's processors waited for the host's, as a share of the time that they ran. Everything was built with `-O2 -DNDEBUG`, with default options. Every run checked every answer, and none was wrong.
No run is left out, and times are in milliseconds. [Running the benchmarks](../docs/reference/benchmarks.md) defines the workload and the terms.

**No run here counts as [sustained](../docs/reference/benchmarks.md#the-figures).** None had a warm-up, and each began with a new log, which is filled with zeros as it grows. That takes about 15 s of the main job, and slows the short runs most.

### The main job, in 0.4.0

`wharf-bench gateway --gb 40 --rate 25000 --faults --seconds 96`, with 48 processes, on commit 20c8c17e. The three runs shared one file, which took 203 s to load.

| | first | second | third | aim |
|---|--:|--:|--:|---|
| p50 | 0.42 | 0.43 | 0.45 | |
| **p99** | **1.34** | **1.34** | **1.44** | twice the floor: missed |
| the floor's p99 | 0.40 | 0.35 | 0.42 | |
| p99.9 | 2.9 | 2.7 | 2.9 | 3: met |
| p99 of the worst second, always the first | 4.9 | 6.4 | 3.3 | |
| longest wait | 13 | 15 | 12 | |
| arrivals dropped or left out | 3.6% | 3.0% | 2.4% | under 5% |
| CPU a commit, µs | 168 | 170 | 173 | 100: missed |
| device bytes a commit | 3,343 | 3,393 | 3,393 | |
| peak of the side files, MB | 705 | 713 | 763 | |
| log resets | 12 | 12 | 11 | |
| reopening after all are killed | 281 | 239 | 344 | |
| steal, with the runs of the next section | 0.6% | 1.1% | 1.8% | |

The rate held each time, and the checkpoint backlog did not grow. The runs fall short of sustained only because no 60 s report finished at its pace; the faults hit the report too.
The journal has [the budget of a commit's wait](flush-budget.md#the-budget).

### Saturated, crowded and on a cloud volume, in 0.4.0

These short bursts of `wharf-bench gateway --gb 40` followed each run above, on the same file and commit.

| options | figure | first | second | third | the hardware's limit | aim |
|---|---|--:|--:|--:|--:|---|
| `--seconds 8` | commits/s | 78,045 | 79,452 | 79,888 | about 320,000 | 130,000: missed |
| | p99 | 1.6 | 1.5 | 1.4 | | |
| `--processes 200 --seconds 8` | commits/s | 121,110 | 110,875 | 116,576 | about 1,000,000 | 250,000: missed |
| | p99 | 3.3 | 3.8 | 3.4 | | |
| `--processes 200 --rate 100000 --faults --seconds 10` | p99 | 32 | 38 | 112 | 0.45 | 3: missed |
| | p50 | 1.2 | 1.6 | 9.3 | | |
| | the rate held | yes | yes | **no** | | |
| `--rate 25000 --faults --seconds 12`, on the cloud volume | p99 | 21 | 24 | 22 | 5.6 | twice the floor: missed |
| | p50 | 4.0 | 4.3 | 4.5 | | |
| | the rate held | **no** | yes | yes | | |

The cloud volume is simulated. A cgroup caps the workers at 3,000 write requests and 125 MB a second, and a preloaded library makes each sync last 1 ms. Reads and the kernel's own write-back are not capped.
In its first run no wait passed 46 ms, but the faults took over 5% of the arrivals. [Single, longer runs on 2 GB](flush-budget.md#what-is-left) did better in all four cases.

### Against 0.3.0, in 0.4.0

Commit 7bd5ec8d (0.3.0) and commit 69c7b2d6 ran in turn, three times each, and each on its own file of `--gb 4`. These are short bursts. Steal was at most 0.6%.

| `wharf-bench` | 0.3.0 | 0.4.0 |
|---|---|---|
| **`gateway --rate 25000 --faults --seconds 25`, p99** | 2.36; 1.95; 2.16 | **1.33; 1.47; 1.31** |
| the same, p99.9 | 12.5; 9.2; 10.5 | 3.1; 3.4; 3.5 |
| the same, the floor's p99 | 0.46; 0.50; 0.39 | 0.43; 0.40; 0.39 |
| the same, µs of CPU a commit | 178; 169; 175 | 167; 168; 161 |
| the same, device bytes a commit | 3,265; 3,465; 3,518 | 3,548; 3,614; 3,713 |
| the same for 8 s on the cloud volume, p99 | 25; 37; 24 | 19; 19; 20 |
| `gateway --seconds 6`, thousands of commits/s | 70; 61; 69 | 85; 82; 77 |
| the same, µs of CPU a commit | 185; 203; 193 | 117; 124; 126 |
| `single-writer --seconds 1.5`, commits/s | 4,337; 4,097; 4,216 | 4,968; 4,978; 4,100 |
| the same, the ideal rate | 8,495; 6,854; 7,360 | 7,039; 8,035; 5,252 |
| `open-commit-close --seconds 1`, p50 | 6.9; 7.5; 7.5 | 5.8; 6.4; 6.3 |

### Pipelines and the feed, in 0.4.0

`wharf-bench gateway --gb 4`, on commit 69c7b2d6, in three short bursts each.

| options | figure | | aim |
|---|---|---|---|
| `--processes 12 --deferred 1024 --batch 32 --seconds 6` | thousands of commits/s | 388; 350; 279 | 500: missed |
| | the same in the best second | 482; 442; 347 | |
| `--pause 2.5 --situation feed@4` | thousands of commits/s, the mean of before and after | 85; 90; 86 | |
| | the same with every table [fed](../docs/guide/feed.md), and a consumer | 65; 61; 58 | |
| | the feed's cost | 23%; 32%; 32% | 15%: missed |
| `--rate 25000 --pause 0.5 --situation feed@4:faults` | p99 from a commit's return to its consumer | 0.23; 0.25; 0.29 | 5: met |
| | the writers' p99 meanwhile | 1.3; 1.6; 1.6 | |

### Figures on other pages, in 0.4.0

These were taken on the same kind of guest, while 0.4.0 was being made.

| subject | commit | result |
|---|---|---|
| [Standbys](standbys-relay.md#figures) | b8f32e8e | Lag and failover meet their aims. A quorum misses its rate and its p99 |
| [Thousands of processes](crowds.md#what-each-change-gave) | near d2e1ead7 | Idle ones cost little, and opening beside them is quick. 4,000 workers miss their p99 |
| [Short-lived programs](short-and-small.md#open-commit-once-close) | near d2e1ead7 | Slower than on SQLite alone, and quicker in a crowd |
| [Data larger than memory](sweeps-beyond-memory.md#figures) | near f51f63f4 | The main job held its rate in bursts, on five times its memory |
| [Gets against LMDB](point-reads.md#against-lmdb) | 0.3.0 | Half to three quarters of LMDB's rate. The aim is to match it |
| [SQLite's programs](../docs/guide/sqlite.md#speed) | see the page | Far shorter waits, and a higher rate where syncs are slow |
| [Node](../docs/reference/node.md#speed) | c7d2c8b6 | Several times the commits of `lmdb` across processes, and fewer updates within one |

## Release 0.5.0

These were in `docs/performance.md` until 0.6.0, and "this release" means 0.5.0.

**At 25,000 durable commits/s on 16 GB, while workers are killed and paused, p99 was 1.7 ms in the one run on a quiet host.** That is four times the least that the hardware allows, and the aim is twice.
In the other two runs the host was short of processors, and p99 was 0.35 s and 4.8 s.

The machines are 32-core AMD EPYC guests with 128 GiB of memory and ext4 without a journal, which ran nothing else. Their hosts have other tenants. *Steal* is the time that
the guest's processors waited for the host's, as a share of the time that they ran. Everything was built with `-O2 -DNDEBUG`, with default options.

Unless a table says otherwise, this release and 0.4.0 (commit d367a45d) ran in turn, three times each, with seeds 1 to 3. Each had its own file, loaded once. Every run checked every answer, and none was wrong.
No run is left out, and times are in milliseconds. [Running the benchmarks](../docs/reference/benchmarks.md) defines the workload and the terms, and the journal has [earlier releases' figures](#release-040).

**No run here counts as [sustained](../docs/reference/benchmarks.md#the-figures).** None had a warm-up, and each began with a new log, which is filled with zeros as it grows. That takes about 15 s of the main job, and slows the short runs most.

### The main job, in 0.5.0

`wharf-bench gateway --gb 16 --rate 25000 --faults --seconds 40`, with 48 processes, on commit 43840270. The aims are for 40 GB, but two such files did not fit on the disk.

| | first | second | third | aim |
|---|--:|--:|--:|---|
| steal, over the whole round | 8% | 0.7% | 70% | |
| p50 | 0.43 | 0.44 | 470 | |
| **p99** | **348** | **1.72** | **4,832** | twice the floor: missed |
| the floor's p99 | 0.92 | 0.44 | 1.82 | |
| p99.9 | 453 | 5.9 | 5,167 | 3: missed |
| p99 of each of the last 20 seconds | 0.9 to 1.2 | 0.9 to 1.3 | 1.5 to 5,167 | |
| longest wait | 519 | 20 | 5,218 | |
| arrivals dropped or left out | 3.4% | 1.4% | 22% | under 5% |
| the rate held | yes | yes | **no** | |
| CPU a commit, µs | 172 | 170 | 192 | 100: missed |
| device bytes a commit | 3,328 | 3,365 | 2,400 | |
| peak of the side files, MB | 671 | 738 | 621 | |
| reopening after all are killed | 335 | 329 | 461 | |
| p99 of 200 processes at 100,000/s with faults, in the next 8 s | 57 | 22 | 3,590, and fell behind | 3: missed |

**These runs cannot show whether this release is quicker or slower than 0.4.0 at the main job.** Between them, 0.4.0 had a p99 of 1.59, 40 and 562, at a steal of 22%, 11% and 67%, and held the rate each time.
It took 174, 172 and 202 µs of CPU a commit. With 200 processes it fell behind each time, with a p99 of 3,657, 1,661 and 6,107.
The journal has [where the slowest commits spend their time](tail.md), from single runs on 40 GB.

A further comparison on 4 GB, of commit a21fe853, ran for 30 s with one seed and a new file each time. Steal was at most 1.3%. Only the p99 of each of the first 27 seconds was kept:

| | 0.4.0 | this release |
|---|---|---|
| p99 of the median second | 1.70; 1.64; 1.52 | 1.75; 1.64; 3.83 |
| p99 of the worst second | 4.10; 6.03; 11.67 | 7.54; 6.42; 37.75 |

So this release is no quicker at the main job. Steal does not explain its third run, and the cause is not known.

### Saturated, crowded and on a cloud volume, in 0.5.0

These are short bursts of `wharf-bench gateway --gb 4` on another guest, where steal was at most 1.4%. They are of commit 14878e6a, which still had [two changes to the log's zeroing](tail.md#a-growing-log) that were then taken out.

| options | figure | 0.4.0 | this release | aim |
|---|---|---|---|---|
| `--seconds 5` | thousands of commits/s | 82; 83; 82 | 84; 85; 83 | 130: missed. The hardware allows about 300 |
| | p99 | 1.4; 1.4; 1.4 | 1.3; 1.3; 1.3 | |
| | CPU a commit, µs | 130; 123; 127 | 121; 119; 129 | |
| `--processes 200 --seconds 5` | thousands of commits/s | 106; 133; 123 | 145; 146; 138 | 250: missed. The hardware allows about 1,000 |
| | p99 | 4.2; 2.9; 3.1 | 3.0; 2.9; 3.0 | |
| `--processes 200 --rate 100000 --faults --seconds 8` | p99 | 29; 11; 15 | 11; 7.5; 15 | 3: missed |
| `--rate 25000 --faults --seconds 8`, on the cloud volume | p99 | 19; 18; 22 | 21; 21; 20 | 11, twice the floor: missed |
| | p50 | 3.8; 3.8; 4.5 | 4.1; 4.2; 4.3 | |
| `--rate 25000 --pause 2 --situation many-keys@3` | the bystanders' p99 beside transactions of 10,000 keys | 2.3; 2.2; 2.6 | 2.3; 2.1; 2.6 | twice that without: met |
| | the same before them | 3.2; 1.8; 1.7 | 2.2; 1.9; 2.3 | |
| | the same after them | 1.2; 1.3; 1.5 | 1.6; 1.5; 1.4 | |
| | p99 of all writers, most of whom conflict with them | 133; 134; 147 | 133; 141; 189 | |
| `single-writer --seconds 1.5`, in place of `gateway` | commits/s | 5,180; 5,120; 4,754 | 5,092; 4,842; 5,048 | the ideal rate over 1.3: missed |
| | the ideal rate | 7,121; 6,985; 7,520 | 7,840; 8,912; 8,830 | |
| | p99 | 0.73; 0.72; 0.81 | 0.83; 0.97; 0.76 | |

Every fixed rate held. The one load of 4 GB took 3.8 s, against 22 s in 0.4.0. On the main job's guest, 16 GB took 53 s, partly beside 0.4.0's load.

The cloud volume is simulated. A cgroup caps the workers at 3,000 write requests and 125 MB a second, and a preloaded library makes each sync last 1 ms. Reads and the kernel's own write-back are not capped.

### Figures on other pages, in 0.5.0

These were taken on the same kind of guest, while this release was being made. Many are from one short run, and each page gives its method.

| subject | result | aim |
|---|---|---|
| [Gets](prints.md#against-lmdb) | 0.72 to 0.82 of LMDB's rate on 4 GB, and 0.55 to 0.70 on an aged file | LMDB's rate: missed |
| [Loads](written-once.md#figures) | 500 to 940 MB/s if sorted, which beats LMDB. Random values of 100 KB load at half its rate | |
| [Pipelined commits](turn-budget.md#each-change-alone) | 375,000 a second on 2 GB | 500,000: missed |
| [The feed](turn-budget.md#each-change-alone) | It takes 22% off the saturated rate | 15%: missed |
| [Bystanders](turn-budget.md#bystanders) | Their p99 is unchanged by a compaction, 2.4 times as long beside a backup, and four times beside a transaction of 100 MB | twice: missed in two |
| [A quorum](quorum-latency.md#figures), on one shared disk | p99 of 4.3 to 5.0 at 25,000/s with faults, and 44,000 to 45,000 commits/s saturated | 2.5 and 50,000: missed |
| | A failover takes 0.54 s | 0.7 s: met |
| [The archive](archive.md#figures) | It lags by at most 1.1 s, or 1.2 [on a busy host](#timing-050-on-a-busy-host) | 2 s: met |
| | The writers' p99 is 1.5 times as long, and more if it shares their disk | 1.2 times: missed |

There are also figures for [a quorum on three machines](quorum-on-real-machines.md), [thousands of processes](crowds.md), [SQLite's programs](../docs/guide/sqlite.md#speed) and [Node](../docs/reference/node.md#speed).

## Timing 0.5.0 on a busy host

[The main job's runs](#the-main-job-in-050) met a busy host, and were not repeated. That steal caused their slow spells is our reading: it was counted for each round, and not by the second.
This release's first run was slow for its first 5 s only, just after a run of 0.4.0 that had fallen behind. The floor, which has no engine, rose in both.

The last round ended with two minutes beside an archiver, on 2 GB at 25,000/s with faults, with the archive in memory. It was to show whether [the kept log's growth](archive.md#figures) raises the writers' p99, and it could not.
At 70% steal, p99 was 495 and 772 ms in two periods before the archiver began, and 377 to 4,261 in four after. Still, the archive lagged by at most 1.23 s, had no gap, and restored the right rows.
Its base was restored at 456 MB/s, and 2.9 million more commits added 5.2 s.

## Release 0.6

These were in `docs/performance.md` until 0.9.0.

**This section is of release 0.6, at commit f44051864,** and was not measured again.
That commit was built with `-O2 -DNDEBUG`, and ran with default options.
The machines are 32-core AMD EPYC guests with 128 GiB of memory and ext4 without a journal, which ran nothing else. The runs on 40 GB shared one guest, and those on 2 GB another.
Their hosts have other tenants. *Steal* is the time that the guest's processors waited for the host's, as a share of the time that they ran.

Unless stated, everything ran three times, with seeds 601 to 603, and a cell gives the three runs in order. No run is left out, and times are in milliseconds. Every run of `wharf-bench` checked every answer, and none was wrong.
[Running the benchmarks](../docs/reference/benchmarks.md) defines the workload and the terms, and the journal has [earlier releases' figures](performance-history.md).

**Only one run here counts as [sustained](../docs/reference/benchmarks.md#the-figures).** None had a warm-up, and each began with a new log. Under the main job a log [grows for about eight minutes](narrow-window.md), to some 700 MB, and no run lasted that long.

### The main job, in 0.6

This is `wharf-bench gateway --gb 40 --rate 25000 --faults`, with 48 processes. The file was loaded once, in 151 s.

| | the local disk, 125 s | a cloud volume, 65 s | aim |
|---|---|---|---|
| p50 | 0.43; 0.45; 0.44 | 3.5; 4.3; 4.0 | |
| **p99** | **1.16; 1.20; 1.18** | **18.1; 20.4; 19.1** | twice the floor: missed on both |
| the floor's p99 | 0.42; 0.38; 0.38 | 5.9; 5.8; 5.8 | |
| p99.9 | 2.8; 2.4; 2.6 | 28; 31; 28 | 3 on the local disk: met |
| longest wait | 56; 13; 14 | 49; 54; 48 | |
| arrivals dropped or left out, % | 3.6; 3.1; 3.3 | 3.1; 3.6; 3.1 | under 5: met |
| the rate held | yes; yes; yes | yes; yes; yes | met |
| log resets | 68; 68; 68 | 29; 29; 29 | |
| sustained | no; no; yes | no; no; no | |
| CPU a commit, µs | 173; 185; 182 | 201; 217; 209 | 100: missed |
| device bytes a commit | 3,326; 3,491; 3,576 | 2,289; 2,333; 2,457 | |
| peak of the side files, MB | 310; 319; 319 | 159; 159; 160 | |
| reopening after all are killed | 206; 174; 200 | 110; 167; 122 | |
| steal, % | 0.1; 0.1; 0.1 | 0.7; 0.4; 0.4 | |

Checkpoints kept up in all six runs. Five are not sustained only because no report finished its 60 s at full pace. The faults strike the report too, and kill about seven reports in ten.

The cloud volume is simulated. A cgroup caps the workers at 3,000 write requests and 125 MB a second, and a preloaded library makes each sync last 1 ms. Reads and the kernel's own write-back are not capped.

The journal says where [the rest of the wait](tail-budgets.md) and [the processor time](cpu-budget.md#what-is-left) go.

### Saturated and crowded, in 0.6

These are bursts of `wharf-bench gateway`. Every fixed rate held.

| options | commits/s | p99 | p99 of the median second | CPU a commit, µs | steal, % | aim |
|---|---|---|---|---|---|---|
| `--gb 40 --seconds 15` | 94,604; 85,216; 85,132 | 1.0; 1.3; 1.3 | 0.9; 1.3; 1.2 | 111; 134; 129 | 0.2; 0.5; 0.3 | 130,000/s: missed. The hardware allows about 300,000 |
| `--gb 40 --processes 200 --seconds 15` | 149,622; 115,525; 129,592 | 3.2; 3.7; 3.5 | 3.0; 3.6; 3.2 | 157; 173; 163 | 0.1; 2.7; 1.4 | 250,000/s: missed. The hardware allows about 1,100,000 |
| `--gb 40 --processes 200 --rate 100000 --faults --seconds 20` | 99,742; 99,370; 99,503 | 56; 20; 14 | 13; 7.1; 2.9 | 177; 183; 169 | 5.2; 2.1; 0.7 | p99 of 3: missed |
| `--gb 2 --deferred 512 --batch 32 --seconds 3`, a pipeline | 285,184; 277,536; 291,207 | 30; 35; 39 | | 54; 55; 54 | 0.7; 1.8; 0.4 | 500,000/s: missed |
| `--gb 2 --processes 4000 --rate 25000 --seconds 10` | 24,990; 24,993; 24,966 | 108; 7.9; 16 | 1.1; 1.1; 0.9 | 276; 270; 260 | 2.1; 2.9; 0.5 | 1.5 times the p99 of 48 processes: missed |

### Against earlier releases, in 0.6

The versions ran in turn on 2 GB, in an order that changed with each round. Each had its own `wharf-bench`, and its own file, loaded once.
0.5.0 is commit e1f741ed and 0.2.4 is 005f3f0. The baseline is c097384, the first commit that ran the gateway. † marks a steal of 1% to 5%, and ‡ one of 5% to 17%. An empty cell was not measured.

| options of `gateway` | figure | 0.6 | 0.5.0 | 0.2.4 | the baseline |
|---|---|---|---|---|---|
| `--rate 25000 --faults --seconds 20` | **p99** | **0.98; 1.13; 1.28** | 1.33; 1.25; 1.75† | 2.39; 2.79; 2.79 | 2.95; 3.77; 3.70 |
| | the floor's p99 | 0.38; 0.38; 0.39 | 0.41; 0.37; 0.43 | 0.36; 0.37; 0.49 | |
| | p50 | 0.36; 0.41; 0.44 | 0.43; 0.42; 0.52 | 0.61; 0.72; 0.75 | 0.70; 0.77; 0.80 |
| | p99.9 | 3.0; 3.8; 3.5 | 3.8; 3.0; 4.0 | 9.8; 7.1; 12 | 9.2; 15; 12 |
| | CPU a commit, µs | 149; 164; 172 | 170; 170; 192 | 190; 207; 211 | 123; 129; 132 |
| | device bytes a commit | 3,151; 3,188; 3,046 | 3,789; 4,107; 3,579 | 2,305; 2,381; 2,310 | 3,288; 3,336; 3,385 |
| | peak of the side files, MB | 151; 159; 151 | 663; 705; 679 | 252; 281; 281 | 107; 115; 128 |
| | reopening | 94; 97; 131 | 184; 182; 484 | 84; 91; 104 | 89; 75; 128 |
| the same for 8 s, on the cloud volume | p99 | 19.7; 17.3; 17.0 | 18.1; 18.1; 19.9 | 2,617; 2,416; 2,483 | |
| `--seconds 6` | thousands of commits/s | 93; 85; 92 | 63‡; 99; 86 | 46†; 26‡; 57 | 42†; 25‡; 40‡ |
| `--processes 200 --seconds 5` | thousands of commits/s | 140†; 147†; 137† | 121†; 108†; 116 | | |
| `--processes 200 --rate 100000 --faults --seconds 8` | p99 | 21†; 10; 18 | 17; 9.3; 36‡ | | |

Every fixed rate held, except that 0.2.4 made only about 17,000 commits/s on the cloud volume.
Against 0.5.0, the main job's p99 was lower in each round, though the two ranges overlap, and 200 saturated processes made about a fifth more commits. The other three workloads show no clear change.
Runs of 20 s favour 0.6, since 0.5.0 spends its first 15 s growing its log. The baseline still takes the least CPU at 25,000/s.

### Beside the peers, in 0.6

This is `wharf-bench gateway --gb 2 --seconds 6 --engine E`, saturated, in turn with the versions above. These are short bursts on small data.
[The peers' settings](../docs/reference/benchmarks.md#series) are those of `rocksdb`, `bdb`, `lmdb` and `sqlite-mutex`. RocksDB and PostgreSQL were loaded afresh for each run, and the others once.

| engine | commits/s | p99 | CPU a commit, µs | Wharf's median rate over theirs |
|---|---|---|---|--:|
| **Wharf** | **93,257; 85,290; 91,724** | 1.1; 1.3; 1.0 | 108; 130; 112 | |
| PostgreSQL 15.18, a server | 20,216; 21,139; 18,091 | 36; 35; 41 | 489; 467; 509 | 4.5 |
| RocksDB 7.8.3, with threads in one process | 17,238; 13,762; 16,544 | 38; 47; 39 | 214; 278; 223 | 5.5 |
| Berkeley DB 5.3.28 | 6,359†; 5,297; 6,027† | 30; 37; 32 | 646; 814; 698 | 15 |
| LMDB 0.9.24 | 1,504; 1,206†; 1,093‡ | 94; 178; 239 | 392; 599; 632 | 76 |
| SQLite 3.40.1 | 985; 929†; 940 | 570; 747; 830 | 926; 1,003; 996 | 98 |

PostgreSQL ran after the others in each round, under `pgbench` with 48 clients and a warm-up of 2 s. Each of the three write transactions was one call of a stored function, over a Unix socket.
It had no report, only its final sums were checked, and its steal was not recorded. [On an earlier guest](#beside-the-peers-in-020), LMDB made 1,600 commits/s, and SQLite without the mutex 1,200.

The next rows ran in turn too, for 2 s each, and their steal was not recorded. The reads are of the gateway's files, and SQLite has the settings of `sqlite`.

| `wharf-bench` | figure | Wharf | the peer | aim |
|---|---|---|---|---|
| `single-writer` | commits/s | 5,153; 6,031; 5,506 | SQLite: 5,797; 5,702; 4,835 | above SQLite: missed, as they are level |
| | the ideal rate | 7,330; 8,349; 7,580 | 6,226; 6,338; 7,891 | the ideal rate over 1.3: missed, at 1.4 |
| | p99 | 0.66; 0.46; 0.59 | 0.30; 0.29; 0.40 | |
| `reads --readers 1` | thousands of gets/s | 472; 391; 481 | LMDB: 818; 532; 647 | LMDB's rate: missed |
| the same with `--uniform` | | 326; 265; 284 | 489; 362; 536 | missed |
| `reads --readers 32` | millions of gets/s | 12.9; 5.9; 11.0 | 18.1; 12.7; 18.4 | missed |
| the same with `--uniform` | | 10.6; 4.7; 8.7 | 14.9; 9.3; 15.2 | missed |

A lone writer of 0.2.4 made 3,091, 2,761 and 2,624 commits/s. In their first 2 s, Wharf's readers have 0.46 to 0.74 of LMDB's rate. They get quicker once they are warm, as [one earlier run](cpu-budget.md#gets) shows.

### The feed and large transactions, in 0.6

These are [situations](../docs/reference/benchmarks.md#situations) of `wharf-bench gateway --gb 2 --pause 2`. The last two shared a run at `--rate 25000`.

| situation | figure | before | during | after | aim |
|---|---|---|---|---|---|
| `feed@3`, saturated | thousands of commits/s | 86; 89; 87 | 74; 75; 78 | 92; 90; 98 | 15% off: missed, at 16% to 17% of the mean before and after |
| `many-keys@3`, transactions of 10,000 keys | the bystanders' p99 | 1.8; 2.1; 2.2 | 2.3; 7.7; 3.2 | 1.0; 1.1; 1.1 | twice that without: missed |
| | p99 of all writers, most of whom conflict with them | | 130; 132; 111 | | |
| `many-bytes@3`, transactions of 100 MB | the bystanders' p99 | 1.0; 1.1; 1.1 | 4.3; 6.6; 6.0 | 1.0; 1.0; 1.0 | twice that without: missed |
| | p99 of all writers | | 747; 747; 696 | | |

The last two were then repeated four times in turn with 0.5.0, on a third and busier guest, each time just after a fresh load. Release 0.6 shows no loss, though the runs vary widely.

| | 0.6 | 0.5.0 |
|---|---|---|
| the bystanders' p99 during `many-keys@3` | 2.3; 2.1; 4.7; 3.5 | 4.5; 5.5; 4.5; 1.5 |
| in the pause after it | 0.9; 1.3; 1.6; 1.0 | 1.8; 3.8; 1.9; 1.2 |
| during `many-bytes@3` | 1.9; 2.3; 4.0; 3.4 | 8.4; 12; 18; 3.1 |
| steal, % | 0.4; 0.4; 5.7; 1.7 | 1.3; 7.5; 5.6; 0.8 |

### Figures on other pages, in 0.6

**These are of earlier commits,** and those marked § are from before the changes of 0.6. Many are from one short run, and each page gives its method.

| subject | result | aim |
|---|---|---|
| [Warm gets](cpu-budget.md#gets) | One reader has LMDB's rate on 4 GB, and 32 have 0.85 of it. [On an aged file](prints.md#against-lmdb), short runs had 0.55 to 0.70§ | LMDB's rate: met only by one reader of a fresh file |
| [Loads](written-once.md#figures) | 500 to 940 MB/s if sorted, which beats LMDB§. [Random values of 100 KB](shapes-of-work.md#figures) load at 0.73 of its rate | |
| [Bystanders](turn-budget.md#bystanders) | Their p99 is unchanged by a compaction, and 2.4 times as long beside a backup§ | twice: missed for a backup |
| [A quorum](standbys-and-history-targets.md#the-patrol-and-the-quorum-again), on one shared disk | p99 of 5.0 at 25,000/s, and 37,000 to 42,000 commits/s saturated | 2.5 and 50,000: missed |
| | [A failover](quorum-latency.md#figures) takes 0.54 s§ | 0.7 s: met |
| [The archive](archive.md#figures) | It lags by at most 1.1 s, or 1.2 [on a busy host](#timing-050-on-a-busy-host)§ | 2 s: met |
| | [The writers' p99](standbys-and-history-targets.md#the-writers-beside-an-archiver) is 1.5 times as long for ten seconds, and then 1.1 to 1.2 times. It is more if the archive shares their disk | 1.2 times: missed at first |

The journal lists each aim for [scale](scale-targets.md), with an hour's run of 1,000 processes, and for [standbys and history](standbys-and-history-targets.md).
There are also figures for [XFS](tail-budgets.md#xfs), [a quorum on three machines](quorum-on-real-machines.md), [SQLite's programs](../docs/guide/sqlite.md#speed) and [Node](../docs/reference/node.md#speed).

### What is slow, in 0.6

- A host that is short of processors [can take p99 to seconds](#the-main-job-in-050). With [every core busy](tail-budgets.md#busy-cores) the main job's rate does not always hold, so leave some cores free.
- A disk that other tenants share can have slow hours. One took format 1's p99 from 2 to 208 ms, and a probe with no engine to 125.
- Commits are slower in a new log's first seconds, and a little slower during checkpoints.
- On a busy host, 4,000 workers with faults [once fell seconds behind](scale-targets.md#thousands-of-workers) and did not catch up.
- On an aged file of five times its memory, [the main job falls behind](scale-targets.md).
- [A lone program that opens, commits once and closes](short-and-small.md#the-budget-of-a-lone-visit-in-09) takes 3.5 to 4.2 times as long as with SQLite.
- The last close has to checkpoint all that the log holds, which can take over a second.
- What a get reads is copied and checksummed, so most gets, and those of large values above all, are slower than in LMDB.
- Values under about 1 MiB pass through the log, which is written twice, and so do all loads of a database that has standbys or an archive. In memory, overwriting such a value takes about 13 times as long as in LMDB. Of [14 everyday shapes of work](shapes-of-work.md), six take over twice LMDB's time.
- A large transaction delays the writers that it conflicts with for as long as it takes.

### Not measured, in 0.6

These were not timed on commit f44051864. The pages above and [earlier figures](performance-history.md) cover many of them.

- The main job once its log has its full length, and any sustained run that is saturated or on the cloud volume.
- Earlier releases and the peers on 40 GB, and the peers at a fixed rate or with faults.
- Commits to an aged file, data larger than memory, a snapshot held for an hour, and 4,000 processes with faults.
- A real cloud volume, XFS, journalled ext4, 8 cores, busy cores, and a CPU limit.
- Standbys, and the writers' p99 beside a load, a backup, a compaction or an archiver.
- Warm gets, gets on 40 GB or on an aged file, and scans.
- The highest rate that keeps p99 within 10 ms, bursts, slow transactions, and one very hot key.
- The gateway through the C, Python and LMDB interfaces.

## Release 0.9.0 before its last changes

These were in `docs/performance.md` until the release was timed at full size.

These figures are from `scripts/measure-limits --faults` on 32-core AMD EPYC guests that ran nothing else, built with `-O2 -DNDEBUG`. [The benchmarks' page](../docs/reference/benchmarks.md#ordinary-machines) defines its cases.
They are **short bursts with no warm-up,** so a new log's slow first second weighs on each p99. A cell gives three runs in order, times are in milliseconds, and every answer was right.

### Wharf's own calls, early in 0.9.0

Commit 05434a85 and release 0.7.3 (8c80fc18) ran in turn on 1 GB. The first row ran for 12 s, the other fixed rates for 6 s, and saturation for 4 s.

| case | figure | 0.9.0 | 0.7.3 | aim |
|---|---|---|---|---|
| 25,000/s on idle cores | **p99** | **1.36; 1.23; 1.88** | 1.31; 1.31; 1.10 | twice the floor of 0.4: missed |
| | p99 of the median second | 1.02; 1.10; 1.19 | 1.16; 1.10; 0.97 | |
| 25,000/s on two cores | p99 | 220; 72; 76 | 948; 440; 998 | 25: missed |
| | thousands of commits/s | 24.5; 24.8; 24.8 | 21.6; 24.2; 21.7 | |
| 25,000/s under a quota of four cores | p99 | 2.8; 1.9; 2.0 | 36; 28; 26 | 3: met |
| 25,000/s with all 32 cores busy, as root | p99 | 45; 67; 51 | 570; 258; 323 | 25: missed |
| | p99 of the median second | 15; 8.9; 7.2 | 541; 167; 285 | |
| 25,000/s on the cloud volume | p99 | **25; 27; 34** | 21; 21; 20 | 12: missed, and worse than before |
| 100,000/s from 200 processes | p99 | 33; 28; 33 | 31; 35; 19 | 3: missed |
| | p99 of the median second | 6.7; 2.6; 3.3 | 5.0; 5.0; 2.8 | |
| 48 processes, saturated | thousands of commits/s | 87; 88; 92 | 90; 92; 92 | 130: missed |
| 200 processes, saturated | thousands of commits/s | 138; 138; 140 | 137; 143; 145 | 250: missed |
| | CPU a commit, µs | 172; 173; 170 | 156; 155; 155 | |
| two cores, saturated | thousands of commits/s | 26.8; 26.8; 27.9 | 19.3; 21.7; 23.4 | 35: missed |

The journal says where the rest of the time goes [in a commit](short-turns.md), and [on scarce cores and the cloud volume](scarce-cores.md).

### SQL on rows, early in 0.9.0

Commit e20c173e, as a unity build, ran `--engine wharf-sql` on 0.5 GB: for 7 s at 25,000/s with faults, and for 3 s saturated.

| `--tune` | p99 at 25,000/s | aim | thousands of commits/s | aim |
|---|---|---|---|---|
| `many` | 4.9; 2.2; 1.75 | 3: met in two runs | 80; 73; 77 | 80: met in one run |
| `many` and `orm` | 7.1; 4.2; 2.6 | 3: met in one run | 41; 38; 42 | 55: missed |
| none | 2.2; 2.4; 1.69 | 3: met | 74; 71; 77 | |

### Other figures, early in 0.9.0

These are from one to three runs of a few seconds, of commits shortly before those. Each link gives the method, and where the time goes.

| subject | result | aim |
|---|---|---|
| [SQL beside PostgreSQL's functions](sql-budget.md) | 3.4 times their rate, and 1.8 times in ORM style, on a noisy host | 2.5: met; 2: missed |
| The same from Python and Django | 35,500 and 6,200 commits/s | 40,000 and 8,000: missed |
| [A shop in SQL, with hot rows](sql-turns.md) | 2.4 times SQLite's rate with `many`, and 1.2 times by default | 5 and 2: missed |
| SQL from three hosts | 11,600 commits/s with a round trip of 1 ms, and 18,000 with one of 0.2 ms | 10,000: met; 25,000: missed |
| [Writers on three hosts](any-host-speed.md), in memory with slowed syncs and no faults | p99 at 25,000/s is 12.6 with a round trip of 1 ms, and 4.8 with one of 0.2 ms | 6.5 and 2.5: missed |
| | Saturated, they make 45,000 and 55,000 to 64,000 commits/s | 60,000 and 80,000: missed |
| | Commits resume 0.53 s after the primary dies | 0.7 s: met |
| [Twice the load that four cores can take](crowds-that-wait.md), for 3 s | 2,000 processes keep 92% of their saturated rate, and pause for 0.2 s at most | 80% and 1 s: met |
| [An aged file](aged-files.md) of 224 MB | 1.65 times its live bytes | 1.6: missed |

## SQL before and after its budget was worked down, in 0.9

Commit 3f134067 ran in turn with the runs of e20c173e that are [above](#sql-on-rows-early-in-090), in the same way.

| `--tune` | p99 at 25,000/s with faults, ms | thousands of commits/s, saturated |
|---|---|---|
| `many` | 5.9; 2.9; 2.5 | 62; 55; 73 |
| `many` and `orm` | 239; 22; 7.0 | 31; 30; 30 |
| none | 3.5; 2.8; 2.2 | 58; 65; 72 |

## Release 0.9.0

These parts of the manual were replaced in 0.9.1.

**At 25,000 durable commits/s on 40 GB, while workers are killed and paused, p99 was 1.20, 1.10 and 1.18 ms** in three sustained runs. That is level with release 0.7.3, and about three times the disk's floor.

These figures are of commit 942318d6, beside release 0.7.3 (8c80fc18). Two later fixes, of a planned switch and of the log's spare room, were not timed. Both versions were built with `-O2 -DNDEBUG`, and ran in turn with default options.
The machines are 32-core AMD EPYC guests with 128 GiB of memory and ext4, which ran nothing else. Their hosts have other tenants, and guests differ by about a tenth, so compare within a table.

A cell gives three runs in order, and no run is left out. Times are in milliseconds. Every run checked every answer, and none was wrong.
*Steal* is the time that the guest's processors waited for the host's, as a share of the time that they ran. † marks 2% to 10%, and ‡ 14% to 165%. **A run with ‡ says more about the host than about Wharf.** A star marks a rate that did not hold.
[Running the benchmarks](../docs/reference/benchmarks.md) defines the workload and the terms. The journal has [the commands](trials/timing-of-0.9.0/steps.sh), [where the time goes](where-the-time-goes.md), and [earlier releases' figures](performance-history.md).

### The main job, in 0.9.0

This is the gateway on 40 GB, with 48 processes at 25,000 commits/s. Each run had 15 s of warm-up, and then 60 s with faults. The last five rows include the warm-up.
Every round began with the same file, which 0.7.3 had loaded. The seeds were 9201 to 9203, whose faults spare the report for the minute that a [sustained](../docs/reference/benchmarks.md#the-figures) run needs.

| | 0.9.0 | 0.7.3 | aim |
|---|---|---|---|
| p50 | 0.45; 0.41; 0.45 | 0.44; 0.43; 0.43 | |
| **p99** | **1.20; 1.10; 1.18** | 1.18; 1.18; 1.15 | twice the floor: missed |
| the floor's p99 | 0.40; 0.35; 0.46 | 0.39; 0.46; 0.33 | |
| p99.9 | 2.3; 2.0; 2.0 | 1.9; 2.3; 2.0 | |
| longest wait | 6.8; 8.7; 7.0 | 6.7; 9.1; 6.4 | |
| arrivals dropped or left out, % | 2.2; 2.6; 3.0 | 2.2; 2.6; 3.0 | under 5: met |
| CPU a commit, µs | 184; 169; 183 | 176; 181; 177 | |
| device bytes a commit | 3,342; 3,471; 3,374 | 3,300; 3,368; 3,380 | |
| peak of the side files, MB | 243; 252; 243 | 235; 243; 243 | |
| reopening after all are killed | 254; 387; 266 | 385; 551; 368 | |

Every run held its rate, was sustained, and spanned about 50 log resets.

### Saturated, in 0.9.0

These followed each of those runs, on the same file, for 10 s after 5 s of warm-up. That is too short to count as sustained.

| processes | figure | 0.9.0 | 0.7.3 | aim |
|---|---|---|---|---|
| 48 | thousands of commits/s | 84; 94; 82 | 91; 87; 91 | 130: missed |
| | p99 | 1.20; 0.92; 1.15 | 1.04; 1.03; 0.97 | |
| | CPU a commit, µs | 135; 118; 135 | 118; 127; 122 | |
| 200 | thousands of commits/s | 113†; 142; 132 | 135; 160; 133 | 250: missed |
| | p99 | 4.0†; 3.4; 3.6 | 3.2; 2.9; 3.2 | |
| | CPU a commit, µs | 189†; 175; 188 | 166; 155; 167 | |

**A saturated crowd is slower than in 0.7.3,** and takes 13% more CPU a commit. [The journal](where-the-time-goes.md#what-a-crowd-pays-since-073) traces about half of that.

### Ordinary machines, and a crowd, in 0.9.0

These are [cases of `scripts/measure-limits`](../docs/reference/benchmarks.md#ordinary-machines) on 10 GB, as root. Each is a burst of 6 s after 4 s of warm-up. The rate is 25,000/s unless stated, and fixed rates have faults.

| case | figure | 0.9.0 | 0.7.3 | aim |
|---|---|---|---|---|
| two cores | p99 | 58; 29; 36 | 49; 1,107\*; 1,107\* | the rate holds: met. 25: missed |
| two cores, saturated | thousands of commits/s | 27; 31; 27 | 16; 27; 25 | 35: missed |
| a quota of four cores | p99 | 36‡; 20‡; 1.3 | 151‡\*; 587‡\*; 95† | 3: met only in the calm run |
| all 32 cores busy | p99 | 6,442‡\*; 6,442‡\*; 12 | 4,094‡\*; 6,442‡\*; 2,953†\* | 25: met only in the calm run |
| the same with no privilege | p99 | 10; 11; 8.3 | not run | the rate holds: met |
| the cloud volume, whose floor is 5.5 | p99 | 15.5; 14.6; 13.6 | 14.2; 14.4; 14.7 | 12: missed |
| the cloud volume with four cores | thousands of commits/s | 23.2\*; 23.8\*; 23.6\* | 23.1\*; 22.2\*; 22.9\* | the rate holds: missed |
| 200 processes at 100,000/s | p99 | 7.3†; 2,718‡\*; 5,167‡\* | 3,121‡\*; 3,792‡\*; 4,429‡\* | 3: missed |

The cloud volume is simulated: each sync lasts 1 ms, and the workers may make 3,000 write requests and write 125 MB a second. The journal says where the rest of the time goes [in a commit](short-turns.md), [on scarce cores](scarce-cores.md) and [on a slow disk](last-to-come.md).

### The crowd again, in 0.9.0

Commit d10ba960 and 0.7.3 took turns on another guest, on 2 GB, for 6 s after 3 s of warm-up. Here a run with † had 3% to 8% of steal.

| case | figure | 0.9.0 | 0.7.3 | aim |
|---|---|---|---|---|
| 200 processes at 100,000/s | p99 | 3,188‡\*; 2.9; 15.9† | 14.7†; 2.0; 3.2 | 3: met in one run, and worse than 0.7.3 |

### Other figures, in 0.9.0

| subject | result | aim |
|---|---|---|
| [Three real machines](where-the-time-goes-on-three-hosts.md), noisy and with a round trip of 2 to 10 ms | 6,700 commits/s on 15 GB with faults. On 1 GB they make 13,000, against about 3,000 for PostgreSQL's quorum | 25,000 did not hold |
| [Long overloads](half-an-hour-of-everything.md) | At twice the load that four cores can take, 48 processes keep 99% of their saturated rate, and 2,000 keep 79% | 80%: missed by the crowd |
| | In half an hour with 1,000 processes and five times as much data as memory, the job never recovered from its second surge | missed |
