# What the fixes of 0.7 cost

Release 0.6.0 (3fdcd5a2) and commit 7541e32e ran `wharf-bench gateway` in turn, three times each, on an idle 32-core AMD EPYC guest. Both were built with `-O2 -DNDEBUG`.
Only the first four seconds of each run were kept, so these figures are rough. A cell gives the three runs in order.

| | 0.6.0 | 7541e32e |
|---|---|---|
| `--gb 2 --seconds 8`: thousands of commits/s in seconds 2 to 4 | 100, 96, 95 | 105, 102, **37** |
| `--gb 2 --seconds 10 --rate 25000 --faults`: the worst p99 of those seconds, in ms | 1.06, 1.00, 1.25 | 1.31, 1.29, **1.64** |
| The same, in the first second | 2.85, 2.29, 3.51 | 5.05, 4.16, **11.67** |
| `--gb 0.25 --rate 25000 --pause 2 --situation standbys@8:quorum`: the worst p99 of seconds 2 to 4 | 4.10, 5.50, 4.39 | 5.44, 5.18, **26.21** |
| Seconds for which the guest's processors waited for the host's | 0.3, 0.7, 7.6 | 0.3, 0.2, **32.5** |

The last run was much worse. Its host was short of processors, which is the likely cause, though that was not proved. In the other two, the saturated rate is no lower, and p99 on one host is about a quarter higher.
A round of the three commands took 54 to 57 s, against 51 s.

These costs are from single runs on a busy machine. Each bug's page in [bugs/](bugs) has its own.

| what | cost |
|---|---|
| A `get` in a Python program with threads | 3.5 µs, against 1.5 µs |
| asyncio's updates | From a fifth to over half of their rate, and more beside thousands of idle tasks |
| Reads of a Wharf file that is attached to a SQLite database elsewhere | 1.8 times the processor time, since SQLite keeps no cache of it |
| A crowd of SQLite writers | They no longer share flushes |
