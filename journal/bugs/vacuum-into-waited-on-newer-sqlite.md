# `VACUUM INTO` waited for a writer on newer SQLite

A fixer, which is a model, found this by running the tests on SQLite 3.53.

**Cause.** That release loads the schema before `VACUUM` has attached its copy. The statement then looked like a write to the connection's only file, so it waited for the turn.

**Fix.** A `VACUUM` that has not begun its transaction counts as a reader.

**Test.** `sqlite.Locks.ACopyToAnotherFileDoesNotWaitForTheSourcesWriter` fails without the fix on 3.53, but not on the 3.40 that CI has. It passes on 3.39, 3.40, 3.53 and 3.54.
