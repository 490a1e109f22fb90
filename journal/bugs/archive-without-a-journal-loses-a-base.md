# Open: on ext4 with no journal, a power cut can take a new base's parts

**Found by** a tester, which is a model, before release 0.7.0.

**How it shows.** `verify` reports that a base lacks its parts, and restores use an older one. It came in two of three runs with pruning, which had 94 cuts, and in none of 57 cuts without.

**Cause.** Not proved. `e2fsck` found unattached inodes. A removal is synced before its inode is let go, but the freeing itself is not, so a new folder may reuse what the disk still gives to the old one.

No fix was tried. It depends on chance and needs a loop disk, so it has no script here.
