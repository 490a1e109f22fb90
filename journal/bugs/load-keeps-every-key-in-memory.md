# A load keeps every key in memory

**Found by** an independent tester (a model).

**How it showed.** `wharf load` of three million rows was killed under a limit of 160 MB, though a program stored the same rows there in one transaction.

**Cause.** To refuse a key that comes twice, the command held a string for each.

**Fix.** The keys are the rows of a second transaction, which is never committed and spills as any other does. The load's own transaction cannot serve, since a read there also finds the rows that the load replaces.

**Cost.** Each key is put twice, and a load that spills needs room for its keys twice.

**Test.** `confined.a_load_keeps_no_key_in_memory_and_still_finds_one_that_comes_twice`.
