# The speed of writing from any host

**The problem.** With 47 writers on each of three hosts, [all four targets were missed](writing-from-any-host.md), and saturation stood at 44,000 commits/s whatever the round trip. The serial step was not known.
**The gap is now smaller and has a budget, but the targets are still missed.**

Unless stated, runs were on an otherwise idle 32-core AMD guest, with all hosts on it, 0.25 GB in tmpfs, and syncs slowed to about 0.21 ms. They are bursts of 2 to 4 s with no faults, and every answer was right.
That guest's own host was often short of processors. One whole set of runs lost 30 to 80 s of them in each half minute, made 17,000 to 39,000 commits/s, and is left out.

## The limit

The model of the first design has no processor time to speak of. With this database's 1,000,000 containers it gives:

| | round trip of 1 ms | of 0.2 ms |
|---|--:|--:|
| p50 and p99 at 25,000/s, ms | 1.59; 5.4 | 0.75; 1.6 |
| saturated, commits/s | 76,000 | 108,000 |

So the size of the database hardly matters. The p99 is mostly each writer's queue behind its own commits: at 1 ms it is 4.2 ms with no conflict at all. The targets need a mean call of about 1.8 and 1.0 ms.

## The budget

`scripts/trace-commits` follows each call of a standby's writer. These are means in µs, from one run each, before and after. The later runs kept tmpfs from allocating whole segments at once, as [below](#wrong-guesses).

| | 25,000/s, 1 ms | after | 25,000/s, 0.2 ms | after | saturated, 0.2 ms | after |
|---|--:|--:|--:|--:|--:|--:|
| attempts that lost | 344 | 308 | 99 | 71 | 628 | 495 |
| the body | 56 | 52 | 57 | 54 | 48 | 46 |
| until its relay takes the request | 41 | 34 | 39 | 29 | 103 | 100 |
| half a trip, the primary's loop, and the applier's last batch | 724 | 701 | 315 | 277 | 583 | 466 |
| the applier | 168 | 110 | 154 | 80 | 606 | 383 |
| until the commit is read for sending | 29 | 39 | 30 | 49 | 36 | 58 |
| half a trip, and the standby's loop | 619 | 630 | 199 | 203 | 312 | 293 |
| the append | 15 | 15 | 15 | 14 | 42 | 37 |
| the standby's flush, and the rest of the one before | 432 | 421 | 427 | 413 | 502 | 472 |
| the primary's word of its own sync, and bytes after this one | 225 | 200 | 210 | 184 | 373 | 358 |
| the writer's waking, and its receipt | 160 | 143 | 151 | 133 | 265 | 234 |
| **in all** | **2,814** | **2,654** | **1,695** | **1,506** | **3,497** | **2,942** |
| a call on the primary | 2,530 | 2,110 | 1,204 | 1,129 | 2,291 | 2,008 |
| **p99 in ms, or commits/s** | **15.2** | **12.6** | **6.8** | **4.8** | **46,700** | **56,400** |

A second run at 0.2 ms, with one change that was then dropped, had a p99 of 5.5 ms. Saturation at 1 ms went from 41,200 to 44,800. The engine's own commit also got quicker in between, so not all of the gain is this work's.

**No one step is serial.** At 25,000/s and 0.2 ms, the wire is 200 µs and a sync and a half 320. The flush's other work adds 90, and the two confirmations come 180 apart. About 400 are the relays' loops, and 270 the body, the applier and the waking.
A turn of the primary's loop takes 110 µs there, and a commit meets three turns of a loop. A quarter of each loop's time is the kernel waking other threads, at over 10 µs each on this guest.
On an Intel guest, with 8 cores, 69 writers and 20,000/s, the same call took 935 µs.

## Old and new in turn

These are 3f134067 and 09fb7058, which has all the other work on the engine too. Each run saturated for 3 s at 0.2 ms on 0.1 GB, and then lost the primary's host. No call failed.

| | old | new | target |
|---|---|---|---|
| thousands of commits/s | 50.3; 57.7; 53.7 | 63.8; 63.2; 55.4 | 80: **missed** |
| p99 at that rate, ms | 9.8; 8.5; 9.0 | 7.0; 7.1; 8.3 | |
| no commit after the host dies, ms | 526; 515; 523 | 530; 517; 518 | 700: met |

The ranges overlap. PostgreSQL 15 with a quorum, 141 clients, the same syncs and no added trip made 11,200/s in one run of the same call, with a p99 of 299 ms.

A voter's fresh read beside 25,000 commits/s took a median of 1.49 ms at 1 ms and 0.66 at 0.2, before these changes. After them it was timed only on a busy machine, at 1.43 and 0.59 with few commits. The targets of 1.3 and 0.4 are **missed,** and that path was not traced.

## What changed

| change | what it gains by itself |
|---|---|
| **Each round in flight has its own wait.** The queue held two, so a primary's sync counted after up to two round trips | A call on the primary waited 730 µs for its confirmation at 1 ms, where it had waited 1,060 |
| **An applier never sleeps behind a claim,** and compares each request with each claim once. Claims were a fifth of its time, and by reading, a batch that met a new one could stop all its host's requests | With the next two and a quicker checksum, its time for a request fell from about 50 µs to 24. Not timed alone |
| A batch looks up a row's first value only when it writes that row again | 8% of an applier's time became 4% |
| An applier's batch is rehearsed once, and not again while it waits for the turn | 47,000/s against 42,500, on 8 cores, in one run each |
| An applier stays awake under heavy load | Not timed alone. The primary's relay now takes 3.1 cores at 25,000/s, where it took 2.2, though the processor time of a commit in all did not rise |
| **A loser's claim is only a place in line until it is granted.** A transfer that waited for one account had shut everybody out of the other | At 5 ms and 7,000/s, 1.125 requests a call against 1.134, and no change in the p99. The model has 1.123. It also made one rule needless, by which a request took the rank of its host's claims |
| A relay with no vote sleeps, and is not asked to answer rounds. Requests go to the applier as they are read. A generation's records are not moved as they grow | Not timed |

At 5 ms and 7,000/s, where processor time counts for little, the first five together took the p99 from 35.7 to 25.2 ms, in one run each, of which the first was on busier cores. The model gives 20 to 22. Of 4,600 calls that lost there, 16 needed a third request.
So hot keys now cost what the design says, and a better rule for claims has little left to gain.

## Wrong guesses

- **The standby's loop, with its steps in series.** An append takes 15 to 40 µs, and the flush already ran beside it.
- **The delay line's one thread.** A thread for each direction, timed from the kernel's note of arrival, changed a hop from 199 µs to 203, and a saturated one from 370 to 344. It was kept, since it has no limit of one core with 17 hosts.
- **A flush that waits for company** does lengthen the primary's cycle, from 208 to 242 µs, though its writers come back only after the quorum. Without it the p99 was 5.5 ms against 4.8, so it stays.
- **Cores of its own for each host** gave 46,700/s, in a run that lost some time to the guest's host.
- Stalls of 2 to 3 ms came with each new segment of a young log. Those are tmpfs's, whose `fallocate` takes pages while it holds the file's lock. Some of 2 ms remain on standbys, about once in a segment, and were not explained.

## Five hosts that write, and twelve that follow

**25,000/s did not hold:** one run made 13,100, with a lag's p99 of 9.8 ms, while the guest lost 19 s of processor time. A forwarded call took 18.4 ms. Of that, 5.0 were lost attempts, 3.4 the way to the applier, 2.6 the way back, and 4.6 the confirmation, which takes a further trip among five voters.
Each of those waits for the primary's one loop, which makes a system call for every 16 KiB of each follower's stream. On a busy machine, writes were 36% of its time, reads 24% and the protocol 22%.

## What to try next

1. A second loop for hosts with no vote, and one write for many TLS records.
2. Let woken writers wake the rest on a standby, as on the primary.
3. Count the primary's own sync once bytes have arrived after it, as a standby does. That ends a round for each sync, but changes the model.
4. Two appliers for a host, with requests dealt out by their keys. One is three quarters full at the 80,000/s of the target.
