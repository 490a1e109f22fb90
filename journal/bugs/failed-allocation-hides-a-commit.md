# `bad_alloc` came from a commit that took effect

**Found by** a tester (a model): `admitted/failed-allocation-hides-a-commit`.

**Cause.** A failure after ordering becomes `outcome_unknown`, but making that error needs memory too. The tests failed one allocation at a time, and so never saw it.

**Fix.** Each handle makes that error when it opens, and `Outcomes::await` throws a copy, which needs no memory. It also notes the doubt. The other steps after ordering
(cleanup, deferring, ending the try) already pass no exception on. It costs an open some microseconds.

**Test.** `Allocation.ACommitThatRunsOutOfMemoryForGoodIsToldTruly`.
