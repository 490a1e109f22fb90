# An open under a filter of system calls read the whole file twice

**Found by** a tester, which is a model. After a `chmod`, the first open of a file of 419 MiB read over 700 MiB while other opens waited. Off ext4, so did the first open after a crash.

**Cause.** Such an open drops the page cache, and compares the pages that have stayed with the disk. A filter may kill for `mincore`, so under any filter every page counted as cached.

**Fix.** A child process asks, if more than 64 MiB are in question. [The other options](../fresh-copies.md#under-a-filter-of-system-calls) are in the journal.

**Left.** A filter that does forbid the call (`storage/container-reads-the-whole-file-after-a-chmod`). The example unit now allows it.

**Tests.** `Unstored.NorIsOneAfterAChmodUnderAFilterOfSystemCalls` fails without the fix. `Unstored.AMappedPageAtTheFarEndIsStoredUnderAnyFilter` shows that the guard holds whether the child lives or dies.
