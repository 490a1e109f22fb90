# A lone program was refused under an open query

**Found by** an independent tester (a model). A loop over a query emptied and filled a table, and committed, for each row. From the second row on it got `SQLITE_BUSY_SNAPSHOT`, however often it tried.

**Cause.** After a commit, an open query has a plain snapshot, which may write only if nothing has been committed since. The chunks that free an emptied table's pages are commits too. They, and the chunks of a large commit, also changed `PRAGMA data_version`.

**Fix.** A handle remembers the numbers of its recent chunks, which change no row, and the view goes past those. Comparing the two snapshots instead would read the whole database. A record in shared memory would cover other processes' chunks too, but a process that woke after a failover could then mark a real commit as harmless.

**The first fix lost updates.** It also remembered a chunk that had no edits, whose lane still had the number of the program's own last commit. The tester of the fix, a model, lost 26 to 40 increments in 150 rounds. Only a chunk that orders a record counts now, which `EmptiedTable.AChunkThatOrdersNothingIsNotRecordedAsUpkeep` shows.

**Cost.** A lock for each chunk and each SQL commit. Chunks of another process or host still count as commits.

**Tests.** `test_the_engines_own_commits_are_no_conflict_and_no_new_data` in `tests/sqlite_rows/transactions_test.py`.
