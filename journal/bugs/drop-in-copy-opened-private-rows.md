# The drop-in's copy opened up private rows

A tester, which is a model, found it. A copy from a private folder was readable by all, and root followed another user's link.

**Cause.** `mdb_env_copy` set rights and published by itself.

**Fix.** It uses `ExportFile`.

**Test.** `DropInUsers.ACopyIsClosedToThoseWhoCannotEnterTheSourcesFolder`.

**Cost.** The copy is written twice.
