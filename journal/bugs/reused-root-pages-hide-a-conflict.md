# A stale transaction committed with no conflict

**Found by** a tester (a model), by reading: `reused-root-pages-hide-a-conflict`. A transaction read a row through a bulk load's layer. That became the table, a compaction moved its root,
and a new layer overwrote the row. The first transaction then committed over it. The sizes had to be chosen so that two page numbers were used again.

**Cause.** Validation trusts untouched leaves if the table has the same shape, and a shape was only page numbers.

**Fix.** A layer also has the id of its hidden tree, which is never used again. The base needs none: a base is replaced only while it is one empty leaf, and whatever takes that page writes it. No cost.

**Test.** `TinyApi.ALayerIsToldFromAnEarlierOneThatHadItsPages`.
