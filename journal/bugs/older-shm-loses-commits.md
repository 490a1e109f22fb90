# An earlier copy of `-shm` passed for the live one

A tester, which is a model, made the script from a limit that the journal admitted.

**How it showed.** After an earlier copy was written over `-shm` in place, a handle read 0 of 20 rows, and its next commit and close lost all 20.

**Cause.** The salt was the only test, and a copy from the same session has it.

**Fix.** `files/staleness.h`. A handle remembers the highest durable position that it has seen. A transaction, a commit, a piece and the last close also read the log at the head, and the main file's note.

A copy that is put back in the middle of a commit still overwrote acknowledged commits. So a flush now reads the place that it is about to write, and ends the session if
another intact record has that position (`Idle.AFlushOverwritesNoCommit*`). That costs each flush one small read.

**Stale reads** (`admitted/older-shm-serves-a-stale-row`). At first a handle asked the files only every 50 ms. Now every snapshot does, after it has chosen its position, and that includes those of backups and watchers.
The log alone would not do: the next record may open a generation in a segment that the copy knows nothing of, and only the note shows that. A snapshot that was already open read older rows through the older index, so
a read that consults the index now checks that it still reaches the snapshot.

Each snapshot and commit pays one `pread` of the note, and one of the log unless the handle has mapped that. The header is not mapped, since a mapped page cannot be dropped from the cache to get past a bad sector.

**Left** (`admitted/shm-copied-during-a-flush-serves-a-stale-row`). A copy made during a flush, after which nothing more was ordered, has the right head, and only its *durable* is behind. The three files are then byte for byte
what a flusher leaves that is paused in its sync. There a read must neither show the commit nor wait for it, so nothing in the files can tell a reader to act otherwise. The idle thread flushes those commits within two seconds, and none is lost.
It would take readers that wait for every flush under way, against promise 5, or a lock that each flusher holds and each reader probes, which 0.2.0 would not take.

**Tests.** `OlderSharedFile`, `JustPutBack`, `Idle.AHandleThatHasSeenNewerSharedStateNoticesAtOnce`.
