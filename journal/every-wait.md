# Every loop that waits

**The problem.** [One way to wait](crowds-that-wait.md) had cured crowds at the log's cap, and left the other loops polling. An independent tester (a model) then stopped all commits with 2,000 lightly loaded workers and one exclusive transaction.

## The list

[scripts/naps.txt](../scripts/naps.txt) has every sleep of the engine and the bindings that does not go through `Waiter`, by kind. `scripts/naps`, which is one of the linters, refuses a file with more sleeps than that allows.
It counts calls and reads no loops, so it makes the author of a new sleep state a reason, and cannot judge that reason. These go through `Waiter`:

| waits for | in | is woken by |
|---|---|---|
| an exclusive transaction | `ExclusiveGate::wait_until_open` | its end, or its holder's eviction |
| its turn to be exclusive | `GatePlace::rest` | the line coming within two places. Those two keep their short naps |
| a claim of priority | `Claims::await_end` | the claim's end |
| admission | `TicketQueue::await` | one who leaves |
| the throttle, the log's cap and a truncate | `Throttle`, `LogKeeper` | a rise of the horizon, or the truncate's end |
| another thread's checkpoint | `LogKeeper::lock_unless` | the same. One thread at a time sleeps on the mutex |
| the log's zeros | `SegmentSpace` | their keeper |
| a session's first commit | `StartingTurn` | its end |

## Who asks whether the holder is dead

A look is a few loads, but a probe is a call on the file's locks and a read of `/proc`. Only the chosen option was built.

| option | verdict |
|---|---|
| One elected watcher | Its own death or pause needs a watcher |
| The first waiter in each period of the date | It needs another shared word, and a waiter in another container could win every period though it cannot see a core dump |
| Each look probes with a chance of eight in the number of waiters, and each waiter at least once a second | Chosen. `Waiter` already counts that number, which falls by itself when waiters die or pause |

The liveness futex is one load, so every look still reads that.

To wake 2,000 at once when the gate opens would bring back the crowd that admission had cured, since a retry does not queue. So a commit keeps its ticket at the gate. That change was not timed by itself.

## Figures

These are one or two runs of the tester's scripts, on four cores of a 32-core guest that eight others were building on. The load is the machine's one-minute average just after the run, which counts the run's own runnable processes.

| | before | load | after | load |
|---|---|--:|---|--:|
| an exclusive job of 1.5 s beside 2,000 workers | unfinished after 40 s; 6,000 `busy` | 867 | 1.8 s twice, and 1.6 s beside 48; none | 104; 93 |
| an update with priority, whose two runs take 4 s | unfinished after 40 s; 4,000 `busy` | 634 | 4.4 s twice, and 4.2 s beside 48; none | 103; 90 |
| 1,500 threads at the log's cap: the longest pause | 0.1 s; no `busy` | 305 | the same | 93 |
| the slowest open among 48 short-lived programs | 0.12 s | 148 | 0.10 s | 89 |
| one wake among 5,000 waits | over 30 s | 88 | 0.002 s | 61 |
| a large commit's wait, with a timeout of 1 s | 12 s | 195 | 1.0 to 1.2 s | not noted |
| a neighbour of a paused large update | 14.5 s | 242 | 0.4 s | 103 |

Admission and the turnstile that wakes had already cured the third and fourth.

These ran in turn with the earlier build, in memory, at a load of about 90. The later build also has others' fixes of the same hour. No difference stands out from the noise.

| | before | after |
|---|---|---|
| the gateway, 48 processes: µs of processor for each commit | 50.2; 48.8; 48.7; 50.8 | 51.5; 52.5; 50.9; 44.9 |
| the same, in three earlier pairs: thousands of commits a second | 63; 71; 75 | 65; 66; 66 |
| 48 exclusive writers: thousands a second, in six pairs | 13.4 to 16.5, mean 15.2 | 12.4 to 15.2, mean 14.4 |
| `wharf-crowd overload`, 48 processes: saturated, thousands a second | 87; 54 | 62; 65 |
| the same with 2,000 | 36; 36 | 34; 32 |
| its longest pause, with no `busy` | 52; 46 ms | 73; 45 ms |

So 2,000 processes make about half of what 48 make, where the aim is 80%. Each commit costs them 86 to 104 µs of processor, against 44 to 49.

Among 2,000 waiters, the next commit came 2 to 4 ms after an exclusive holder was killed. With the first 350 or so of them paused, it took 31 ms, and 198 ms if all were exclusive.

## What comes next

- The last group of `naps.txt` still polls, and none of it was tried with a crowd. Writers during a failover or a rewrite matter most, since they take the relay's core. They can use `Waiter` on the node's `role_bell`, which needs a count of wakings beside it.
  Those who wait for a seat of the locks, or for a kind's first runs, need a bell in the locks' table. Openers, onlookers and SQLite's readers have no shared memory to sleep on, so their naps should grow with the wait.
- Only the large commit was tested against a holder that never lets go. The same is wanted for every call of every interface.
- A large commit gets one chunk through between two exclusive transactions, so beside long ones it now runs out of time. It could stay the gate's heir for as long as it has waited.
- A chunk's wait for admission is still given back, even while those before it wait for an exclusive transaction. To count it would refuse any large commit in a busy crowd, so later chunks should rather not queue.
- Every waiter wakes each 100 ms to ask `Options::interrupted`, even if it has none. At 2,000 that is about twice `Waiter`'s budget, and it grows with the crowd.
- A release wakes all who wait for a claim at once, and admission then orders them by chance.
