# SQLite answered from a commit that a power cut then took

A tester, which is a model, found this in release 0.6.0. While syncs failed, `BEGIN`, `SELECT`, `COMMIT` found a row that was later lost. An insert of its key gave `SQLITE_CONSTRAINT`, which programs take for "done already".

**Cause.** Turns read commits that were only ordered. One that wrote nothing waited for their flush in `xUnlock`, whose errors SQLite ignores.

**Fix.** Every turn waits for that flush as it begins. Any statement can end in a rollback, so no kind of transaction could be excepted. Waiting only for pages that differ from a durable snapshot's would also be right, and was not tried.

**Test.** `sqlite.Histories.NoAnswerRestsOnACommitWhoseFlushFailed`. It fails on 0.6.0.

**Cost.** SQLite's writers no longer share flushes. A crowd makes one commit for each sync, as SQLite does at `FULL`.
