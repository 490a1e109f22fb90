# A read of a cached row waits out a stalled disk

**Gone** since [the shared memory is no file](../real-memory.md). On 0.9.2 its script saw no such wait in five stalls. Found by a tester, which is a model. On ext4 with a journal, a read took 2.7 s of a stall of 3 s, with a timeout of 1 s.

**Causes.** The kernel updates a file's times in two places, and each waits for the journal's stalled write of the inode: at the snapshot's first store to `db-shm` after a write-back, and at a `pread`, for the access time.

**Built:** announcing snapshots [by lock](../snapshots-by-lock.md) on ext4 too.

| snapshots announced by | mounted with | stalls that held up the read |
|---|---|--:|
| a store, as now | `noatime` | 5 of 5 |
| a lock | `relatime`, the default | 5 of 5 |
| a lock | `noatime` | 0 of 5 |

So the lock alone fails. `O_NOATIME` might complete it, but only a file's owner may use that, and it was not built.

The lock also lets long readers hold up all others, because the kernel walks a file's whole list of locks at each call. With 2,000 snapshots open, four Python readers beside four writers fell from about 2,000,000 reads
a second to 27,000. On the commonest file system that is worse than the wait, which loses nothing and ends with the stall. It was not kept.
