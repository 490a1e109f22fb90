# A crowd shares its locks

## The problem

Linux keeps a file's byte locks in one list under one spinlock, and every lock call and every `close` walks it. A handle of 0.3.0 had five locks on the main file and three on the log,
and an open made about 60 such calls. Each handle also had a thread that made a round of about 25 calls each second.

## Options for the locks

| option | verdict |
|---|---|
| Robust futexes in place of locks | Not built. The kernel cuts one while other threads of the process still write, so it proves no death |
| One exclusive lock for each handle, whose place says all that the five did | Not built. Its place has 60 bits, and the memory's name and the holder's address need 91. Every call of an open would still walk 4,000 locks, at about 0.2 ms each. And 0.3.0 would not see the session, and would recover beside it |
| Lock files beside the database, to spread them | Not built. Finding the first and the last would take a protocol across files, and each file needs rights and removal |
| Hold all locks in a thread with its own table of descriptors, as a review proposed | Unsafe alone. A kill can end that thread while another is inside a write. The main file's locks need a mapping too, since the address space goes last |
| **Share the locks that name nobody, and move the one that does** | Chosen. The steps of opening and closing stay as they were, with the same bytes locked. Their lists now hold only those who are opening, closing, or among 16 that keep an address |

The shared descriptions come in a second request, once the newcomer is a user. In the first answer they would have let a paused newcomer keep a session alive whose memory nobody could reach.

## What each change gave

`wharf-crowd idle`, on a busy machine of 32 cores, one run each:

| beside 1,000 idle processes | their CPU, cores | 200 more open in, ms |
|---|--:|--:|
| shared locks alone | 0.112 | 168 |
| and posts for the tenders, and lifelines as proof of life | 0.008 | 117 |

On an idle machine of 32 cores, three runs each and in turn:

| | 0.3.0, 1,000 processes | now, 4,000 processes |
|---|---|---|
| starting them, s | 2.2; 2.1; 2.4 | 3.2; 3.4; 3.9 |
| their CPU, cores | 0.15; 0.15; 0.18 | 0.013; 0.013; 0.016 |
| an open, a get and a close, ms | 8.0; 7.8; 8.8 | 2.9; 3.2; 4.1 |
| 200 more open at once, s | 1.10; 1.21; 2.14 | 0.185; 0.195; 0.203 |

The gateway at 25,000 commits a second on 0.5 GB. The host was short of processors in the second and third runs, for 40 core-seconds each.

| p99, ms | first run | second | third |
|---|---|---|---|
| 48 workers with faults: the whole 6 s; each second but the first | 1.21; 0.95 to 1.18 | 1.39; 1.11 to 1.31 | 1.83; 1.06 to 1.72 |
| 48 with no faults, while 4,000 others start and sit idle: each second but the first, until those are killed | 1.21 to 1.85 | 1.5 to 1,174 | 1.9 to 45 |
| 4,000 workers with faults: the whole 7 s | 7.4 | 14.4 | 2,550 |
| their seconds but the first and the sixth | 1.1 to 2.7 | 1.0 to 2.6 | 2.6 to 2,953 |

So an idle crowd cost a fifth more in the one undisturbed run, and 4,000 workers miss 1.5 times the p99 of 48. Their first second has 50 to 70 ms, when all wait for the first commit's mark and then
grow the main file at once. The sixth has 16 ms, for a reason that was not found. Short of processors, 4,000 workers fall seconds behind.

## What is left

**Thousands that are killed at once stop the others for 1 to 1.5 s** (`admitted/thousands-killed-at-once-hold-up-commits`). The first guess was the snapshots, each of which made a lock call for every cut lifeline. They now take turns, and that was not timed again.
But a profile of 4,000 dying handles has over a third of all samples on the shared memory's one list. Each death walks it four times, for two descriptors and the last reference, while the other cores spin.
Several memories would spread that, but whoever holds a descriptor of each walks them all at its death. An idle handle could give up its lock for a flag that it must clear by compare-and-swap before any call. That was not built.

**An overlay** keeps no lock for a mapping, so there only the incarnation's lock moves. A dead parent's raw child no longer keeps its snapshots, but still keeps a restore out, and a crowd is still slow.

**A raw child** that is made between `mmap` and `MADV_DONTFORK` gets the parked description. Its maker unlocks that at its close, and [neither lends nor borrows one](bugs/paused-opener-closer-and-raw-fork.md) that such a child could have.

## Tending

| option | verdict |
|---|---|
| One tender, and the others sleep on its robust futex | Not built. Nothing would wake them when it is paused |
| **Four posts, and the others wake at random, about 64 times a second in all, but each at least every 10 s** | Chosen. Up to 32 handles all tend, as before |

A thread that rests for 10 s would keep alive a program whose main thread had ended, so that thread's end now wakes it.

One thread tends all the databases of a file system, and carries their lifelines. The kernel's list wants each entry at one distance from its word, and pointers in shared memory could turn to garbage.
So each word's page is mapped again behind a private page.

The first porter put what it received under the lowest free numbers, which in its own table were 0, 1 and 2. A crash report from that thread would have landed in a database's header. A trace showed it.

## The alarm

Resting for 10 s had a price that the table above left out. If the holders of the posts stopped together with most of the crowd, a deleted log could go unnoticed for 13 s, where the promise is 2 s.
Any handle may be the only one left, so with timers of their own, all must wake that often.

| option | verdict |
|---|---|
| Everyone wakes every 1.25 s | Eight times the wakings of a large crowd, by arithmetic. It is what a handle with no socket now does |
| inotify on the log | Not built. A user gets 128 instances, and the note and a dead process's commit would still wait |
| A robust futex for each post | Not built. It tells of a death, and not of a pause |
| One periodic timer that wakes one waiter, by `EPOLLEXCLUSIVE` | Not built. Linux sets it going again only when it is read, so a waiter that is paused just then stops it for all |
| **One timer for the session, which every round puts off** | Chosen. It is handed on with the door's socket, outlives whoever set it, and stays ready for a process that was paused when it rang |

On a busy machine of 32 cores, in turn with 0.4.0. The new build had `-O1`.

| | 0.4.0 | with the alarm |
|---|---|---|
| CPU of 1,000 idle processes, cores (`wharf-crowd idle`) | 0.0066; 0.0083; 0.0067 | 0.0094; 0.0099; 0.0083 |
| Seconds until a deleted log has a copy, once a process with 800 of the 801 handles is paused | 3.2; 3.3; 3.6; 5.9; 10.6 | 0.9; 1.0; 1.5; 1.6; 1.7 |

A third descriptor in every answer would have made 0.4.0 fail with "too many open files", where it should name the layout. So a newcomer asks for the alarm.
