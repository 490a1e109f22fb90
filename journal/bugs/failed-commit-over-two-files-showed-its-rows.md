# A failed commit over several SQLite files stayed in the connection's cache

A tester, which is a model, found this in 0.7.0. A commit to a plain file and a Wharf file failed while a query was open. After the rollback, that connection read the failed rows.
If the commit had created a table, the connection kept that schema, and a later confirmed insert could land in the wrong table.

**Cause.** The plain file rolled back first, saw no other journal, and deleted the super-journal. SQLite then took our journal for that of a finished commit, and did not play it back.

**Fix.** Our journal, which no crash outlives, drops the mark that follows a super-journal's name. So it is always played back.

**Cost.** As after any failed commit, the connection's queries fail until its open ones have ended.

**Test.** `sqlite.Faults.AFailedCommitBesideAPlainFileIsNotSeenDuringAQuery`, which fails without the fix.
