# SQLite's readers made the only writer fail

A tester, which is a model, found this, and release 0.7.1 has it. Beside ten reports in plain `BEGIN`s, a writer that updated rows as it walked a query was sometimes refused after 0.5 s of its 30 s timeout.

**Cause.** SQLite calls no busy handler for a transaction that has read. So that writer had only the engine's fixed 0.5 s for tentative turns: 0.25 s in the line, and at most one more reader's turn.

**Fix.** A writer makes such a try fail at once, so one that took the whole 0.5 s was held up by readers. Its time is charged to the busy handler, and it is repeated until that gives up. Calling the handler from the start would have made it wait for real writers too, only to be refused once they commit.

**Test.** `sqlite.Locks.AWriterWithAnOpenQueryOutwaitsThemToo`. It fails without the fix.

**Cost.** Such a write can take up to 0.5 s more than its timeout.
