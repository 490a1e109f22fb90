# A recovery trusted a repair that was never stored

**Found by** the simulator, with `--seeds 9100121203` at commit 77cc94c6. It was the only violation in 653,907 runs.

**How it showed.** A recovery mended a record in the log's twin. Its sync failed, and it was killed. The next recovery did not write that record, and reached `recovery.mended`.
Later the first copy of the same record rotted, and after a crash the open gave `corrupt`.

**Cause.** The second recovery read the repair from the page cache. The page was then evicted, before `CopyMender::with_unstored` compared the cache with the disk, so those agreed.

**Fix.** Once the cache has only what the disk has, `mend_evicted` compares the two copies again and mends what differs, one copy under each sync. If that fails it notes a flaw, which asks for a checkpoint.
The disk is now also asked about the segments before the replay's start that the next recovery may need. They were mended, but a repair there that stayed in the cache was trusted. No test shows that part.

**Test.** `sim.regression.ARepairThatWasEvictedIsMadeAgain`: the scenario `evicted-repair` gives that `corrupt` within 100 seeds if the second repair is left out. The first seed no longer takes its path.

**Cost.** A recovery reads the log once more, from the page cache. That was not timed.
