# Compaction skipped the free pages that others held

**Found by** testers (models): `core/erased-values-outlive-compact-beside-large-commits`, `operator/erased-rows-outlive-compact-beside-large-transaction`,
`core/erased-rows-outlive-compact-beside-another`. `compact` succeeded, and erased rows were in the file after the last close.

**Cause.** It zeroed only what was in the free list. A large transaction borrows free pages and gives back those that it did not fill, and another compaction reserves its tail.

**Fix.** Borrowed and reserved pages stay pending until they are in use, or free and zeroed. Compaction waits for them once it holds no tail, since two would otherwise wait for each other.
It also waits for finished hidden trees, which may be a failed call's. If the wait runs out it does all the rest, and fails as `busy`.
Zeroing borrowed pages would overwrite a running transaction: nothing stored says which it has filled.

**Cost.** Beside a bulk load that outlasts `--wait`, `compact` used to succeed and now ends with `busy`. A load under way cannot be told from one that 0.2.0 has abandoned.

**Tests.** `ErasureBeside.Compaction*`, `ErasureBeside.SoItDoesForPages*`.
