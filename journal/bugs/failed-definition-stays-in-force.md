# A definition of records that failed stayed in force

A tester, which is a model, found this in release 0.6.0. A definition failed on one unique index. Its expiry stayed and hid records, and its other unique index refused writes. If the expiry's own index was refused, `sweep` failed.

**Cause.** The whole schema was stored first, and only the index at fault was removed.

**Fix.** A definition's new indexes become ready in one last commit, which also sets the expiry. A failure removes all of them. Removing one that was ready already would not have been safe, since another program may have defined it too.

**Test.** `test_a_failed_definition_leaves_none_of_its_indexes_and_no_expiry` in `python_records_test.py`. It fails without the fix.

**Cost.** One more commit for a definition. Duplicates that only its own new expiry would have erased now fail it.

**A definition that times out or is killed** cannot clean up, and another model found its half-built unique index refusing writes for good. Such a write now succeeds and sets the build back to its start, so a later build refuses the index. Test: `RecordTables.AHalfBuiltIndexRefusesNoWriteAndItsBuildMeetsThemAll`, which fails without that.
