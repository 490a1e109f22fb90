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
