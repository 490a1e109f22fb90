# Where the time goes in five hard cases

The gateway ran at its full size, S=40, on an idle guest with 32 AMD EPYC cores, 128 GiB, Linux 6.18 and ext4. A "machine" of this job is a process, and nothing is sent.
[The trial patch](trials/where-the-time-goes.patch) marks each commit, flush, checkpoint write and fault, as it did for [the first table](where-the-time-goes.md). Every answer of every run was right.

The cases are the main job (48 processes at 25,000 commits/s), a crowd (200 processes at 100,000/s), the main job on the simulated cloud volume and on two cores, and 48 saturated processes. All but the last had faults.

## Before: release 0.9.0

Each case ran once with a plain build, for 15 to 70 s, and once traced. The traced figures cover 8 to 30 s after the first 6 or 10. All are bursts from a new log.

### Each case beside its limit

| | plain; traced, with the first seconds | the limit | ratio | how the limit was counted |
|---|---|---|--:|---|
| the main job: p99, ms | 1.77; 1.51 | 0.46; 0.39 | 3.9 | [The floor](../docs/reference/benchmarks.md#the-floor): writers that compute nothing, on this disk's quickest durable write |
| the crowd: p99, ms | 41; 54 | 0.52; 0.44 | 80 | The same |
| the cloud volume: p99, ms | 176, after one stall of the real disk; 21 | 5.5; 5.7 | 3.7 | The same |
| two cores: p99, ms | 1,057, and the rate did not hold; 432 | 0.64; 0.51 | 800 | The same. The rate allows 80 µs of processor a commit, and one took 81 and 75 |
| saturated: commits/s | 72,000; 80,000 | 297,000; 351,000 | 4.2 | Every writer in every one of those quickest writes |
| loading 38.9 GB, s | 157 | 103 | 1.5 | `dd` through the page cache, from the first table. Direct writes would take 22 |

### When the workers finished

Each worker had to make as many commits as the slowest one made. Times are in seconds, but for the opens.

| | half | 90% | the last | why the last were last |
|---|--:|--:|--:|---|
| the main job | 24.6 | 29.5 | 30.0 | A pause of 5 s, in which a worker drops its arrivals |
| the crowd | 6.9 | 7.0 | 12.0 | The same |
| the cloud volume | 8.8 | 9.0 | 14.0 | The same |
| two cores | 8.9 | 9.1 | 14.0 | The same |
| saturated | 7.8 | 8.0 | 8.0 | No tail |
| 48 opens at once; 200 opens, ms | 31; 66 | 38; 103 | 42; 110 | No tail |

### One commit

Times are in µs. A cell has the mean of the commits up to p90, and then that of the slowest 1%.

| phase | kind | main job | crowd | cloud volume | two cores | saturated |
|---|---|--:|--:|--:|--:|--:|
| behind its worker's last commit | waiting | 40; **1,142** | 383; **9,153** | **2,885; 21,316** | **33,950; 532,402** | |
| the arrival's timer | waiting | 57; 46 | 62; 9 | 15; 6 | 21; 3 | 2; 3 |
| the body, with lost attempts | computing | 37; 48 | 45; 48 | 34; 40 | 29; 55 | 29; 44 |
| ordering, with the wait for the turn | computing | 39; 48 | 72; 87 | 49; 51 | 27; 28 | 40; 65 |
| the flush before its own | waiting | 96; 191 | 206; 407 | 306; 235 | 353; 359 | 109; 589 |
| its own flush | on disk | 192; 255 | 353; 587 | 1,136; 1,140 | 273; 280 | 237; 759 |
| from durable to returned | waiting for a wake and a core | 44; 138 | **228**; 417 | 77; 85 | **982**; 1,141 | 106; 275 |
| **p50; p99 of the whole** | | **506; 1,429** | **1,232; 8,246** | **4,302; 19,273** | **13,902; 500,483** | **534; 1,116** |
| up to p90: computing; on disk; waiting, % | | 15; 38; 47 | 9; 26; 65 | 2; 25; 73 | 0; 1; 99 | 13; 45; 42 |

### The machine

| | main job | crowd | cloud volume | two cores | saturated |
|---|--:|--:|--:|--:|--:|
| flushes a second, and the share of time that one is under way | 5,040; 96% | 2,660; 90% | 670; 76% | 1,370; 38% | 3,870; 95% |
| the sync's p50; p99 | 164; 328 | 244; 1,044 | 1,098; 1,238 | 230; 636 | 203; 462 |
| between two flushes, p50 | 4 | 33 | **349** | 467 | 4 |
| the turn's mean, and the share of time that it is held | 4.1; 10% | 6.8; **68%** | 4.8; 12% | 1.6; 4% | 5.0; 42% |
| cores at work | 4.5 | 18.2 | 5.0 | **1.86** | 11.1 |
| **CPU a commit** | **199** | **196** | **219** | **75** | **138** |
| by `perf`: the body, and beginning and ending the call | 61 | 55 | 52 | 27 | 41 |
| builds and rehearsals | 31 | 51 | 36 | 14 | 31 |
| spinning for the turn, and in it | 6 | 27 | 12 | 2 | 11 |
| sleeping, waking and spinning for the flush | 40 | 38 | 90 | 10 | 39 |
| the flusher, with its spinning | 30 | 7 | 11 | 10 | 9 |
| checkpoints | 11 | 7 | 9 | 10 | 8 |
| the share of time that a sweep is at work | 57% | 89% | 42% | 70% | 80% |

### Why the slowest were slowest

A cell has the share of all commits that met the thing, and then that of the slowest 1%. A long wait meets more by chance, so the last row overstates what removing them would gain.

| | main job | crowd | cloud volume | two cores | saturated |
|---|--:|--:|--:|--:|--:|
| queued behind its worker's last commit | 25; 94 | 51; 100 | 86; 100 | 92; 100 | |
| a flush of over twice the median | 5; 41 | 34; 100 | 0; 1 | 50; 100 | 4; 85 |
| a checkpoint's write | 42; 60 | 69; 99 | 63; 92 | 84; 100 | 44; 82 |
| a checkpoint's sync | 3; 10 | 13; 51 | 17; 50 | 46; 100 | 6; 42 |
| a pause of another, in the last 4 ms | 2; 7 | 3; 9 | 5; 13 | 28; 100 | |
| p99 of the commits that met no checkpoint, µs | 1,322 | 4,336 | 14,905 | 41,219 | 896 |

The crowd's first second had a p99 of 58 to 83 ms, which alone sets that of a run of 20 s.

**What this chose.** Every tail is a worker's own queue, so each case needs a shorter cycle, and none has stragglers to spread. Two cores are busy, and need less to do. The crowd and the cloud volume mostly wait, for the turn and for wakes.
Checkpoints were not among the suspects of the smaller runs, but at this size they are at work for most of the time.

## After: release 0.9.1

Release 0.8.0 (6b809a8c) and 0.9.1 (06dbfbda) took turns for three rounds on one such guest, with 0.8.0 first. Each round began with the same file of S=40. [The script](trials/timing-of-0.9.1/step) has the commands. No answer was wrong.
The main job ran for 60 s after 15 of warm-up, the other fixed rates for 12 after 4, and the saturated cases for 6 after 3. **0.9.0 was not run beside them,** and "Before" is of another day.

A cell has the three runs in order. Waits are in ms, and a star marks a rate that did not hold. The processors waited for the host for 2.8%, 0.5% and 2.4% of their time in the rounds of 0.8.0, and 1.4%, 3.3% and 0.8% in those of 0.9.1.

| case | figure | 0.8.0 | 0.9.1 |
|---|---|---|---|
| the main job | p50 | 0.43; 0.44; 0.43 | 0.42; 0.44; 0.40 |
| | **p99** | 1.62; 1.15; 1.15 | 1.18; 1.16; 1.04 |
| | p99 of the whole run | 1.62; 1.20; 1.21 | 1.16; 1.15; 1.08 |
| | the floor's p99 | 0.42; 0.44; 0.46 | 0.41; 0.46; 0.44 |
| | p99.9 | 9.57; 1.82; 2.20 | 30.41; 2.00; 2.02 |
| | CPU a commit, µs | 172; 177; 176 | 163; 171; 163 |
| | device bytes a commit | 3,399; 3,245; 3,279 | 3,081; 2,865; 2,972 |
| | steal, % | 0.7; 0.2; 0.2 | 0.2; 0.2; 0.1 |
| the crowd | p50 | 1.52; 0.81; 0.75 | 0.93; 2.20; 0.83 |
| | **p99** | 134; 3.51; 2.33 | 5.70; 386\*; 5.05 |
| | p99 of the whole run | 125; 9.96; 13.24 | 27.79; 377; 5.57 |
| | CPU a commit, µs | 173; 169; 167 | 170; 172; 164 |
| | steal, % | 6.3; 0.6; 0.3 | 4.1; 10.0; 1.2 |
| the cloud volume | p50 | 3.70; 3.70; 3.34 | 3.34; 3.60; 3.11 |
| | **p99** | 16.52; 16.38; 13.63 | 14.94; 24.64; 12.85 |
| | p99 of the whole run | 17.83; 18.61; 15.73 | 30.93; 22.02; 15.99 |
| | CPU a commit, µs | 193; 196; 188 | 203; 204; 200 |
| | steal, % | 0.3; 0.1; 0.1 | 0.9; 2.0; 0.3 |
| two cores, with no steal | p50 | 956; 457; 705 | 2.39; 5.64; 2.06 |
| | **p99** | 2,114\*; 981\*; 1,476\* | 42.99; 738\*; 17.56 |
| | p99 of the whole run | 2,064; 940; 1,443 | 155; 663; 114 |
| | CPU a commit, µs | 77.0; 72.2; 75.9 | 78.9; 78.5; 78.3 |
| 48 saturated | **thousands of commits/s** | 86.0; 85.5; 61.6 | 86.8; 87.2; 82.0 |
| | p99 | 1.20; 1.21; 2.36 | 1.11; 0.97; 1.52 |
| | p99 of the whole run | 1.28; 1.29; 2.95 | 1.15; 1.26; 1.54 |
| | steal, % | 0.7; 1.2; 17.3 | 0.4; 1.8; 2.7 |
| 200 saturated | **thousands of commits/s** | 102; 121; 112 | 116; 108; 133 |
| | p99 | 4.46; 3.38; 3.87 | 4.72; 5.11; 3.64 |
| | p99 of the whole run | 4.52; 3.34; 4.00 | 4.46; 4.98; 3.51 |
| | CPU a commit, µs | 169; 168; 165 | 182; 172; 172 |
| | steal, % | 8.2; 1.7; 6.0 | 3.3; 8.2; 0.5 |

The gains that lie outside 0.8.0's range are the waits on two cores, and the main job's device bytes, CPU and p99 of the whole run. The losses that do are in CPU a commit: on the cloud volume, on two cores and with 200 saturated processes.

| target | verdict |
|---|---|
| The main job's p99 is within twice the floor | **Missed,** at 2.9, 2.5 and 2.4 times |
| It is never worse | Met within the noise: no run passed 0.8.0's range, though the second was 0.01 above its pair. The first had a p99.9 of 30 and a wait of 61, against 9.6 and 31, and the cause is not known |
| The crowd's p99 is 3 ms in every run | **Missed** in all three. 0.8.0 met it in one |
| The cloud volume's p99 is 12 ms | **Missed** in all three |
| Two cores hold 25,000/s with a p99 of 25 ms | **Missed.** The rate held in two runs, and one of those met the p99 |
| 48 saturated processes make 130,000/s | **Missed** in all three |

### Each case beside its limit, after

Each case then ran once with [the trace](trials/timing-of-0.9.1/trace.patch). This table, and CPU a commit, include the first seconds. The other figures leave out the first 6 or 10.

| | traced | the limit, counted as before | ratio |
|---|--:|--:|--:|
| the main job: p99, ms | 1.18 | 0.34 | 3.5 |
| the crowd: p99, ms | 6.55 | 0.37 | 18 |
| the cloud volume: p99, ms | 24.6 | 5.7 | 4.3 |
| two cores: p99, ms | 1,158, and the rate did not hold | 0.64 | 1,800 |
| saturated: commits/s | 90,500 | 366,000 | 4.0 |

### When the workers finished, after

| | half | 90% | the last | why the last were last |
|---|--:|--:|--:|---|
| the main job | 10.7 | 11.0 | 15.7 | A pause of 5 s, by the size of the gap |
| the crowd | 6.9 | 7.1 | 12.0 | The same |
| the cloud volume | 8.8 | 9.3 | 14.0 | The same |
| two cores | 8.9 | 10.9 | 14.0 | The same |
| saturated | 7.8 | 8.0 | 8.0 | No tail |
| 48 opens at once; 200 opens, ms | 21; 56 | 29; 93 | 32; 102 | No tail |

### One commit, after

Times are in µs. A cell has the mean of the commits up to p90, and then that of the slowest 1%.

| phase | kind | main job | crowd | cloud volume | two cores | saturated |
|---|---|--:|--:|--:|--:|--:|
| behind its worker's last commit | waiting | 20; **759** | 101; **4,444** | **1,695; 13,236** | **29,335; 1,378,705** | |
| the arrival's timer | waiting | 48; 29 | 59; 17 | 17; 5 | 50; 9 | 2; 3 |
| the body, with lost attempts | computing | 29; 38 | 40; 46 | 31; 33 | 59; 151 | 27; 41 |
| ordering, with the wait for the turn | computing | 27; 35 | 55; 76 | 38; 46 | 54; 108 | 36; 63 |
| the flush before its own | waiting | 80; 180 | 124; 390 | 290; 199 | 342; 333 | 101; 461 |
| its own flush | on disk | 160; 213 | 249; 424 | 1,065; 1,077 | 337; 337 | 222; 439 |
| from durable to returned | waiting for a wake and a core | 28; 113 | 133; 445 | 57; 67 | **821**; 897 | 97; 210 |
| **p50; p99 of the whole** | | **395; 1,028** | **747; 2,926** | **3,080; 12,612** | **13,368; 1,308,887** | **496; 936** |
| up to p90: computing; on disk; waiting, % | | 14; 41; 45 | 12; 33; 55 | 2; 33; 65 | 0; 1; 99 | 13; 46; 41 |

### The machine, after

| | main job | crowd | cloud volume | two cores | saturated |
|---|--:|--:|--:|--:|--:|
| flushes a second, and the share of time that one is under way | 6,040; 95% | 3,830; 94% | 740; 79% | 1,340; 46% | 4,220; 96% |
| the sync's p50; p99 | 136; 259 | 205; 446 | 1,041; 1,101 | 280; 716 | 191; 386 |
| between two flushes, p50 | 4 | 5 | **279** | 411 | 4 |
| the turn's mean, and the share of time that it is held | 2.7; 7% | 6.0; **60%** | 4.0; 10% | 4.0; 10% | 4.6; 42% |
| cores at work | 3.7 | 15.0 | 4.8 | **2.0** | 10.6 |
| **CPU a commit** | **165** | **165** | **204** | **80** | **120** |
| by `perf`: the body, and beginning and ending the call | 44 | 51 | 39 | 30 | 36 |
| builds and rehearsals | 20 | 38 | 27 | 15 | 25 |
| spinning for the turn, and in it | 3 | 17 | 10 | 2 | 10 |
| sleeping, waking and spinning for the flush | 39 | 34 | 94 | 9 | 31 |
| the flusher, with its spinning | 28 | 8 | 7 | 10 | 8 |
| checkpoints | 4 | 6 | 4 | 7 | 5 |
| the share of time that a sweep is at work | 26% | 87% | 26% | 71% | 81% |

### Why the slowest were slowest, after

| share of all commits; of the slowest 1% | main job | crowd | cloud volume | two cores | saturated |
|---|--:|--:|--:|--:|--:|
| queued behind its worker's last commit | 20; 89 | 34; 98 | 79; 100 | 90; 100 | |
| a flush of over twice the median | 3; 33 | 8; 85 | 0; 6 | 44; 100 | 3; 77 |
| a checkpoint's write | 16; 21 | 57; 87 | 39; 71 | 55; 100 | 51; 68 |
| a checkpoint's sync | 2; 6 | 4; 23 | 8; 23 | 38; 100 | 3; 11 |
| a pause of another, in the last 4 ms | 2; 9 | 2; 4 | 4; 8 | 25; 100 | |
| p99 of the commits that met no checkpoint, µs | 1,014 | 2,165 | 11,055 | 70,255 | 854 |

### Two cores, with and without the chains

These took turns at S=2, for 4 s saturated or 5 s at 25,000/s with faults, after 2 s of warm-up. *Chains* is 0.9.1 [without commit 9e455cab](trials/timing-of-0.9.1/chains.patch), which wakes all waiters at once. Steal was under 0.1%, and every fixed rate held.

| | 0.9.1 | chains | RocksDB |
|---|---|---|---|
| saturated: thousands of commits/s | 41.0; 30.0; 34.7 | 30.3; 36.0; 34.9 | 11.1; 13.2; 8.7 |
| p99 | 3.05; 5.50; 4.98 | 3.87; 2.46; 2.59 | 58; 46; 70 |
| CPU a commit, µs | 47; 69; 54 | 62; 54; 55 | 146; 122; 172 |
| at 25,000/s: p50 | 1.72; 2.33; 2.49 | 77.6; 3.60; 8.78 | |
| p99 | 24; 141; 82 | 306; 31; 90 | |
| p99 of the whole run | 155; 125; 86 | 294; 67; 93 | |

**The [18% at saturation](cold-transactions.md#idle-cores-behind-the-chains) did not show in whole runs.** Only the median wait at the fixed rate is better beyond the other's range.

### What stands in the way

- **The main job.** A flush is under way for 95% of the time, so a commit waits for the rest of one and then for its own: 240 of 393 µs. The slowest 1% also wait 759 behind their worker's last commit. Without checkpoints p99 is still 1,014. Twice the floor needs [a shorter cycle than a bare program has](idle-syncs.md#the-roofline-of-a-quick-flush).
- **The crowd.** The turn is 60% full and a sweep is at work for 87% of the time, so a slow flush leaves queues. Of the slowest 1%, 85% met one, and p99 is 2.1 ms without them. The calm traced run had 2.9 after its first seconds, but its worst second had 38. The plain runs' p99 rose with their steal. [The nonce](crowds-in-the-turn.md#small-changes-and-what-090-added) is 14% of the turn, and 0.8.0 has none.
- **The cloud volume.** The sync takes 1,041 µs and [the writers' return](idle-syncs.md#what-stands-in-the-way-on-the-cloud-volume) 279, so 79% of commits queue behind their worker's last. The traced p99 is 12.6, and 11.1 for commits that met no checkpoint. The volume took 2,771 writes a second, of the 3,000 that it allows.
- **Two cores** are full. The rate allows 80 µs a commit, and one takes 78 to 80, so a backlog hardly drains. On average 23 threads were waiting for a core. [No one part](cold-transactions.md#what-stands-in-the-way) of that time is large.
- **Saturation.** A flush is under way for 96% of the time and the turn is only 42% full. The rate of 130,000 allows each of 47 writers 360 µs a commit. The two flushes alone take 323, and the wake 97 more.
