# A closed database on a full disk cannot be compacted

**Found by** a tester (a model): `operator/compact-refuses-a-full-disk`. **It is still open.** With a handle attached, the same compaction works.

**Cause.** A compaction is made of commits, and a session that commits needs 44 MiB for its side files: 28 for `-shm` and 16 for the log. The last close gave those back, and another file took them.

These ways were weighed from the code and the sizes. None was built.

| way | why not |
|---|---|
| Punch out the main file's free blocks and its reserve first | Free pages are stored like any other, so few blocks are free. In the script there are at most 10 MiB |
| A smaller index for that session | The log and the staging space alone need 20 MiB |
| Keep the side files' room after the last close | It would add 44 MiB to every closed database, and a copy would lack it |
| Side files in memory, or on another disk | Roots are named in the log, so a crash would leave a main file that needs a log which is gone |
| Alone and with no log, drop the groups whose pages are all free, and punch them out | This one could work. Pieces can already name their roots in the header, and [gaps](bug-free-pages-cannot-be-reused-on-a-full-disk.md) are now safe. But it needs a kind of session that writes the main file with no side files, and marks to match, which a slip would turn into lost data. It also gains nothing if the free pages are scattered |

**The way out** is to free 44 MiB, or to `backup` to another disk, which needs no room here, and `restore`.
