# A file system that turned read-only during a flush refused every read

Found by a tester, which is a model.

**How it showed.** ext4 turned read-only between a write of the log and its sync. No row could be read, and no backup made.

**Cause.** A reader that cannot write compares the log's tail and the header with the disk. ext4 refuses a direct read of any file that has unwritten pages, so nobody can learn whether that last flush is stored.

**Partial fix.** The open goes on, and what is not known to be durable is *in doubt*. Later records, the main file's note and `db-shm` each prove some of the log, and `db-shm` proves the in-use mark.

- A read of a page that a commit in doubt has changed gives `io`. Any other read has the same answer whether that commit lasts or not, so it is still final.
- `wait` and `poll` confirm no ticket in doubt.
- A backup and `check` take those commits too. An increment on such a backup stores every page.

**What was rejected.** Ending the log where `db-shm` says would leave an acknowledged commit out of a backup if that file had come back old, which a failing disk makes likely. Serving the whole tail to all would show a commit that may then vanish.

**Still open.** The script reads a row through a page that the commit in doubt has changed, and so still gets `io`. To answer, each read would have to be made at both positions and compared by value.

**Cost.** One comparison for each page that is not cached.

**Tests.** `OtherUser.ReadsWhatIsKnownToBeDurable*` and `FlushInDoubt.*`.
