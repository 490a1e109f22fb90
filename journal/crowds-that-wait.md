# Crowds that starve what they wait for

**The problem.** Two stress runs, which a model made, stopped 2,000 processes on four cores with no fault at all.

- At the log's cap each waiter woke every millisecond, and each throttled one every four. The checkpoint got no processor, and nothing committed for 13 to 22 s.
- After a crash each opener tried again within 5 ms, and each try took and dropped byte locks. Every such call walks all the locks of the file. A recovery of 1 s took 10, and nearly every open gave `busy`.

All figures here are single runs of those two scripts, on four cores of a 32-core guest whose other work included builds. They show kinds of behaviour, and no small difference.

## One way to wait

| option | verdict |
|---|---|
| One elected watcher, and sleepers that book their own backup looks | It was drafted. It needs a watcher's lease and a booking word, each with its own death to think of |
| A nap in proportion to the number of slots, as the wait for zeros had | A lone waiter among 2,000 idle handles would sleep as long as a full crowd |
| A count of waiters in the shared memory | A death leaves it too high for good |
| Each waiter counts the others' wakings since its own last one, and sleeps 100 µs for each | Chosen |

The chosen rule keeps no state that a death or a pause can spoil, and gives nobody a duty. Whoever raises the horizon or zeroes the log rings a bell, and a lost ring costs 100 ms at most.
The waits for the cap, the throttle, a truncate and the log's zeros use it.

| 2,000 writers of 8 KB for 30 s | commits | longest time with none | `busy` | takeovers of the checkpoint |
|---|--:|--:|--:|--:|
| 0.7.3 | 8,672 | 21.2 s | 4,741 | 108 |
| **the shared wait** (two runs) | 28,719; 36,178 | 0.9; 2.2 s | 0 | 47; 28 |
| that, and a checkpointer gets 100 µs of patience for each slot | 20,938 | 2.0 s | 0 | 18 |
| both, and the throttle's delay grows with the number of waiters past 64 | 47,255 | 7.6 s | 0 | 11 |
| 48 writers, with both | 343,348 | none | 0 | 0 |

The last two changes were not kept. More patience spared takeovers and gained no commits. The longer delay let a whole crowd sleep and wake together, which made a longer stop than the cap does.
**So the stop is gone, but the crowd still reaches the cap, and makes a tenth of what 48 processes make.** A third run, of the release's last code, made 47,234 commits with a longest stop of 1.6 s, but three calls gave `busy`, so the script does not always pass. Nothing orders those who wait at the cap.

## Admission

These runs lasted 12 s, on four cores that builds shared, at a load of 50 to 500. The 48 writers made 3,200 to 5,400 commits a second there. The bytes of log for each commit are the steady figure.

| 2,000 writers of 8 KB | commits | log for each, KB | `busy` | log's file, MiB |
|---|--:|--:|--:|--:|
| 0.8.0 | 10,015 | about 50 | 86 | 1,212 |
| tickets in bytes, which the clock moves at the paced rate (four runs) | 10,200 to 17,200 | about 45 | 0 to 72 | 1,036 to 1,164 |
| a window of 16, which the latest to leave moves | 16,200; 20,800 | about 35 | 0 | 1,028; 784 |
| a window of 64, in which each ticket is counted | 32,273; 16,751 | about 15 | 0 | 588; 692 |
| **that, with more patience for the zeros' keeper and for waits behind it** | 16,691 | **8** | 0 | **288** |

My first guess was that the crowd outran the throttle, and the first queue came into play only with that. But the crowd logged six times as much for each commit as 48 did, long before any delay.
Whoever zeroed the log was runnable behind a thousand others. After 8 ms it was taken for paused, and the generation was left with a fraction of its segment used. So the cap filled with nearly empty segments.

The second queue was that of wide commits: whoever leaves lets in all up to 16 places behind it. The quick then pass the slow without bound, and 1,666 processes stood in one `fallocate`.
So each ticket is now counted once, and a holder that has stopped is written off 1,024 tickets later, or when the queue stands still. A stalled disk looks the same, and let 64 more in each 50 ms, so waiters are more patient while anyone waits for zeros or a checkpoint.

A commit leaves the window when it is ordered. To keep its place through the flush would bound the runnable ones better, but would cap the rate at 64 for each sync. The wait comes after the transaction's reads, so a hot key conflicts once more, and the retry does not queue.

`wharf-crowd overload` then offered 2,000 writers of small rows twice their saturated rate for 2.5 s, on four such cores. The longest pause was 132 ms, no call gave `busy`, and p99 was as usual within half a second of the backlog's end.

## A turnstile for opens

An opener has no shared memory yet, so it can wait only on the file. A trial had eight seats as byte locks, a futex on the mapped header, and 250 ms of patience with paused holders.
Here each period of the clock has four seats of its own. A paused holder's seat so lapses by itself, with no takeover, and a waiter sleeps for a quarter of the time that it has waited, with no mapping that a truncate could take away.

| 2,000 opens at once | after a crash | after the recovery |
|---|---|---|
| 0.7.3 | 1,995 to 1,999 get `busy` | all open, in 34 to 52 s |
| periods of 20 ms | all open, in 7.8 s | all open, in 63 s |
| **periods of 100 ms** | all open, in 6.5 s | all open, in 6.2 s |

I first took the period for a mere bound on a pause. But it is also a floor on the rate of admission. With 20 ms that was 200 opens a second, more than the cores could finish, so the herd was soon all inside.
With 100 ms the lock calls are 4% of the profile, where they had been 56%.

**A mistake that a planted bug caught.** The simulator excuses a late open while a paused opener holds an exclusive lock, which meant a first opener. A seat is such a lock too, so every paused opener became an excuse,
and `joiner_holds_ended_session` survived 30,000 seeds. The excuse now passes over seats.

## Stints

With admission, 2,000 saturated writers still made a third of what 48 made. Nothing starved: each commit just cost three times as much, since each began with cold caches and was woken twice.
These are single runs of `wharf-crowd --seconds 2 overload --only-saturate --rows 300000`, on four cores that nothing else used, with a shared disk.

| | commits/s | CPU for each, µs |
|---|--:|--:|
| 48 writers (four runs) | 45,000 to 62,000 | 57 to 80 |
| 2,000, with a window of 64 (four runs) | 17,000 to 27,000 | 138 to 221 |
| a window of 8 | 23,500 | 142 |
| an eager lane buys 8 or 16 tickets at once ([the patch](trials/admission-weights.patch)) | 28,200; 32,400 | 132; 116 |
| **stints of 15 commits, in a queue of their own with a window of 4** (two runs) | 41,800; 46,900 | 87; 79 |
| that, with a window of 8; of 2; of 1 | 33,200; 45,000; 43,100 | 113; 81; 79 |
| stints of 31 | 35,000 | 107 |
| rows of 8 KB: 48 writers; 2,000 before; 2,000 with stints | 15,800; 5,900; 10,800 | 161; 567; 298 |

Seats that a lane keeps between its commits were only drafted. Somebody would have to notice each lane that does not come back, and their number would cap a slow disk's flushes. A stint holds nothing: the lane just takes no ticket.

**The price** is that an eager lane's wait is longer and rarer: about 0.6 s once in 15 commits, for 0.1 s each time. So stints grow with the queue, and there are none below 256 waiters. A lane that pauses for 2 ms stays in the other queue, and no longer waits behind the eager.

## Two collapses that only a slower machine showed

On four cores of a slower host, the step to twice the saturated rate stopped 2,000 writers for 2.2 s. One core of the usual machine showed the same, for 8 s and more, until commits gave `outcome_unknown`.

| cause | cure | by itself |
|---|---|---|
| A waiter far back that saw the queue stand still wrote off every ticket before its own | Any waiter writes off from the front, until it has woken 16. The kernel's count of those woken tells the dead from the live | No gain that showed: the next cause still stopped that run |
| A flush waiter's patience was 30 µs for each waiter, and a takeover reset that count. Each new flusher first had to fault in 2,000 staging buffers, and lost the turn meanwhile | Patience is 0.1 ms for each commit before the waiter's own, and half of the time that it has waited | One core: longest pause 0.4 to 0.6 s, and 41% to 62% of the saturated rate |
| Admission went on while the flush lagged, so all 2,000 were soon waiting for it | Past 128 unflushed commits for each core, a commit keeps its ticket through its flush | One core: 0.08 s and 68%. Two cores: 102% for 57% |

The old rule had another fault. Above 33,000 commits a second its patience grew faster than time passed, so a paused flusher was replaced only once all were waiting.
A test stands only for the patience by place, since the collapse shows only as time. `taskset -c 0 wharf-crowd --seconds 2 overload --processes 2000` shows it.

The queue now sleeps through `Waiter`, with a bell for each ticket. The tool used to call `clock_nanosleep` for a request that was late already, and no longer does. With that call, 48 writers on the slower host kept 78% of their saturated rate.

The two scripts then gave, in one run each: 228,087 commits of 8 KB with no `busy` and no pause over 0.1 s, and 2,000 opens in 3.8 s, of which the recovery took 1.3.

### On the slower host afterwards

The host was idle, with 32 cores. The overloads lasted 3 s, and ran side by side on four cores each, twice. No call gave `busy`, and p99 was as usual within 0.5 s of the backlog's end.

| | saturated, commits/s | of that, when offered twice as much | longest pause, ms |
|---|--:|--:|--:|
| 48 writers | 36,500; 38,500 | 105%; 111% | 7; 5 |
| 2,000 | 27,100; 28,600 | 92%; 92% | 122; 214 |
| 2,000 before the three cures, with phases of 6 s | 24,600 | 19% | 2,176 |

The gateway ran once at 25,000/s with faults, on 0.5 GB and all the cores. Before the cures, 4,000 workers had fallen up to 5 s behind, on 1 GB and while the host was short of processors.

| p99, ms | first second | each later one | whole run |
|---|--:|--:|--:|
| 48 workers, for 6 s | 7.0 | 1.0 to 1.2 | 1.4 |
| 4,000, for 12 s | 107 | 1.1 to 2.0 | 25 |

So twice the p99 of 48 holds from the second second on, and the whole run misses it by its first. On eight cores of a very busy machine, both 48 and 4,000 fell 2 s behind.

## A turnstile that wakes

A herd of 200 left the cores idle while its members napped. Now whoever leaves a seat wakes one sleeper, by a futex on the main file's first word. Only the kernel reads that word, so a truncation raises no signal.
There is a seat for each core. These are the study's herds, with kills and pauses, on eight cores and in turn with LMDB. A cell is the p99 of the median round.

| | ms | LMDB | CPU a visit, ms |
|---|--:|--:|--:|
| naps, 4 seats | 132 | 113 | 3.3 |
| **waking, 8 seats** | 74 | 125 | 3.0 |
| 12 seats; 20 seats | 79; 94 | 138; 123 | 3.1; 3.6 |
| in a busier hour, 8 seats: alone; beside a holder | 110; 104 | 168; 176 | 4.0; 3.6 |
| the light join there ([the patch](trials/light-join.patch)) | 97; 99 | | 3.6; 3.1 |
| that, through `/proc` first | 100; 87 | | 3.6; 3.2 |

So the herd takes 0.6 of LMDB's time here, and the target is 0.5. On the slower host the p99 of all rounds was 155 to 164 ms, which was 0.38 and 0.49 of LMDB's on eight cores, and 0.59 and 0.67 on 32, where it did not gain from the cores for a reason that was not found.
**The budget** on eight cores is the processors: 200 visits of 3.0 ms are 75 ms. Of a visit's samples inside the library, joining is 28%, the porter and parking 23%, the commit 17%, the first reads 10% and the close 10%. Page faults, which are spread over all of those, are a fifth.

**The light join was built as a trial, and left out.** It saves a tenth of a herd's processor time, and 0.7 ms of a visit beside a holder, which would still miss the target. A handle that parks late does so on its own thread, while the program runs.
It then may not [borrow a crowd's locks](bugs/paused-opener-closer-and-raw-fork.md), so 2,000 workers that start at once would each keep their own. And a daemon that closes its descriptors in the first 50 ms would never answer the door.

## Not done

- The queue of wide commits and the exclusive gate keep their own queues, which wake in order. `Session::attach` still backs off by the clock behind a first opener.
- Each worker's first commit costs several of its later ones, so 4,000 that start together have a p99 of 0.1 to 0.4 s in their first second.
- Thousands that close or die at once still spend a second or two in the kernel's list of the shared memory's locks.
