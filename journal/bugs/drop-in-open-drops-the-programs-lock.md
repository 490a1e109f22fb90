# Opening an environment dropped the program's lock on its file

**Found by** a tester, which is a model, before any release had it. Four workers with `MDB_NOLOCK` took an `fcntl` lock, opened an environment in LMDB's own format and added one. 800 commits left about 330.

**Cause.** The drop-in opened the data file to see its format, and closed it, which drops all of a process's locks on it.

**Fix.** That descriptor stays open until `mdb_env_close`. It costs one for each environment.

**Test.** `DropInReal.OpeningOneKeepsTheProgramsLockOnItsFile`.
