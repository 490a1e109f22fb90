# Compaction expired its own snapshot, and one value defeated it

**Found by** testers (models): `core/compact-expires-itself-on-a-full-disk`, `core/compact-expires-itself-at-the-cap`, `core/one-value-defeats-compact`.

**Cause.** The mover read in one snapshot for a whole pass, which kept an old version of every page that it moved. And the plan counted only a value's pages above the ceiling, though a value moves whole.

**Fix.** The mover reads 64 nodes a snapshot, as the scrubber does, and holds none while it commits. Any of compaction's snapshots that expires is taken again. After a plan has fallen short, the next
leaves room for the longest value that lay on both sides of the ceiling. So that many pages may stay free.

**Tests.** `CompactMoving.*`.
