# What the fixes of 0.7.2 cost

Release 0.7.1 (77cc94c6) and commit 373b152d ran `wharf-bench gateway` in turn, three times each, on an idle 32-core AMD EPYC guest. Both were built with `-O2 -DNDEBUG`.
These are short bursts. A cell gives the three runs in order.

| | 0.7.1 | 373b152d |
|---|---|---|
| `--gb 2 --seconds 8`: thousands of commits/s | 95, 106, 100 | 101, 93, 99 |
| `--gb 2 --seconds 10 --rate 25000 --faults`: p99 in ms | 1.13, 1.15, 1.11 | 1.33, 1.16, **30.1** |
| The same: µs of processor for each commit | 156, 152, 150 | 154, 156, 160 |
| `--gb 0.25 --rate 25000 --pause 2 --situation standbys@8:quorum`: p99 in ms | 5.11, 6.68, 3.93 | 4.78, 4.98, 7.34 |

Under faults, the new build had the higher p99 in every pair. In its last run the guest waited 4.9 s for its host's processors, against under 0.5 s in the others. That may explain the 30 ms, but it was not proved.
Each bug's page in [bugs/](bugs) has its own cost.
