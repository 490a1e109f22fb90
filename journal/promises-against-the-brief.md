# Where the documents promised less than the project's requirements, or contradicted each other

A model that did not write the code listed 26 such places in 0.2.0. This is how each was settled.

| | place | verdict |
|--:|---|---|
| 1 | Damage to the last flush is cut off as a torn tail | A bug. A note in the main file now vouches for a flush within 2 s; the rest is a known issue. `commit_deferred` says in its name and result that it has not saved yet |
| 2 | A stale page after a failed write-back of `-shm` | A bug, [fixed](bugs/failed-write-back-serves-stale-row.md). An instant remains on an overlay, and is a known issue |
| 3 | "A prefix", which may hold commits that never returned | No bug: a process can die between its flush and its return, in any engine. The older log that was accepted was a bug, and is place 1's |
| 4 | Some transactions read commits that are not durable yet | No bug. Their own commit, and an exception from a body of `update`, wait for what they read. Python's did not, which was [a bug](bugs/python-body-exception-outruns-its-read.md) |
| 5 | A dead holder that is not noticed within 2 s | Bugs. The [core dump](bugs/crashed-holder-blocks-while-it-dumps-core.md) is fixed; the [raw child](bugs/paused-opener-closer-and-raw-fork.md) is a known issue |
| 6 | One and a half timeouts, and `outcome_unknown` | No bug. A commit that is ordered cannot be refused, so the only other answers are a wait without end or a false one. Time for chunks and reruns is work, not waiting. Stalls of the disk are a known issue |
| 7 | A long reader may be ended | No bug: the requirements name growth without bound as a failure. Ending one below its limit was [a bug](bugs/snapshots-expire-below-the-limit.md) |
| 8 | What was not measured | The pages say so, and name the commit of each figure |
| 9 | The database needs `-wal` after a crash | No bug: the requirements ask for that log. The README says so |
| 10 | Paused processes | The README's first lines and promise 5 link to the exceptions |
| 11, 14, 15, 23, 24 | Figures that differed: a flush's takeover, when snapshots expire, the log's cap, closed snapshots, a waiter's delay | The pages were out of date |
| 12, 13 | Long readers, and readers with no write access | Promise 6 names its condition. Such a reader keeping writers out is a known issue |
| 16, 20, 21, 22, 25, 26 | `load --bulk`, error codes, deferred commits, a cursor's bytes, the C API, omissions | The pages were out of date |
| 17 | Erased data in files that were set aside | A bug: they are now cut to what they hold, and `compact` names them. That they stay is a known issue |
| 18 | Full disks | The limits were bugs, and those that remain are known issues. operations.md links to them |
| 19 | "The last close removes them" | A close that left them in silence was a bug. The README now says that it reports this |
