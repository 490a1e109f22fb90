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

These are single runs of the tester's scripts, on four cores of a 32-core guest that eight others were building on. The load is the machine's one-minute average just after the run, which counts the run's own runnable processes.

| | before | load | after | load |
|---|---|--:|---|--:|
| an exclusive job of 1.5 s beside 2,000 workers | unfinished after 40 s; 6,000 `busy` | 867 | 1.8 s; none | 104 |
| an update with priority, whose two runs take 4 s | unfinished after 40 s; 4,000 `busy` | 634 | 4.4 s; none | 103 |
| 1,500 threads at the log's cap: the longest pause | 0.1 s; no `busy` | 305 | | |
| the slowest open among 48 short-lived programs | 0.12 s | 148 | not changed | |
| one wake among 5,000 waits | over 30 s | 88 | 0.002 s | 61 |
| a large commit's wait, with a timeout of 1 s | 12 s | 195 | 1.0 to 1.2 s | about 60 |
| a neighbour of a paused large update | 14.5 s | 242 | 0.4 s | 103 |

Admission and the turnstile that wakes had already cured the third and fourth.

## What comes next

- The last group of `naps.txt` still polls.
- A large commit gets one chunk through between two exclusive transactions, so beside long ones it now runs out of time. It could stay the gate's heir for as long as it has waited.
- A chunk's wait for admission is still given back. To count it would refuse any large commit in a busy crowd, so later chunks should rather not queue.
- Every waiter wakes each 100 ms to ask `Options::interrupted`, even if it has none. At 2,000 that is about twice `Waiter`'s budget, and it grows with the crowd.
- A release wakes all who wait for a claim at once, and admission then orders them by chance.
