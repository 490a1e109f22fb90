# Where the main job's time goes

**At full size the main job's p99 is 3.5 times its limit, and a commit mostly waits for two flushes.** Saturated, 48 processes make a quarter of the limit, and 200 a tenth. There the waking of waiters costs nearly as much as the disk.

Commit 31f3ec33 ran `wharf-bench gateway --gb 40` on one idle guest, with 32 AMD EPYC cores, 128 GiB, Linux 6.18 and ext4. A "machine" of this job is a process, and nothing is sent.
Each case ran once, and every answer was right. Only the two runs of the main job were [sustained](../docs/reference/benchmarks.md#the-figures).

[A trial patch](trials/where-the-time-goes.patch) marks each commit, flush, checkpoint write and fault, and has the scripts. The first table is of a plain build, but for its second row, and the next four sections are of traced runs.
Those were 4% quicker with 48 saturated processes and 10% slower with 200. They cover seconds 30 to 90 of the main job, and 8 to 10 s of the other cases after 8 s of warm-up.

## The job beside its limit

| | took | the limit | ratio | how the limit was counted |
|---|---|---|--:|---|
| **25,000/s with faults, 150 s: p50; p99** | **0.48; 1.49 ms** | 0.23; 0.43 | 2.0; **3.5** | [The floor](../docs/reference/benchmarks.md#the-floor): writers that compute nothing, on this disk's quickest durable write |
| the same, traced, 96 s | 0.44; 1.26 ms | 0.20; 0.37 | 2.2; 3.4 | |
| 48 saturated, 25 s | 83,700/s | 338,000 | 4.0 | Every writer in every one of those quickest writes |
| 200 saturated, 25 s | 118,000/s | 1,180,000 | 10 | The same. Today's turn of 7.4 µs alone allows 135,000 |
| loading 38.9 GB | 150 s | 22 s | 7 | `dd` wrote 3 GB directly at 1.8 GB/s. Through the page cache it made 378 MB/s, which would take 103 s |
| reopening after all are killed | 0.39 s | 0.13 s | 3 | Reading the log's 336 MB at `dd`'s 2.6 GB/s |
| checking 160 million rows | 2.4 s | not measured | | It reads 16 GB/s from the page cache |

## When the workers finished

| phase | half | 90% | the last | why the last were last |
|---|--:|--:|--:|---|
| the load, s | | | 150 | It is one process. By the host's count it kept about one core busy, and that includes making up the rows |
| 48 opens at once, ms | 21 | 33 | 34 | No tail |
| an open after a kill, ms | 3.2 | 3.8 | 4.3 | No tail |
| the main job: making 28,676 commits each, s | 54.5 | 59.4 | 60.0 | The gap is one long pause of 5 s, in which a worker drops its arrivals |
| each worker's own p99 in that, ms | 1.26 | 1.30 | 1.36 | No worker or role is worse served |
| 48 saturated: 18,403 commits each, s | 9.66 | 9.93 | 10.0 | No tail |
| 200 saturated: 4,151 commits each, s | 7.86 | 7.92 | 8.0 | No tail |
| the check's 32 threads, over the containers, s | 1.57 | 1.59 | 1.62 | No tail |

So the tail is among requests, and not among workers.

## One commit

Times are in µs. The first three columns are quantiles of each phase by itself, in the main job. The others are means over the commits up to p90, and over the slowest 1%.

| phase | kind | p50 | p90 | p99 | main job: to p90 | slowest 1% | 48 saturated: to p90 | slowest 1% | 200 saturated: to p90 | slowest 1% |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| behind its worker's last commit | waiting | 0 | 289 | 765 | 29 | **1,974** | | | | |
| the arrival's timer | waiting | 46 | 88 | 185 | 51 | 26 | 2 | 3 | 4 | 8 |
| the body, with its reads and lost attempts | computing | 26 | 62 | 157 | 32 | 38 | 27 | 42 | 42 | 148 |
| ordering, with the wait for the turn | computing | 24 | 59 | 156 | 31 | 40 | 40 | 91 | 114 | 502 |
| the flush before its own | waiting for the disk | 90 | 175 | 281 | **89** | 328 | 101 | 452 | 377 | 2,081 |
| its own flush | on disk | 171 | 239 | 343 | **177** | 352 | **221** | 471 | **663** | 1,458 |
| from durable to returned | waiting for a wake and a core | 18 | 89 | 212 | 33 | 144 | **100** | 218 | **509** | 1,349 |
| **the whole** | | **446** | **726** | **1,265** | **444** | **2,902** | **492** | **1,279** | **1,709** | **5,546** |

| up to p90 | main job | 48 saturated | 200 saturated |
|---|--:|--:|--:|
| computing | 14% | 14% | 9% |
| on disk | 40% | 45% | 39% |
| waiting for the flush before | 20% | 21% | 22% |
| waiting for a timer, a wake or a core | 19% | 21% | 30% |
| waiting for its worker's last commit | 7% | | |

## The machine

| | main job | 48 saturated | 200 saturated |
|---|--:|--:|--:|
| flushes a second, and the share of time that one is under way | 5,470; 96% | 4,200; 95% | 1,290; 88% |
| a flush's write, and its sync: p50 in µs | 13; 151 | 24; 190 | 70; **505** |
| the sync's p1 and p99 | 107; 305 | 124; 416 | 209; 1,799 |
| the disk's busy time, by its own count | 75% | 74% | 59% |
| the turn: its mean in µs, and the share of time that it is held | 3.3; 8% | 5.0; 45% | 7.4; **79%** |
| cores at work, of 32 | 4.0 | 11.5 | 21.4 |
| threads that are ready but not running, by `schedstat` | 2.5 | 4.3 | **34** |
| **CPU a commit, µs** | **179** | **135** | **204** |
| by `perf`: the body, and beginning and ending the call | 54 | 38 | 47 |
| rehearsals, and keeping up | 25 | 29 | **58** |
| spinning for the turn | 1 | 6 | 27 |
| in the turn | 4 | 5 | 6 |
| sleeping, waking and spinning for the flush | **40** | 34 | 39 |
| the flusher, with its spinning | 27 | 9 | 4 |
| checkpoints | 7 | 8 | 6 |
| the timer, the report and the rest | 18 | 4 | 5 |

A spinner that yields counts as ready, so not all of those threads are held up. But with 200 processes 34 are ready while ten cores idle, and the same disk's sync takes three times as long, for 81 commits in place of 4.
How much of that is the larger write, and how much the flusher's own wait for a core, was not separated.

## Why the slowest were slowest

The columns give the share of commits that met each thing. A long wait meets more by chance, so the last column overstates what removing it would gain.

| in the main job | all | slowest 1% | slowest 0.1% | p99 of the rest, against 1,265 |
|---|--:|--:|--:|--:|
| queued behind its worker's last commit | 23% | **88%** | 87% | |
| a flush of over twice the median | 4.8% | **56%** | **100%** | 1,112 |
| a checkpoint's write, or its sync | 40%; 2.4% | 59%; 9% | 78%; 12% | 1,151 |
| a pause or a kill of another, in the last 4 ms | 2.2%; 0.4% | 10%; 3% | 5%; 2% | 1,242 |
| a wake or timer over 0.3 ms late | 0.5% | 10% | 17% | |
| zeroing the log | 0.4% | 2% | 0% | 1,258 |
| a conflict on a hot key | 0.4% | 1% | 1% | 1,264 |
| a slow flush, a checkpoint, a fault, zeroing or a conflict | | | | 1,052 |

**The p99 is an ordinary queue.** Each worker has one commit in flight and is busy about a quarter of the time, so the slowest 1% wait for two or three earlier ones. Without any disturbance it would still be 1.05 ms, so only a shorter cycle moves it much.
Faults and hot keys cost almost nothing. The longest wait, 29 ms, was one sync of 26 ms by a flusher that was not paused.

With 48 saturated processes, checkpoints matter more. A sync of the main file met 5% of all commits, but 42% of the slowest 1%.

## Where it breaks

These ran for 12 to 25 s from a new session, so their first seconds weigh on p99. Fixed rates had faults.

| more of | case | commits/s | p99, ms | first seconds; later | what stands in the way |
|---|---|--:|--:|---|---|
| load | 48 at 50,000/s | 47,600 | 3.2 | 17; 1.9 | |
| | 48 at 75,000/s | 71,300, not held | 138 | 154; 9 | That is 90% of saturation, so queues drain slowly |
| | 200 at 100,000/s | 99,300 | 151 | 186; 9 to 26 | The same. Queueing is 97% of the slowest waits. At this size a p99 of 3 needs a far higher saturated rate |
| processes | 1,000 saturated | **71,700** | 57 | no change | CPU a commit is 330 µs, and 100 threads are ready at a time. The rate is 40% below that of 200 |
| | 4,000 at 25,000/s | 25,000 | 210 | 357; 1.6 | The first second, in which every handle is cold. CPU a commit is 436 µs |
| data | 40 GB in 8 GB of memory | 24,500 | 129 | 300; 2.1 | Cold reads for two seconds. Then 10,800 reads a second cost 0.8 ms of p99 |
| SQL, on 5 GB | 25,000/s | 24,100 | 2.0 | 27; 1.7 | CPU a commit is 249 µs, about 70 more than Wharf's own calls take |
| | saturated | 71,700 | 1.5 | 1.7; 1.2 | |

**Every fixed rate has a first second that is from 3 to over 200 times worse than its later ones,** the main job's included (4 to 6 ms).

## What a crowd pays since 0.7.3

On those guests 200 saturated processes took 172 µs a commit, against 155 with 0.7.3. One profile of each, on eight Intel cores at S=0.3 in memory, shows what is new. Both are scaled to 65 µs a commit, since four runs ranged from 60 to 81.

| new work | µs | |
|---|--:|---|
| the nonce | 2.9 | 1.3 of it finds the newest page of nonces. Each lane remembers that page, but it fills in 254 commits, and a lane commits once in 200 |
| admission tickets, from 128 handles up | 0.8 | Three shared words change for each commit |
| beginning a draft | 0.4 | |

That is 6%. The turn also grew from 1.8 to 2.0, and on 32 cores about twenty waiters spin through each turn. That would explain the rest, but was not measured.
A hint in shared memory for the newest page could save 2%. It was not built, since it must stay right when a failover reuses positions.

## What to work on

1. **The flush cycle** is 60% of a typical wait, and sets the queue that is the tail. Its sync takes 151 µs where the quickest takes 107, and nothing else in it is large.
2. **Waking,** when saturated: a fifth of the call with 48 processes, and almost a third with 200.
3. **A crowd's processor time.** Rehearsals and spinning for the turn take 85 µs of 204, and the turn is 79% full.

## Where the release stopped

Commit 942318d6 [was timed at full size](performance-history.md#the-main-job-in-090), but not traced again. Its p99 of 1.1 to 1.2 ms is 2.6 to 3.1 times the floor, and level with 0.7.3. Saturated, it makes 82,000 to 94,000 and 113,000 to 142,000 commits/s.
So the three items above still stand in the way. The work in between went to [slow disks and a session's first second](last-to-come.md).

Two things bear on those runs. Each began with a file that was put back in place, and 0.9.0's untimed first step then took about 18 s longer, probably to read it again after dropping its cache.
And for about ten minutes the second guest's host was overloaded. With steal of 37% or more, saturated SQL fell to a third of its rate or less, and 200 processes of either version could not hold 100,000/s. Those runs are shown, and [were repeated on 2 GB](../docs/performance.md#the-spoiled-cases-again), as was [the crowd](performance-history.md#the-crowd-again-in-090).
