# A log that was deleted in use was saved only by a close

A tester, which is a model, made the script from a limit that the documents admitted.

**How it showed.** The log was deleted, the service was killed 30 s later, and all 100 rows were gone.

**Cause.** The only copy of those commits was a file with no name.

**Fix.** Within about two seconds the idle thread copies the log back to its name (`files/log_copy.h`), after syncing the note, so an unfinished or outdated copy is refused. Commits still fail until every handle has been closed.

**What failed.** Linux cannot link a deleted file again. A checkpoint alone does not help, since the log names its root, and marking the file closed is not safe while it has users.

**Left.** A crash within those seconds, or no room for the copy.

**Tests.** `Idle.ADeletedLogIsPutBackBeforeACrash`, `Idle.AnUnfinishedCopyOfTheLogIsRefused`, `Idle.TheCopyOfADeletedLogGoesAtTheLastClose`.
