# A read-only ext4 showed a commit that was gone once it was mended

**Found by** a tester, which is a model: 28 reads in 93 rounds. The commit had not been acknowledged.

**Cause.** A reader's sync gave `EROFS`, and it then trusted a direct read of the log's tail. By the tester's reading, the blocks were written, but the journal that marks them so was aborted.

**Fix.** After such a sync the tail is in doubt whatever the read says, so its pages give `io`.

**Not Wharf's.** The tester saw the same error lose an acknowledged commit in 4 of 93 rounds, and a plain program's synced write in 6 of 127.

**The rest.** The script, which failed within 3 rounds, still failed in round 18 with that fix. Records now go [only to blocks that were zeroed](../zeroed-log.md).
On 0.6 each read was final in 167 rounds, so the script was removed.

**Test.** `FlushInDoubt.*`.
