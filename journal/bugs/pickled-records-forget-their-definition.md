# A pickled `Records` forgot its definition

**Found by** an independent tester (a model). In 0.8.0 the workers of a process pool reset a newer program's column. Later their puts were refused, and they saw renamed columns by the new names.

**Cause.** Only the database and the name were pickled.

**Fix.** The copy gets what decides its original's view: the defined columns, whether those are all, the names at the start, and a definition that a standby has yet to store. Giving the definition again would have brought back an index that was dropped meanwhile.

**Test.** `python.records`, `test_a_copy_knows_what_its_original_knows…`.
