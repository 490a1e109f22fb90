# A stopped bulk load of many tables never ended

A tester, which is a model, found this in release 0.6.0. An abandoned load of 30,000 tables spun and ignored SIGTERM, and one of 100,000 filled a disk.

**Cause.** Each abandoned tree listed all hidden trees. Each also reserved 16 pages until the commit.

**Fix.** `~BulkLoad` notes them all and releases them once. After 64 trees, each further one starts with one page. A failed `load --bulk` also takes back the key orders that it had noted, which was a lead from reading and has no test.

**Test.** `command.many_tables` checks the space, and fails without the fix. Only the tester's script checks the time.

**Cost.** A large table that comes after the 64th takes about seven more small commits.
