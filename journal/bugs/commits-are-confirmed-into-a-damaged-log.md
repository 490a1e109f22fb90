# Commits were confirmed into a log that no recovery could read

Also `commits-are-confirmed-into-an-emptied-log` and `check-passes-a-damaged-log`. Found by testers, who are models.

**How it showed.** One byte of a live log went bad, or someone emptied the file. Thousands more commits were confirmed, even after a checkpoint had
failed at the damage, and `check` said that all was well. The next open was refused, and salvage had none of those commits.

**Cause.** Recovery and salvage end the log at the first damaged record. In a session, damage only threw an error at whoever met it, and a
background checkpoint's errors reach nobody. A short log was listed by scanning it, so a checkpoint failed even at a record that it did not need.
Nothing looked at the log's length, and `check` read only the entries of current pages.

**Fix.** Whoever meets damage raises a word in `db-shm` to its generation (`log/damage.h`). A flusher looks at the file's length and its segment's header,
and `check` scans all that a recovery would read. While the word counts, a committer first checkpoints past the damage, by the index. If that needs a damaged
entry, commits fail with `corrupt`.

The word is never cleared. It stops counting once a durable segment header names a horizon in a later generation. Clearing it at the end of a sweep would be too
soon: recovery starts from the newest header, which still names the old horizon, and it needs the header of the horizon's own segment.

**Cost.** Two system calls in each flush. After any failed read of the log, the next commit waits for a checkpoint.

**What is left.** Damage that nobody has met yet stops nothing (`admitted/unread-log-damage-loses-later-commits`). Reading the log again in the background would not close that: the same byte can go bad just after the later commits
are confirmed, with the same loss, and a read that the cache serves does not see the disk. Only a second copy of the log would, since each later record holds changes to pages as the damaged one left them. A second look, by another model, bore that out: with the byte spoiled just after the later commits
and just before the kill, when no process can act, 0 of 21 rows were kept. So rereading would turn the script right and leave the loss. A mirror of the log would be a new side file that no earlier release keeps up, and was not built.
Opening is refused, so the loss is not silent. Commits between a needed entry's damage and its discovery are saved only by a salvage while the
database is still open. A process of 0.2.0 neither notes damage nor heeds the note.

**Tests.** `LogDamage.*` and `LostLog.*` in `tests/operations/log_damage_test.cpp`. The simulator raises false notes (`log.seems_damaged`).
