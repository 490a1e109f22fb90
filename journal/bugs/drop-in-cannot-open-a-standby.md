# The drop-in could not open a standby that had a Wharf program's table

The README's known issues had it, from a model's report. `mdb_env_open` without `MDB_RDONLY` gave `EACCES`.

**Cause.** Such an open commits the notes and listings of tables that have none, and a standby takes no commit.

**Fix.** On a standby that commit is left to the environment's first write transaction. Until then it reads as one with `MDB_RDONLY` does.

**Test.** `test_the_drop_in_opens_a_standby_with_a_wharf_programs_table`. **Cost.** None.
