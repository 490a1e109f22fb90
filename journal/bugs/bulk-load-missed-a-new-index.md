# A bulk load missed a new index, and tidied up wrongly

**Found by** a tester, which is a model, on the programs of release 0.7.0.

**How it showed.** A program added an index while `wharf load --bulk` filled that table of records. Both succeeded, and the index stayed empty, so queries found nothing and a unique column took duplicates.
A load that ended with `outcome_unknown`, and took effect, dropped its records' empty tables, which then gave `corrupt`. A killed load left an empty table that refused every later definition.

**Cause.** A bulk commit depends only on its tables being there and empty, and the command checked the definition only at its start. Its tidying took every error to mean that nothing was stored.

**Fix.** Just before its commit, one transaction checks each definition and creates an empty table, `records/NAME/load`, which the commit includes. Any change of that schema drops it. The tidying keeps all tables after `outcome_unknown`, and always those of
records that are defined. A definition takes over an empty table of its name.

**Test.** Five tests in `python_dumped_records_test.py`. That of `outcome_unknown` fails each sync of a load in turn.

**Cost.** A load that is killed in its commit can leave that empty table. A program of 0.7.0 does not drop it, so its index can still be missed if it is added during the commit itself.
