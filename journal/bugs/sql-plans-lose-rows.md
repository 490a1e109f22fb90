# `wharf sql` lost rows under two kinds of condition

A tester, which is a model, found this in release 0.6.0. `(a, b) in (select ...)` lost the unmatched rows of a full join, and `s = 5 or s = 'a' collate nocase` lost the collation.

**Cause.** SQLite 3.40 checks both wrongly once a virtual table has taken the equality.

**Fix.** In a statement that may have such an `IN`, no equality with an unknown value is taken. In one with `collate`, none on text is.

**Test.** The last of `python.dumped_records`. It fails on 0.6.0.

**Cost.** Joins in those statements read whole tables.
