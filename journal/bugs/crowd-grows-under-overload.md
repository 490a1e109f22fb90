# Each process of a crowd grew under overload, until no cache was left

**Found by** [the half hour's run](../half-an-hour-of-everything.md) with 1,000 processes. It never came back from its second overload.

**Cause.** Sweeps, zeros and the flush thread each fell to whoever had just committed. Their calls were limited in rate, to between 4 and 200 a second, but not in number.
So a long overload took them through the whole crowd, and each process kept the threads, their heaps, and page tables for the log.

**Fix.** In a large crowd only *deputies* take those calls (`src/checkpoint/deputy.h`), and about a dozen of 1,000 become one.

**Tests.** `Footprint.InALargeCrowdFewHandlesStartThreadsHoweverMuchWorkThereIs`, in which 60 handles start 66 threads without the fix, and `InALargeCrowdAnotherHandleTakesOnTheWorkOnceTheDeputyIsIdle`.
They replace `InALargeCrowdAHandleStartsToSweepOnlyOnceTheSweepIsLate`, which required the rule that let the crowd grow: that any handle starts a thread once a sweep is late.
