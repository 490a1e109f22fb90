# Measuring in little time

**The problem.** Most rows about paused processes had never been measured at full size. Each role took a run of its own,
twelve runs of a minute and more for one repeat, and the two checkpoint steps were "not reached": a run ended at a fixed
time, and a log reset comes round only every ten seconds or so.

## One run, many situations

A run now plays situations in turn, and ends when they have. Six workers are stopped in six roles within one minute,
which is also a harder test than one at a time.

| way to give a situation its own figures | why or why not |
|---|---|
| Subtract the histograms at its two ends (not built) | A stall that begins inside and ends outside would be charged to the pause after it. |
| File each wait under the period of its intended start | Chosen. It costs each commit one more histogram update. |

The longest sync was one number a run, so a gap could not be set beside the disk's own stall. It is now kept for each tenth
of a second. A throttled worker's syncs are left out, like a stopped one's.

## One driver

Peers were compared by a shell script of 23 series and by a Python program, each with its own list of peers, their settings
and the ceiling's. The script could do more, but gave lines of slashes that had to be copied into tables by hand; the program
made tables and plots, but only of the plain gateway.

Neither was kept as it was. Eight of the 23 series were another's workload on another contender or file system. So the driver
now crosses a list of workloads with a list of contenders, and any series can be run against an older build.

The C API had its own timing program, with a third adapter for LMDB. It is now an engine of `wharf-bench`, so every workload
can go through it. What was lost: timing C against C++ in slices within one process, which had settled that they are
within 5%; and resuming an interrupted comparison.

`wharf-bench` defines `fdatasync` to time and slow it, and used to make the system call itself. That hid any preloaded
`fdatasync`: under one that takes 20 ms, a lone commit took 0.1 ms. It now calls the next definition, and takes 20.2 ms.

## Loads and checks

Seconds for each GB, on tmpfs and 12 busy cores, one run each.

| | load | check | what changed |
|---|--:|--:|---|
| Wharf | 1.6 | 0.14, on 3 GB | The table of move counts is filled and summed by all cores. The gain was not measured; a profile now has the comparing of bytes first. |
| SQLite | 4.6 to 2.9 | 1.7 to 0.6 | No journal while loading; no allocation statistics, whose mutex the checking threads shared. |
| Berkeley DB | 10.3 to 5.0 and 6.5 | 4.0 to 1.6 | Bulk transactions; many rows a call. |

Turning Berkeley DB's locking off for the check failed twice: set before opening, its handles count as still being
opened; set afterwards, it crashed.

Each event was compared with every sample of its container. By arithmetic, an hour would have needed some 4 × 10^10
comparisons. The check now proves that each report's snapshots never go back, and then compares an event with its two
neighbours only.

## CI on two cores

Processor seconds on one machine: the build 770, the sanitized build 970, their tests 390 and 340, and `clang-tidy` about
2,100, from every eighth file. That makes about 40 minutes on two cores. Pinned to two cores that others were also using,
the tests passed in 278 s and 203 s.

| tried, on three or four files | result |
|---|---|
| `-g1` for the plain build | 18 to 22% less; kept. |
| `-Og` under the sanitizers | 35 to 38% less for tests and tools, 18% for the engine; kept for all but the engine, which the tests spend their time in. |
| `-O0` there | No quicker than `-Og`. |
| Delayed template parsing in `clang-tidy` | Under 10%; dropped. |

Well over half of `clang-tidy`'s time on a test file is its path analyzer. Leaving that out there is the next saving, but
would check less.
