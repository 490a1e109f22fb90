# A large transaction was refused among plenty of free pages

**Found by** a tester, which is a model, in the change that keeps [the last pages for erases](../erasing-a-way-out.md). On a full disk, a transaction that needed 65% of the free pages gave `no_space`, where 0.9.1 took 95%. So did one that only erased keys.

**Cause.** A large transaction asks for more pages than it needs. Once that passed the free list, its loan took the last eight too, and the whole loan was refused.

**Fix.** A loan may take them, since it gives back what it does not use. So one that needs all but a few free pages can still spend the erases' share, as in 0.9.1.

The same tester measured a cost that stays: the largest overwrite on a full disk is about a quarter smaller, and on one XFS it fell from 105 rows of 10 KB to 25. The guess is that the log no longer finds the rest of the headroom free.

**Test.** `SmallDisk.ThatIsFullTakesALargeTransactionInThePagesThatAnEraseHasFreed`.
