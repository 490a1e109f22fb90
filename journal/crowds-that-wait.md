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
Admission needs a queue that spreads the waiters out. The draft of one counted tickets in bytes, and moved by the clock at the paced rate, so that nobody had to hand anything on. It was never run.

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

## Not done

- The queue of wide commits, the exclusive gate, the first commit's mark and the waits for a quorum still nap in their own ways.
- The light join, which would make each open cheaper.
