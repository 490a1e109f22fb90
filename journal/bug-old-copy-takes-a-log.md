# An old copy let a user who was shut out take a later log

**Found by** a tester (a model): `old-copy-gets-anothers-log-from-salvage` and `old-copy-lets-a-shut-out-user-take-the-log`. Bob kept a copy of Alice's database, which she then made
private. In a shared folder that is not sticky he renamed her log beside his copy, and root's salvage, open or join gave him its rows.

**Cause.** The database's id, or the parent's tag in a segment, counted as proof that a log's rows may go to a main file's users. Every older copy has both.

**Fix.** Only the tag that the log's own session drew counts (`shows_tag`). Without it, a salvage grants no more than the log does. A first opener refuses such a log if it is another user's and is
closed to some of the main file's users; a `chown` of the log ends that. A joiner that cannot trust the log by its rights wants the main file's tag in it, or the session's.

**Still open** (`copy-from-the-same-session-takes-the-log`). A copy made during that same session has the tag. The files then are just what a crashed database is after root has given its main file
to another user, so refusing one refuses the other. No fix was built. The session's number, which a lock shows, is derived from the tag too.

**Tests.** `PlantedOldCopy.*`, `Planted.NorIsItJoinedWithTheLogOfAnotherCopy`.
