# Exit handlers were cut short if `main` left by `pthread_exit`

**Found** by a tester (a model) in 0.7.2. An LMDB program's exit handler called `mdb_env_close`, which never returned. The process ended there with status 0, and the log stayed.

**Cause.** The C library calls `exit` on the thread that takes its count of threads to 0. The close then started a thread and joined it. As that ended, the count was 0 again, so it called `exit` a second time.

**Fix.** Each thread that uses Wharf notes its own end, by a key's destructor. One that has ended, in a process whose first thread has too, starts no thread. The work is then done in place, as it is at the limit on processes.

**Test.** `Idle.TheExitHandlersOfSuchAProgramRunToTheirEnd`.

**Cost.** One `pthread_setspecific` at each thread's first call.

**Not covered.** The C library has no call that says whether `exit` is running, so a last thread that has never used Wharf may still start one. A program whose such thread ended 5 s and 12 s after `main` closed its environment, and its handler ran to the end both times.
