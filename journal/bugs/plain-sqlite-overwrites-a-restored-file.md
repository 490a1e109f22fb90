# SQLite's old log still overwrote a restored file, or was filled later

A tester, which is a model, found two ways round [the first fix](plain-sqlite-overwrites-a-database.md). `wharf restore` left an old `-wal` beside its result. And an idle connection's `-wal` was empty, so it stayed, and was filled later. One read by plain SQLite then destroyed the database.

**Cause.** Only an open renamed such a log, and only one that had pages.

**Fix.** `PendingFile` renames it before any output takes the name. An empty log and a spent journal are renamed too, unless they are another user's in a sticky directory.

**Test.** `sqlite.Neighbours.ALogThatAnOldConnectionFillsLaterIsSetAsideToo` and `sqlite.converting`. They fail without the fix.

**Cost.** Two failed `open` calls for each output.
