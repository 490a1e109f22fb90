# A closed database on a full disk cannot be compacted

**Found by** a tester (a model): `operator/compact-refuses-a-full-disk`. With a handle attached, the same compaction works.

**Cause.** A compaction is made of commits, and a session that commits needs 44 MiB for its side files: 28 for `-shm` and 16 for the log. The last close gave those back, and another file took them.

**Fix.** If a writer's open gives `no_space` and the file is closed, it takes the first opener's lock with side files in memory, as a lone reader has them. It drops up to 56 MiB of groups whose pages are all free,
moves the last blocks into their place, cuts the file, and opens again. No row changes, so it needs no log: each piece names its root in the closed mark, by one write of a sector. The dropped groups are
[gaps](free-pages-cannot-be-reused-on-a-full-disk.md).

The simulator found two slips in the first attempt. A failed sync of the header was taken for a full disk, and the next piece built on the older root. And it went ahead beside a `-shm` whose session
a late joiner could still have carried on. Both now end the attempt.

**Second fix,** for `operator/closed-database-needs-room-for-side-files`, where the free pages are fewer than the side files need. `wharf compact` then runs whole in such a session, with its log in memory too.
No row changes, so a commit that is lost costs nothing. The file must only never need that log:

- Each commit is stored before the next, by a sweep of one piece, on the caller's thread.
- One write of the header's sector names the root, and sets both marks as a whole session would have.
- After a failure of that write no piece follows. The simulator found that the first attempt went on, and wrote over the root that the header might name (`piece_after_failed_mark`).

`wharf del` and `drop` work in the same way, so that a file with no free pages can get some. Their commit is acknowledged once the header names its root (`acknowledge_from_memory`).
`put` and `load` do not, or they could fill the room that the next session needs.

It costs two syncs for each commit, and others cannot open the database meanwhile. It gives `no_space` if [one commit's changes](compacted-database-cannot-compact-on-a-full-disk.md) fit neither the disk nor the reserve.

| not built | why not |
|---|---|
| A smaller index for that session | The log and the staging space alone need 20 MiB |
| Keep the side files' room after the last close | It would add 44 MiB to every closed database, and a copy would lack it |
| A program's own handle with side files in memory | The handle would keep all others out until it closed, even once there was room. And a snapshot could see a commit whose piece then found no room |

**Left:** `operator/closed-database-cannot-erase-on-a-full-disk`. With too few free pages, a program cannot commit until 44 MiB are free, which those commands can bring about.
On a full btrfs `compact` still gave `no_space`.

**Tests.** `SmallDiskThatIsFull.*`, two of which kill processes all along the way, and `command.full`. The simulator has the focus `in-memory`.
