# AUTOINCREMENT could use an id again after a huge statement took the turn

**Found by** the checker of histories, on a build that took the turn after 4 notes of reads. It then repeated on the usual build.

**Cause.** With `wharf_writers=many` a statement reads its floor unchecked. Taking the turn moved its view past rivals' inserts, and the counter promises nothing about those that ended before the view. The statement could then also lower `sqlite_sequence`. The millionth write could already do that.

**Fix.** Across that move, the rows of `sqlite_sequence` that changed raise the floor, and are merged at the commit. Validating them instead would keep a huge insert from ever getting the turn beside other inserters.

**Cost.** Such a transaction is refused if a rival has meanwhile added or lowered a row of `sqlite_sequence`.

**Tests.** `test_autoincrement_uses_no_id_again_once_that_has_moved_its_view` in `tests/sqlite_rows/limits_test.py`.
