# What the fixes of 0.7.1 cost

Release 0.7.0 (2092def8) and commit 130d1919 ran `wharf-bench gateway` in turn, three times each, on an idle 32-core AMD EPYC guest. Both were built with `-O2 -DNDEBUG`.
These are short bursts. A cell gives the three runs in order.

| | 0.7.0 | 130d1919 |
|---|---|---|
| `--gb 2 --seconds 8`: thousands of commits/s | 77, 83, 85 | 99, 91, 92 |
| `--gb 2 --seconds 10 --rate 25000 --faults`: p99 in ms | 1.16, 1.23, 2.59 | 1.38, 1.74, **20.2** |
| The same: µs of processor for each commit | 163, 163, 184 | 170, 179, 196 |
| `--gb 0.25 --rate 25000 --pause 2 --situation standbys@8:quorum`: p99 in ms | 6.36, 19.9, **377** | 7.47, 9.57, **157** |

Both builds got slower from run to run, for a cause that was not found, and the last quorum run of 130d1919 did not hold its rate. So these figures show only large differences.
Under faults, the new build had the higher p99 and processor time in every pair. No change explains its higher saturated rate.

Python's reads in a program with threads take 2 to 2.8 times as long on tmpfs and overlays, in a tester's runs on a busy machine. Each bug's page in [bugs/](bugs) has its own cost.

Two fault scripts that use Python on tmpfs ran past their time limits on a busy machine, where 0.7.0 did not. In one, 100,000 reads took 2.5 to 5.3 s against 1.0 to 1.3 s, with a limit of 4 s.
The other opens and reads 600 damaged copies, and had not ended after 85 s, against 70 s. That one also fails on a quiet machine, because each first open [read its copy twice](bugs/page-cache-passes-for-the-disk.md#when-another-program-has-taken-the-error). Most of its time is its own copying.
