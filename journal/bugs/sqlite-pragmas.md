# Three pragmas lost commits, or claimed too much

A tester, which is a model, found this in release 0.6.0. With `locking_mode=EXCLUSIVE`, an attached file kept one snapshot for ever, and with WAL mode too it lost every commit. `journal_mode=OFF` committed what was rolled back. `secure_delete` answered 1 and left the rows.

**Cause.** An attached file hears no pragma that names no file. The other two were passed on to SQLite.

**Fix.** When the main database is not on Wharf, each lock and commit sets our files' mode back. SQLite refuses that pragma inside `ATTACH`, so there the file is refused. No real log is ever opened. `OFF` is only pretended. `secure_delete` still clears SQLite's pages, for `compact`, and answers an empty text. Its first answer, the text "0", was true in Python. A mode that is set inside a read transaction needed [a second fix](exclusive-locking-set-during-a-query.md).

**Test.** `AnAttachedFileNeverHasExclusiveLockingOrALogOfSqlites`, `SavepointsWorkWithTheJournalOff` and `SecureDeleteClaimsNothingAndLeavesNothingAfterACompaction` in the suite `sqlite`. They fail on 0.6.0.

**Cost.** Such connections prepare one pragma for each attached file at each lock.
