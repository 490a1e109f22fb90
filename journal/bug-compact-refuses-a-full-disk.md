# A closed database on a full disk cannot be compacted

**Found by** a tester (a model): `operator/compact-refuses-a-full-disk`. With a handle attached, the same compaction works.

**Cause.** A compaction is made of commits, and a session that commits needs 44 MiB for its side files: 28 for `-shm` and 16 for the log. The last close gave those back, and another file took them.

**Fix.** If a writer's open gives `no_space` and the file is closed, it takes the first opener's lock with side files in memory, as a lone reader has them. It drops up to 56 MiB of groups whose pages are all free,
moves the last blocks into their place, cuts the file, and opens again. No row changes, so it needs no log: each piece names its root in the closed mark, by one write of a sector. The dropped groups are
[gaps](bug-free-pages-cannot-be-reused-on-a-full-disk.md). The next session skips generations, as after a `chmod`, so it cannot confirm older tickets.

The simulator found two slips in the first attempt. A failed sync of the header was taken for a full disk, and the next piece built on the older root. And it went ahead beside a `-shm` whose session
a late joiner could still have carried on. Both now end the attempt.

| not built | why not |
|---|---|
| A smaller index for that session | The log and the staging space alone need 20 MiB |
| Keep the side files' room after the last close | It would add 44 MiB to every closed database, and a copy would lack it |
| Commit with side files in memory | A sweep of several pieces leaves roots that need the log, and the reserve holds only one piece |

**Left:** `operator/closed-database-needs-room-for-side-files`. A file with under 48 MiB of such groups gains too little. And if the disk has room for the index but not for the log, the open succeeds, nothing is shed, and commits fail.
The way out is to free 48 MiB, or to `backup` to another disk and `restore`.

**Tests.** `SmallDiskThatIsFull.*`, one of which kills openers all along the way. The simulator reaches `open.shed_groups`.
