# Speed on few cores, busy cores, a quota and a slow disk

**The problem.** On 32 idle cores the gateway's p99 is about 1 ms. A study of 0.7.3 found 54 to 800 ms beside busy programs, 19 to 31 ms under a quota of four cores, and a rate that often did not hold on two cores.
It traced the first to the flusher's wait for its core, the second to spinning, and the third to a commit's processor time.

Unless stated, the figures are from `scripts/measure-limits` at S=1 on an idle 32-core EPYC guest. **They are bursts of 7 to 38 s from a new log, and one or two runs each.** In saturated runs the variants took turns every 0.5 s.
Every answer was right. Rates are in thousands a second, p99 is in ms, and CPU is in µs a commit.

## Precedence for the flush thread

| | before | with precedence | no privilege: short slices, and a thread that wakes every 0.1 ms | no privilege: short slices alone |
|---|---|---|---|---|
| 4 busy cores, saturated | 25.0 | **42.2** | 26.9 | 26.1 |
| 32 busy cores, saturated | 27.8 | **52.5** | 32.9 | 27.7 |
| 4 busy cores, p99 at 25,000/s with faults | 948, at 23.6; 298 | **84; 57** | 55; 629 | |
| the same, in the median second | 822; 113 | 12; 13 | 18; 512 | |
| 32 busy cores, likewise | 84; 116 | **62; 79** | 176; 319 | |
| the same, in the median second | 54; 61 | 14; 35 | 141; 166 | |

So the flush thread takes a niceness of -15 and short slices where it may, while the cores stay taken. It never spins then. The aim of 25 ms is met only in the median second, and not in every run.
The committers still wait for their own cores, and those threads are the application's.

**Without the privilege nothing is done.** The study's waking thread gained 8% and 18% at saturation, but it more than doubled p99 on 32 busy cores, for a reason that was not traced. It was deleted after these runs, and so were the short slices for such a thread. That last form was not timed again.

Only a spinner could tell that the cores were taken, and a thread with precedence neither spins nor loses its core. So it reads the cores' idle time five times a second, and keeps everyone from spinning until half a core is idle.
That was not timed alone. The study changed the application's threads too, which gave the best p99, but a library must not.

## No spinning under a quota

| a quota of 4, at 25,000/s with faults | before | after |
|---|---|---|
| p99 | 17.0; 6.4 | 2.2; 2.4; and with 6% and 9% of steal, 6.7; 9.3 |
| CPU | 154; 155 | 124; 124; 138; 139 |

The study also stopped spinning on idle cores, which cost 0.6 to 2 ms of p99. So it stops only under a quota below eight cores, or for five minutes after a larger one has paused the process. That second rule was not timed.
On idle cores, p99 in the median turn was 1.01 before and 1.06 after, among variants that ranged from 0.97 to 1.06. Saturated they made 93.6 and 94.2.

## Turning off each part

| part | where it wins | with it | without |
|---|---|---|---|
| the waker | the cloud disk, p99; idle cores, saturated | 20; 94.2 | 48; 82.9 |
| gathering | the cloud disk on 4 cores, saturated | 24.6 | 20.9 |
| the pinned core | idle cores, saturated | 94.2 | 88.2 |
| polling for the write | the same | 94.2 | 89.6 |
| the flush's rehearsal | the cloud disk, p99 | 20 | 26 |
| a waiter who stands by | 5,000/s, p50, for 51 µs of CPU | 0.52 | 0.57 |
| waiting for company with no flush thread | three writers, saturated | 8.5 | 8.0 |

Each won somewhere, so none was deleted. The last three margins are near the noise of one run, and the waiter who stands by is the first that should go. The learnt cap and the readers' offers were not tried.

## A commit's time on two cores

Two cores made 28.3 at saturation, with 58 µs a commit. The aims were 35 and 55. On a shared Intel guest, a profile with call stacks gave this budget:

| | share |
|---|--:|
| sleeping and waking, at 1.8 to 2 switches a commit | 30% |
| the benchmark and its report | 21% |
| ordering | 14% |
| the body, mostly building the leaf that it reads | 13% |
| the flush with all its checks of the files, shared by over 20 commits | 9% |

No whole step was found to remove. A rehearsal that nobody overtakes is already ordered as it is. The flush's 20 system calls are refusals of lost files, closed descriptors and size limits, and come to about one a commit here.

| tried | CPU, against 58 to 60 |
|---|--:|
| Waiters set timers eight times as long | 55.8, but a stopped flusher would cost 24 ms |
| Yield at once when the turn is taken | 56.6, but on four cores p99 went from 2.9 to 5.5 |
| Map the log in every handle | 57.5 |
| Look at the files after the sync, and not during it | 58.2 |

Spacing the flushes does nothing at saturation, and yet measured 56.8. So the noise is 2 or 3 µs, and none of these was kept.

### An optimized build

`scripts/optimize` trains the engine on `tools/training`, which shares nothing with the benchmarks. Two builds ran at once on the same cores of a busy guest, three times.

| | plain | optimized |
|---|---|---|
| gets, in thousands a second | 282; 240; 185 | 299; 251; 191 |
| the gateway's CPU at 3,000/s | 196; 192; 212 | 189; 189; 204 |

That is 3% to 6% for gets, and 2% to 4% for commits. On the idle guest, two saturated cores made 24.9, 25.7 and 25.6 at 62 to 63 µs, and optimized 27.0, 25.9 and 27.1 at 58 to 60.
With all its cores they made 89 and 83 at 119 and 125 µs, against 84 and 93 at 112 and 107. The study saw about 10%, with link-time optimization too, and trained on the gateway itself. Link-time optimization was left out, so that the static library suits any linker.
The deepest call took 18 KiB of stack, of the 24 that its test allows. The packages do not use it by default, since the test suite has not run on such a build.

## The slow disk

On four cores the cloud disk gave 24.6 at saturation, with 39 commits in a flush. The disk and the processors could work at once only if flushes overlapped, or if the writers took turns in two groups.
Two groups are what happens without gathering, and that made 20.9. Overlapping needs more flushes than 3,000 requests a second allow, and the study measured 15 to 17.
What is left is the work between two syncs. Moving the look at the files out of it, with no second look, made 23.5, and p99 on 32 cores was 27 against 20. So that gained nothing, and would have weakened a refusal. The aims of 12 ms, and of holding on four cores, are missed.

## Gets

On a busy guest they ran at about three quarters of LMDB's rate. The profile is waits for memory, and the checksum itself is 2%. One `rt_sigprocmask` remains, since [a blocked `SIGBUS` would kill the program](point-reads.md).
Making that call while the checksum set is still on its way from memory, and asking early for the cache's note of the page, each changed a get's time by under 1%, in turns of 2,000 gets.

## The shared last leaf: a design that is not built

A writer whose put lands past a table's last key would log the row in a *tail* of its own, which is a small hidden tree for each slot. A reader merges the tails with the table, and any process may move them into place in one ordinary commit, in key order.
Tails are pages, so the log, standbys, backups and the archive would need nothing new, but for a flag in the root. The costs are elsewhere: each get past the placed keys and each scan of the table's end reads up to one tail for each writer,
and validation, the feed, check and salvage must know that a key can be in two places.

The trial did this in the benchmark's adapter. Events and ledger rows went behind their worker's number, and one thread moved them into place every 20 ms.
It ran with 200 processes at saturation, at S=0.2 for 3 s, three times in turn. The guest's cores were nearly all busy with other work, so the rates say little, and it should be repeated on an idle one.

| | rate | CPU |
|---|---|---|
| one shared leaf | 29; 22; 20 | 139; 162; 167 |
| tails, never placed | 54; 30; 21 | 112; 135; 137 |
| tails, placed every 20 ms | 31; 19; 15 | 151; 208; 207 |

Tails alone save a sixth of the CPU, and the study saw a third on idle cores. **Placing them by ordinary commits cost more than that.** My guess is that each placement rewrites every writer's tail, which that writer must then build again.
So a real design must leave the tails alone as it places their rows, for instance by a mark of how far each has been placed, and free whole pages later.
