# Only a commit looked after the files

Scripts: `cleaner-deletes-open-database`, `damaged-last-flush-is-dropped`, `damaged-last-flush-without-shm-is-dropped`, `older-log-opens-quietly`, `chmod-leaves-idle-log-readable`,
`new-rows-reach-user-taken-off-access-list`, `dead-workers-commit-stays-undecided` and `program-never-ends`. Testers, which are models, made them from limits that the documents admitted, and from other engines' bug reports.

**How it showed.** Seconds after the last commit: a cleaner deleted an open database; one bad bit or an older log cost acknowledged commits with no error; a user who had been shut out
read the log; and a dead worker's commit took effect much later. A program that left `main` by `pthread_exit` never ended.

**Cause.** Times, rights and the note of how far the log had got were kept up only by commits, the note only once a generation. Nothing flushed unless someone waited.

**Fix.** `pager/tender.h`: a thread does those things once a second. A writer that closes while others stay writes the note. A commit follows a new access list at once, by the main file's time of change.
Threads that stay for ever would keep a program alive, and threads that end when idle would miss a later `chmod`. So they end only if the main thread has.

**Cost.** One more thread for each handle, one sync of the main file after each burst of commits, and two `statx` calls in each commit. While a checkpoint writes, each commit also compares the access lists.

**Left.** The note is up to two seconds late, so the last flush has [a trailer](damaged-last-flush-passes-for-torn.md) too. Nothing is looked after while every handle is paused.
A database that is only read, and whose file is marked closed, is not touched; reads renew its time of access as the mount allows.

**Tests.** The suite `Idle`.
