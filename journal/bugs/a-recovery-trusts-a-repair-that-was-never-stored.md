# Open: a recovery trusts a repair that was never stored

**Found by** the simulator, with `--seeds 9100121203` at commit 77cc94c6. It was the only violation in 653,907 runs.

**How it showed.** A recovery mended a record in the log's twin. Its sync failed, and it was killed. The next recovery did not write that record, and reached `recovery.mended`.
Later the first copy of the same record rotted, and after a crash the open gave `corrupt`.

**Likely cause, from the trace and the code.** The second recovery read the repair from the page cache. The page was then evicted, before `CopyMender::with_unstored` compared the cache with the disk, so those agreed.

**No fix was tried.** Left to try: compare the two copies again once the disk has been compared, and call `note_flaw` if they differ. It has no script, since a seed belongs to one commit.
