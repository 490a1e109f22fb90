# A compaction gave up on pages that nobody held

**Found by** the simulator, at seed 9700674199 of 0.7.3.

**How it showed.** `compact` gave `busy`, and blamed a bulk load or a large transaction, though none was alive. Nothing was lost, and no erased row stayed.

**Cause.** A compaction lists the free pages and then fills them with zeros, a chunk at a time. A page that someone takes in between is pending again, since only
another look tells whether it was put to use or only lent to a load. In the seed, the compaction freed a dead load's pages, was throttled for 3 ms before its third chunk,
and an ordinary commit took some of them. Its wait of 1 ms had passed by then, so it never took that look.

**Wrong guess.** The trace has four failed reads around that time. They play no part.

**Fix.** The scrubber looks again by itself, until all that is pending is really held aside. Each look covers only what the one before left, and it stops after 16.
One more look in the caller, after the deadline, would have been shorter, but a writer could spoil that one too.

**Test.** `ErasureBeside.CompactionIsNotHeldUpByFreePagesThatAWriterTakes`, which gives the same error without the fix. The seed passes on 0.7.3 with only this change.
