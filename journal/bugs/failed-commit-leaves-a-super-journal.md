# A failed commit over two files left its super-journal

A tester, which is a model, saw the files.

**Cause.** SQLite deletes a super-journal as it rolls back a journal that names it, and none of ours does.

**Fix.** A file notes the super-journal's name as it commits. At each later unlock, and at its close, it deletes that file if none of the journals that it lists may be hot.
One that is absent, empty or starts with a zero is not. The first version asked only whether it was absent, and another tester found that the modes `TRUNCATE` and `PERSIST` keep theirs.
To delete it as soon as our commit fails would be unsafe, since a plain file's hot journal would then count as committed.

**Test.** `Faults.AFailedCommitOverTwoFilesLeavesNoSuperJournal`, which failed without the fix, and in those modes with the first version.

**Cost.** One failed `open` for each Wharf file in a commit over several files. It was not timed.
