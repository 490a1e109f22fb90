# The disk lost the drop-in's copies of rows

A tester, which is a model, found it. After a failed write, returned pointers showed zeros, and a commit stored them. One huge value also got a reader killed in a small container.

**Cause.** The unnamed files were never synced, and a reader's newest block stayed in memory whatever its size.

**Fix.** A reader syncs each file before it maps it, and puts a huge value in a file from the start. A writer syncs each full block, and all of them before it commits. A writer's pointer can still be wrong before that call fails.

**Test.** `DropIn.ACommitFailsIfTheDiskHasNotKeptWhatWasRead`. Only the tester's scripts cover the readers.

**Cost.** A sync for each 16 MiB that a transaction reads beyond 32 MiB, and up to 32 MiB more heap for a writer's loans.
