# On a full disk, compaction ended a reader's snapshot

**Found by** a tester (a model): `admitted/compact-on-full-disk-ends-a-reader`.

**Cause.** Compaction changed pages first, and waited for older snapshots afterwards. Its checkpoint had no room for the old versions, so it was a tight one.

**Fix.** If a snapshot is open, and the disk has less room than twice the file takes, it waits before it changes anything. It first orders an empty record, which tells those snapshots from later ones.
With room it waits only at the end, as before, so that its own work counts towards a long reader's time.

**Left.** A snapshot that begins during a compaction on a full disk can expire, as beside any other commits there. A quota does not show in the disk's room.

**Test.** `SmallDisk.ThatIsFullKeepsAReadersSnapshotBesideACompaction`.
