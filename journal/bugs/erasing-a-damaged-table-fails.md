# Erasing all of a damaged table failed

**Found by** a tester (a model): `erasing-a-damaged-table-fails`. The manual offers that as a way to be rid of damage, but it gave `corrupt` if the damage was in about the first 450 leaves.

**Cause.** Only the drain of a large transaction replaces a table unread. To decide whether a commit is large, `looks_small` reads the leaves of each erased range, and failed there.

**Fix.** An erase of everything that meets damage there counts as large. The drain then fails once on the same page and replaces the table's base, in the way that makes stale readers conflict.
An erase of less still fails. Damage that first shows between that look and the commit fails one try, and the next succeeds.

**Test.** `DroppedDamage.IsGoneWhenItsTableIsErasedWhole`, with a damaged root, branch and leaf.
