# A drop-in reader got another database's rows

**Found by** a tester (a model): `drop-in-reader-gets-another-databases-rows`.

**How it showed.** A reader opened "monday". Before its first read, a writer in the same process deleted it and opened "tuesday", which took the same handle. The reader got Tuesday's rows.

**Cause.** A transaction bound a handle to a name at its first use, and not when it opened it.

**Fix.** `mdb_dbi_open` stores the view, so that reader gets `MDB_BAD_DBI`. The unnamed database's open already did. A transaction that neither opened nor used a handle takes its present meaning.

**Test.** `DropInHandles.ATransactionThatHasOnlyOpenedItsDatabaseIsNotSwitchedToTheNextOwner`.
