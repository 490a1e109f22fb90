# Increments that read only what changed

## The problem

After one changed row in 10 GB, an increment of 27 KB read 9.7 GB in 41 s. The known cause was that the format named the checksums of unchanged pages. There was a second:
a backup replaces each separator that an erased key has left, so a branch's copy depended on all its children.

## Finding the pages

The index gives the log's pages. The map's references give the newest stamp below them, which passes over a quiet file. In a busy one nearly every group has changed, so the bundles are read for their pages' own stamps.
An image has only its newest stamp, so all 64 of its pages are read. Stamps for each page of an image would need a new line, and the figures below did not call for one.

A lost sheet has no stamps, so its parent's newest stamp could fall, and the search would pass over changed pages in silence. A lost line or sheet now makes that figure the highest possible. A loss that 0.3.0 had already
written into the map has no such mark; its backups were failing by then.

## Proving the chain

| option | verdict |
|---|---|
| A sum of page checksums that can be updated | It needs each changed page's old checksum, as the backup cleared it. The database does not have that |
| The increment lists its epochs; the backup under it must be from one, and each page that is taken from there must be older than the increment's start | **built** |

This is weaker in one way. A digest would catch a bug in the search, and this does not. The simulator restores and checks what it backs up, and has three planted bugs in the search.

## Separators

| option | verdict |
|---|---|
| Replace them as a full backup does | A changed leaf means reading its 200 siblings. A minute of the gateway changes a leaf under nearly every branch |
| Store patches for single separators | A branch that has split still needs all its children |
| Store branches with no separators, and let the restore make them | **built** |

The restore must also renew separators in branches that did not change, since one that the full backup narrowed can be wrong for a key that came later. The shortest separators do not always fit, because the first and the last may lose
the branch's prefix. The live branch did fit, so trying each prefix in turn finds a layout. Full backups are as they were, so 0.3.0 still restores them.

The first version failed the restore if a tree was inconsistent, which `verify` cannot see. The fuzzer demands that the two agree, so such a branch is now restored as unreadable.

## Figures

On a shared machine at a load of 40 to 55, with the file dropped from the page cache and the output thrown away. The file had 4.1 GB, since there was no room for more.

| changed | stored | read | time | 0.3.0 |
|---|--:|--:|--:|---|
| one row, three runs | 20 KB | 0.1 MB | 0.046; 0.016; 0.019 s | read 3,945 MB in 9.0 s |
| 60 s of the gateway, at 21,300/s | 1,450 MB | 1,563 MB | 8.5 s | |
| 6 s of it, after that | 235 MB | 292 MB | 3.0 s | |

The last row changes 6% of the pages, as a minute does at 40 GB. For one row, only the map's height depends on the file's size, besides 32 bytes of output for each 16 MB.

A restore of 1 GB and an increment of 150 MB took 5.0 and 4.8 s of CPU, against 4.9 and 4.6 s for the same changes in the old format. Both took 25 to 28 s, giving way to others on the disk.
