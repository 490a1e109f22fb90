# A user's refused erase gives the spare away

**Found by** a tester, which is a model. ext4 was full for users, and root had written 20 MB into its own reserve. The owner's erase gave `no_space` and cost the file 10 MB. Once the disk was wholly full, root could not erase either.

**Cause.** The spare was freed for the log, but freed blocks first repay root's reserve.

**It is open,** as `storage/root-reserve-eats-the-spare`.

**What failed.** A user other than root freed the lower half, and the rest only if it got a block back. That kept room for root, but refused erases for which the whole spare had been enough.
Another tester, also a model, put root 2 to 3.5 MiB into its reserve. The owner's `del`, `drop` and `compact` then all gave `no_space`, and on 0.7.1 they all work. So it was taken out, with its test.
A lender cannot easily tell the two cases apart, since `statvfs` shows no less than 0 blocks as available. Quotas were not tried, since the kernel had no quota formats.

**Also open:** `storage/owner-cannot-erase-in-roots-reserve`. The owner gets no new block at all, and a commit needs a log. A cure must keep a closed database's log, or put a log inside the main file. Neither was tried.
