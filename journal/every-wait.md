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

## Long work beside others

A large commit got one chunk through between two exclusive transactions, and queued for admission before each chunk.

| option | verdict |
|---|---|
| It takes the gate itself | A pause would then hold up everyone |
| It stays the gate's heir | The heir is one lane, and a large commit uses several. Each chunk also gives that up for a moment, which is enough for a taker |
| Respites that grow with each wait | Any commit would end in time, but the last in a long line could starve instead |
| A respite as long as the last hold, which ends after 50 ms with no chunk | Chosen. Each side gets half of the time. A commit whose own work takes longer than its timeout can still give `busy` beside a line that never ends |

Only the last was built. At first only those 50 ms withdrew the request, so among shorter turns it stood for good and halved their rate. A respite that goes unused now withdraws it too.

These are single runs of a commit of 60 MB beside four programs that take turns, in memory on a busy machine.

| each turn takes | before | after |
|---|---|---|
| 20 ms | 0.8 s, and 36 turns | 0.3 s, and 10 |
| 300 ms | 10.2 s, and 34 turns | 0.5 s, and 2 |

Chunks no longer queue for admission. The commit that publishes them does.

Their waits for the disk are still given back: with syncs of half a second and a timeout of 1 s, that commit waits for 13.6 s. To count them would refuse for good any commit that is larger than its disk writes in
a timeout, which is about a gigabyte on a cloud disk. An allowance for each byte does the same to a disk that is shared. Neither was built, since a slow commit is better than none.

## Polls that back off

Some news rings no bell: the end of a failover or a rewrite, the return of an onlooker's relay, a free seat at the locks, and the first runs of a kind of transaction. Those waits napped for 0.2 to 2 ms. `Backoff` naps for an eighth of the wait so far, so a wait of a second
looks about 50 times and not 1,000. It needs no shared word.

700 Python processes that count in 20 rows of SQL, on four cores of a busy machine, for 4 s, by turns. The later build also has others' changes of the same hour. The waits of a failover, a rewrite and an onlooker were not timed.

| | before | after |
|---|---|---|
| commits | 2,824; 3,802; 1,948 | 13,194; 11,153; 10,518 |
| µs of processor for each | 4,275; 3,691; 4,911 | 1,008; 1,044; 1,007 |
| refusals | 3,654; 3,187; 3,884 | 3,479; 2,731; 1,303 |

## The line for seats

Those refusals were of transactions that had found none of the 256 seats for 0.25 s, and gone on without locks. Whoever had just left a seat took it again. So they now wait in a `TicketQueue`, of which eight look for a seat, and a newcomer
joins it if anyone is there. A waiter gives up after 0.25 s only if nobody in the line has got a seat meanwhile, as when 256 idle transactions have them all. To wait longer without a line would have starved the same ones.

The same load, by turns, with only this change:

| | with `Backoff` alone | with the line |
|---|---|---|
| commits | 10,154; 11,336; 10,791 | 15,852; 25,473; 23,947 |
| µs of processor for each | 1,145; 952; 1,043 | 638; 447; 474 |
| refusals | 3,559; 1,598; 2,664 | 0; 0; 0 |

In one run each, 200 processes made 55,574 commits at 205 µs, and 48 made 132,084 at 67 µs. So a crowd is still dear. Probably that is because each who has a seat looks at all the others, and wakes every 4 ms, but it was not profiled.
The queue takes 64 KiB, which leaves the smallest geometry about eight seats fewer. A standby's transactions do not join it, since their applier cannot sleep for one of them.

Tests: `SeatLine.*`.

## A holder that never lets go

`tests/bindings/situations` now holds an exclusive transaction against every way to write, on one host and on a standby's primary. A copy of it timed those calls, and those on a replaced primary and an old disk, with a timeout of 1 s.

| interface | gave up after |
|---|---|
| C++, C, records, Python, asyncio, the command, Go, Node | 1.0 to 1.1 s |
| the LMDB drop-in | never, as LMDB |
| the SQLite extension | 1.0 to 2.1 s on a standby, 3.1 s on a replaced primary, and up to 5.2 s on an old disk |
| SQL on rows | 2.0 to 4.0 s on one host, and as the extension with no quorum. On a standby a commit outlasted 8 s, which is a known issue |

SQL's waits get 2 s beyond the busy timeout, and each of its writes there is several statements.

## What comes next

- The last group of `naps.txt` still polls. [Openers no longer do](bugs/waiting-openers-poll.md).
- A forwarded commit cannot be called back, so SQL's busy timeout would have to travel with it as its patience for the gate alone.
- Every waiter wakes each 100 ms to ask `Options::interrupted`, even if it has none. 2,000 Python threads behind an exclusive transaction took 0.42 cores, in 27,600 wakings a second. But Python, Node and SQL always have such a function,
  and longer naps would leave the survivors of a killed crowd asleep for longer. So it was left.
- A release wakes all who wait for a claim at once, and admission then orders them by chance.
- Scans stay slow after a killed large erase until something commits. A reader could start the drain, but a program that only reads would then commit.
