# Each slow sync served only a few hundred of a crowd

**Found by** a model's long runs, in which 2,000 saturated workers with faults made only 3,000 to 8,000 commits/s, on a guest whose disk had just had 18 GB deleted.

**How it showed.** The faults and the benchmark's restarts had no part in it: on four cores with a quick disk, that job makes 35,000 to 46,000. With syncs of 50 ms it made 4,700, where one commit for each worker in two syncs would be 20,000, and the cores were half idle.
That guest's syncs were not timed, so it is not proved that this is what it met.

**Causes.** Two limits were counts for each sync, and so fell with the disk's speed.

| limit | why it was there | now |
|---|---|---|
| Past 128 unflushed commits for each core, a commit kept its place in admission until it was durable | So that a flush does not wake more than the cores can run | On a slow disk it is as many as the cores could commit during two syncs, at 100 µs each |
| A growing log was zeroed 256 KiB at a time, with a sync for each | So that no flush waits behind many zeros | A step grows with the syncs, at 16 ns for each byte, but only to twice what is waiting to be flushed. So zeros that slow a disk cannot lengthen their own steps without end |

Neither changes anything while syncs take under 6 ms.

| 2,000 workers with faults on four cores, commits/s once started | syncs of 10 ms | of 50 ms |
|---|--:|--:|
| before | 14,300 | 4,800 |
| with the first change alone | 19,000 | 7,700, which is 256 KiB for each sync |
| with both | 23,800 | 17,000 |

Each is one run of 6 or 8 s in memory, with `--sync-ms`. On one core, where the first limit had cured a collapse, 2,000 writers kept 87% of their saturated rate in an overload, with no pause over 0.3 s.

**Tests.** `Crowd.ASlowDiskTakesMoreUnflushedCommitsBeforeAnyKeepsItsPlace` and `SegmentsTest.AStepOfZerosIsLongerOnlyIfSyncsAreSlowAndMuchIsUnflushed`.
