# Where holes cannot be punched, or filled again

**Found by** testers (models): `admitted/compact-without-holes-keeps-erased-values` and `core/full-ext3-stops-overwrites`. On ramfs, `compact --keep-length` succeeded and left
nine tenths of the erased values. On a full ext3, overwrites gave `outcome_unknown` and `no_space`.

**Cause.** Two calls were believed unchecked. `File::discard` dropped its result, so a compaction took the end of the file for cleared. And without `fallocate`, `File::allocate`
only appended zeros, so a segment that had been punched out counted as allocated while it was a hole.

**Fix.** `File::discard` fails when the punch does, and does not punch where `fallocate` could not refill. A compaction then writes zeros there, and reports nothing as given back.
Holes that a copy or 0.2.0 has left get their space by write faults, which change no byte and so are safe beside other writers. Writing zeros would not be.

**Cost.** On ext3 the log keeps its greatest size until the last close. **Left:** there, before Linux 5.14, old holes stay unfilled.

**Tests.** `SmallDisk.ThatCannotPunchHolesKeepsNoErasedValueAfterACompaction` and `WithoutFallocate.*`.
