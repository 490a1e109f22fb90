# `leave` freed a replaced primary

An independent tester (a model) found it. `wharf cluster leave` on a lagging primary that had been replaced made it a lone database, so two hosts confirmed commits. Release 0.8.0 only warned of that.

**Cause.** It asked nobody, and needed no word from the operator.

**Fix.** As in a quorum, only the last host can leave, and not with files that were put back.

**Cost.** The others must be removed first.

**Test.** `Promotion.APrimaryThatItMayHaveReplacedLeavesOnlyOnceTheOthersAreRemoved`.
