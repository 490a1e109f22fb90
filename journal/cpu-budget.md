# Where a commit's processor time goes

**The problem.** The aims were 100 µs of CPU a commit at 25,000 a second, 130,000 commits a second with 48 processes, 250,000 with 200, 500,000 in a pipeline, and gets at LMDB's rate. **Only a lone reader's gets meet theirs.**

**What was chosen.** A crowd of writers gets up to 32 MiB of hot pages. The turn's holder asks for the cache lines that it will write all at once. A batch's rows for one leaf share a descent. A pool for Node's small values was quicker, but unsafe.

**How I looked.** Variants took turns within one run, on an idle 32-core guest with ext4 at S=4, with every answer checked (bdfeaeb0 has the code). Each table is one run of 10 to 30 s, and times are means in µs.

## Until a transaction is ordered

At 25,000 a second this takes about 60 µs, nearly all of it in waits for memory and in cold code.

| hot pages | one run | another |
|---|--:|--:|
| 2 MiB, as before | 58.1 | 65.8 |
| 8 MiB | | 63.4 |
| 32 MiB | 52.1 | 61.4 |
| **and a page is offered even if its last change has left the log** | | **58.8** |

[A larger area had lost before](several-in-one-turn.md#each-change-alone). This one is in huge pages, which I take to be the difference. Writers make those as they join, so a lone process or a small file pays nothing.
With 200 saturated processes it took 123.5 to 119. A lone writer had been offering its pages too, because it took a flush's padding for company.

These were tried on a busy machine, on tmpfs at S=2, from 40.1. None was kept.

| alone | |
|---|--:|
| ask at the start for the last transaction's frames, their places in the table, and their buckets | 38.9 |
| ask for the shared state, and for the frames that are to be evicted | 39.5 |
| a draft's table of 16 places, not 1,024 | 39.7 |
| those three together | 37.9 |
| share the map's lines, which halves their reads | 39.9 |
| read log entries through the mapping | 41.5 |

## The turn

| 200 saturated processes, each alone | the turn | spinning for it | |
|---|--:|--:|---|
| before | 6.01 | 31.5 | |
| ask for the head, the buckets and the turn's word for writing; count the record last | 5.63 | 24.8 | kept. In a run at 35% steal it showed no gain |
| wait for another's indexing, and do not help it | 6.02 | 31.8 | no gain |
| both, and release the turn before indexing | 5.75 | 21.9 | left out: the rate was the same within 2% |

| a pipeline of 11 writers, in batches of 32 | the turn, for each commit | |
|---|--:|---|
| before | 2.81 | |
| one descent for a batch's rows in one leaf | 2.61 | kept. [Separate runs](several-in-one-turn.md#each-change-alone) had hidden this gain |
| three late keys in a row count as a series (4a8ceec4) | 2.57 | taken out again |
| both | 2.43 | |
| one descent, and always cut at the new key | 2.29 | left out |

**The series rule looked free,** since the gateway took only 2% more pages with it. But its batches are a leaf long. Late runs of ten keys left leaves 69% full against 91%, and a test now guards that.

## Gets

[The earlier figures](prints.md#against-lmdb) were from runs of 3 or 4 s, which are mostly spent making prints. These leave out the first 6 s of one reader, or the first 2 of 32. Each includes drawing the key and checking the row. The host had 9% steal.

| | 1 process, Zipf | uniform | 32, Zipf | uniform |
|---|--:|--:|--:|--:|
| LMDB, in a run just after | 1.74 | 1.85 | 1.81 | 2.28 |
| **Wharf** | **1.60** | **1.86** | **2.12** | **2.64** |
| ask for the whole leaf during the system call | 1.59 | 1.91 | 2.25 | 2.79 |
| never look for a leaf in the private cache | 1.91 | 1.94 | 2.45 | 2.68 |
| read no clock when a snapshot begins | 1.59 | 1.94 | 2.12 | 2.58 |
| no system call, [which is unsafe](prints.md#the-system-call-stays) | 1.44 | 1.68 | 1.94 | 2.30 |

Nothing was changed. One reader has LMDB's rate once it is warm, and 32 have 0.85 of it. The system call is most of that gap. An aged file and S=40 were not timed again.

## The interfaces

Processor time on a busy machine, with 1,000 rows of 16 bytes, in two runs in turn.

| Node | an `ArrayBuffer` for each value | a pool of 16 KiB |
|---|--:|--:|
| a get in a snapshot of its own | 1.85; 1.58 | 0.58; 0.58 |
| one of many in a snapshot | 1.19; 1.49 | 0.63; 0.42 |
| a row of a scan | 1.99; 1.44 | 0.50; 0.28 |

That is about twice C++'s time. I took the price to be only that a small value which is kept holds its neighbours' memory. That was wrong, and the pool (3e08ef2d2) was taken out again:

- A `ReadableStream` of bytes takes over the whole `ArrayBuffer` of a chunk, even one that is marked as untransferable. So streaming one value silently emptied every other small `Buffer` in that pool (Node 20.20).
- `postMessage` and `structuredClone` copy the whole `ArrayBuffer`. So one value took up to 16 KiB of other rows along, of any database in that thread.

Node's own pool does the same, but programs written for 0.5 had no reason to guard against it.

By `tools/bench/python/calls.py`, Python's get took 0.27 and 0.42 against py-lmdb's 0.64 and 0.73, and 0.80 and 1.44 with its snapshot against 1.45 and 1.43. A commit on tmpfs took 38 and 31 against 5.6.

The drop-in's read transaction is not cured. It takes 0.80 against LMDB's 0.22, and one get among a hundred takes 0.20 against 0.17. The engine's snapshot is a fifth of that, and so is looking up the database and its key order.
The rest is copies that outlive the transaction, locks, and allocations. Remembering the order by position would save a tenth, but a replaced file can reach the same position.

## What is left

0.5.0 and b0337762, which has others' changes too, ran in turn three times at S=2. These are bursts of 4 or 5 s from a new log, at 1 to 10% steal, so only large differences mean anything.

| | 0.5.0 | now | aim |
|---|---|---|---|
| CPU a commit at 25,000/s | 156; 187; 183 | 148; 190; 142 | 100 |
| 48 processes, thousands/s | 81; 73; 79 | 101; 79; 81 | 130 |
| 200 processes | 88; 135; 91 | 68; 160; 164 | 250 |
| a pipeline | 272; 262; 389 | 325; 368; 362 | 500 |
| 48 with the feed and a consumer | 40; 46; 51 | 64; 45; 74 | 15% off |

- **CPU.** A transaction takes 52 to 59 until it is ordered, and the resident's core is 40 for each commit. Those two use up the aim before any sleep, wake, spinning waiter, sweep or report.
  On a machine so busy that little spins, the gateway took 75 to 88 without its report, on tmpfs. So the aim and the spinning that [buys the p99](flush-budget.md#each-part-of-the-tuning-turned-off) exclude each other. Diagnostics are about 2% of a transaction.
- **48 processes.** The aim needs a call of 360. At 81,000 a second it takes 580. Ordering took 62 in another run, and the rest is the wait for flushes.
- **200 processes.** A turn of 5.6 allows 178,000. Encoding and ordering are 2.35 of it, reshaping 0.7, and catching up and editing the rest. The aim also needs under 128 of CPU on 32 cores, and a commit takes 141.
- **The pipeline.** The turn is full, and the aim needs 2.0. Of its 2.6, encoding and ordering are 0.77, reshaping 0.56, and running bodies again 0.37.
- **The feed** takes the turn from 4.5 to 9.4, the record from 510 to 1,000 bytes, and the entries that a commit reads from 11 to 26, since every commit edits its last leaf. Only a feed that is kept outside the trees would avoid that.
