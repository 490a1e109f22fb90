# A restore from an archive runs out of memory

**Found by** an independent tester (a model).

**How it showed.** A database of 35 MB needed 623 MB to be restored, and ended with `std::bad_alloc` under a `ulimit -d` of 400 MB, which had suited its writer and its archiver.

**Cause.** It held 256 MiB of changes and twelve objects at once, and told the allocator to keep what was freed, whatever the limits were.

**Fix.** The changes get an eighth of the machine's, the container's or `ulimit -d`'s memory, whichever is least, and each request in flight needs 64 MiB of it. Below 2 GiB, freed buffers go back to the kernel.

I first left the allocator alone. In a container of 128 MiB the restore then took 122 to 137 MB, and one run in 30 was killed. It now takes 52 to 54 MB there, in the same time.

**Cost.** With less than 768 MiB, fewer requests go to a bucket at once. With less than 2 GiB, the changes spill sooner.

**Test.** `confined.an_archive_larger_than_the_memory_limit_is_restored`.
