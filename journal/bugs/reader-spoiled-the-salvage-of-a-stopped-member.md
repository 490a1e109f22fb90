# A reader spoiled the salvage of a stopped member

**Found by** a tester, which is a model, after the fix of [salvage-shut-a-closed-archived-database.md](salvage-shut-a-closed-archived-database.md). With one `wharf stat` beside it,
the salvage of a standby whose relay was stopped waited 10 s, and then listed every table as doubtful.

**Cause.** The reader lengthened the kept log, so its close wrote a new closed mark. The salvage took any change for a sign that the database was in use, and joined it. No relay was there to tell it the latest commit.

**Fix.** After a change it starts again on the closed files if nobody has them open, and gives a closer a second to let go. It joins after three such tries, so that it ends though visitors keep coming.

**Tests.** `Salvage.JoinsNoSessionAfterAVisitorHasLeft`, which fails without the fix, and `Salvage.EndsThoughVisitorsKeepComing`.
