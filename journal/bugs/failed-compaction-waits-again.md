# A compaction that had given up waited for a second timeout

**Found by** a model that let an exclusive transaction begin, and never end, at each stage of every maintenance call.

**How it showed.** With a timeout of 1 s, a compaction that was moving pages gave `busy` after 2.0 s. One that was interrupted also waited for a whole timeout, unless it was interrupted again.

**Cause.** On its way out it lifts its ceiling on the file's pages. That commit had a timeout of its own.

**Fix.** After a failure that commit gets the moment that abandoned trees get, 100 ms at most. A ceiling that stays does no harm, as after a kill.

**Test.** `CompactMoving.OneInterruptionEndsItBehindAnExclusiveTransaction`, which otherwise waits for an hour.
