# Erases of a range took quadratic time after a spill

It was a known issue of 0.9.0.

**How it showed.** A spilled transaction that erased two growing ranges 500 times each passed 248,504 rows that it had erased already.

**Cause.** A run cannot change, so an erase of a range writes an erase for each row in it. Each later one walked those again.

**Fix.** `ClearedRanges` notes where only erases are left, and a put splits such a range. It forgets everything at a rollback that may have undone an erase, or once it has one range for every 64 rows.
One remembered range would not have served two queues, and an exact list would have kept an entry in memory for each put after an erase of everything.

Tests: `Spills.AnEraseOfARange*`, and the planted bug `cleared_range_keeps_a_put`.
