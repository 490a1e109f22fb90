# A log that was deleted in use was saved only by a close

A tester, which is a model, made the script from a limit that the documents admitted.

**How it showed.** The log was deleted, the service was killed 30 s later, and all 100 rows were gone.

**Cause.** The only copy of those commits was a file with no name.

**Fix.** Within about two seconds the idle thread copies the log back to its name (`files/log_copy.h`), after syncing the note, so an unfinished or outdated copy is refused. Commits still fail until every handle has been closed.

**What failed.** Linux cannot link a deleted file again. A checkpoint alone does not help, since the log names its root, and marking the file closed is not safe while it has users.

**Read-only handles** started that thread only once they had been reading for a second, so an idle one let the log go (`admitted/idle-reader-lets-a-deleted-log-go`, which the author of the fix, a model, found). Now every handle that shares the side
files starts it as it opens, which removes a special case. It costs each read-only handle a thread, and about ten system calls a second. That thread also passes on rights and settles a dead process's commit, which idle readers did not.

**Left.** A crash within those seconds (`admitted/log-deleted-just-before-a-crash`), or no room for the copy. No fix is possible for the first. Between the `unlink` and the crash no process need run at all, and once the last descriptor
is closed the kernel frees the only copy. A second name for the log would be one more file for the same `rm` to take, and 0.2.0, which knows nothing of it, would leave erased rows under it for good. The first objection fails for a hidden name, so that was tried by hand, with `ln`. Both 0.2.0 and this release then
acknowledged commits after `db-wal` was deleted, since they know a deleted log by its count of links, and both left an erased value under the second name after the last close. This release could be taught otherwise, but a running 0.2.0 cannot,
and whoever deleted a crashed database's three files would leave its rows behind. Opening is refused, so the loss is never silent.

**Tests.** `Idle.ADeletedLogIsPutBackBeforeACrash`, `Idle.ADeletedLogIsPutBackByAReadOnlyHandle`, `Idle.AnUnfinishedCopyOfTheLogIsRefused`, `Idle.TheCopyOfADeletedLogGoesAtTheLastClose`.
