# On rows, an idle reader holds up a writer (open)

**Found by** an independent tester (a model). With `BEGIN; SELECT * FROM t` left open, another process's update of `t` waited 0.25 s. The guide said that readers never hold up writers.

**Cause.** A query inside `BEGIN` locks what it has read, until the library has learnt that its kind never writes. A waiter takes those locks after 0.25 s.

**Not fixed.** Those locks are what [keeps refusals rare](../sql-refusals.md), since the library cannot tell a reader from a writer that has yet to write. No change was tried. A shorter wait would refuse writers that think between their read and their write, and needs measuring. The guide now states the wait, and that `PRAGMA query_only` avoids it.

**Script.** `tests/known_issues/sql/idle-reader-holds-up-a-writer-on-rows.sh`.
