# A stranger's `DB-wal` stopped every open

An independent tester (a model) found it, and it was a known issue.

**How it showed.** In a sticky folder, a user with no rights left a file that looked like SQLite's log. Nobody else could move it, so every open was refused.

**Cause.** The refusal keeps commits out of a file that a plain SQLite program would write those pages over. But a stranger can as well leave the file after the commits, so against him it protected nothing.

**Fix.** It is refused only if [its owner could have written the database](../marks-and-who-is-believed.md).

**Cost.** A real log of another user's earlier database of that name no longer stops the open, unless its owner and group show that right. It does harm only if someone then runs plain SQLite on the database.

**Tests.** `AStrangersLogOfSqlitesStopsNoOpen` now gives the log a page. `AnotherUsersLogOfSqlitesThatCanHoldAPageStopsTheOpen` pinned the bug, since its user had no rights, and now lets him write the database.
