# A compaction failed at a damaged page of nonces that its handle had cached

**Found by** [a checker](../check-of-0.9-engine.md), which is a model. `compact` gave `corrupt`, where `wharf compact` mended the damage.

**Cause.** Cleanup forgets nonces that it cannot read, but it read the sound page from the handle's cache. The packer then met the bad block.

**Fix.** A compaction has a lane with an empty cache, as a backup has.

**Test.** `CachedDamagedNonces.StopNoCompaction`, which fails without the fix.
