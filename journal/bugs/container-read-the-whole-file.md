# An open under a filter of system calls reads the whole file twice (open)

**Found by** a tester, which is a model. After a `chmod`, the first open of a file of 419 MiB read over 700 MiB while other opens waited. Off ext4, so did the first open after a crash.

**Cause.** Such an open drops the page cache, and compares the pages that have stayed with the disk. A filter may kill for `mincore`, so under any filter every page counted as cached.

**A fix that was undone.** A child process asked, if more than 64 MiB were in question. The next tester showed that the open then ended programs that had worked: any under Valgrind in a container, and those whose filter kills for a new process.
That is worse than a slow open. [The other options](../fresh-copies.md#under-a-filter-of-system-calls) are in the journal.

**Script.** `storage/container-reads-the-whole-file-after-a-chmod`.
