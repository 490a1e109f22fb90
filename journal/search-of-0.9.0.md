# The search of 0.9.0

These are general seeds that had never been used, run on spare cores.

| commit | seeds | runs | violations |
|---|---|--:|--:|
| 31f3ec33 | from 41000000000 | 261,336 | 1 |
| 34e9e2db, before its last rebase | from 41100000000 | 144,323 | 1 |
| 942318d6 | from 42000000000 | 215,068 | 2 |

About 28,000 more runs, from 41900000000, were aimed at recoveries, closes, compactions, full disks and upgrades while those were being changed. They gave one violation.

| seed | what failed | verdict |
|---|---|---|
| 41000179203 | An open from another container gave `busy` though one process had been running for 0.19 s | Fixed in the engine. That process had joined with no socket, and was due to make one after 0.06 s. Its main thread had ended, and its maintenance thread looked before the handle answered, so it saw no cause to linger and slept for a second. It is now woken again |
| 41900000548, with `--focus upgrades` | `corrupt` after a power cut | The simulator's fault. It kept a flush's sectors whole only in the main database's log, and had cut both copies of an upgraded file's log inside a sector |
| 41100002746 | `corrupt` at the start of a free segment | Open, and no commit is affected. See below |
| 42000029693 | A call waited for 304 ms, far past its timeout | Open. A chunk of a large transaction waited for admission behind dead processes' tickets |
| 42000122722 | `outcome_unknown` for a ticket, with no fault to justify it | Open, and not traced. It is a needless doubt, and not a wrong answer |

The first has no test. A print in the run showed the thread's long sleep, but any extra step changes the run's later faults, so a replay cannot show the cure. My first guess, a crowd's longer delay, was wrong.

In 41100002746, the segment's first sector had rotted in one copy. A process wrote zeros over it and was killed, and a recovery's sync failed to store them. The next recovery read the zeros from the page cache, so it wrote no end mark, and they were then evicted.
When the other copy rotted too, the segment looked like a lost generation. A recovery compares only the segments that it needs with the disk. Comparing the start of every other one should cure it, for two direct reads a segment at each recovery. That was [done later](bugs/free-segment-passes-for-a-lost-generation.md).
