# The note of the log's end was synced only if the idle thread had written it

**Found by** a tester, which is a model, with power cuts on a loop disk.

**How it showed.** `wharf put` committed a row beside a service, and closed. Forty quiet seconds later the power failed, and one byte of that commit was bad. The database opened with the old value and no error,
although only the last 2 s are excepted.

**Cause.** A closer and a generation's first commit write the note without a sync. The idle thread found it up to date in the page cache, and so owed nothing.

**Fix.** A word of padding in `-shm` says how far the note is known to be synced. Once the log is quiet, any handle's thread syncs a note that goes further.

**Cost.** One sync of the main file after such a commit, in the background. 0.2.0 ignores the word.

**Test.** `Idle.TheNoteOfAWriterThatHasLeftIsSynced`.
