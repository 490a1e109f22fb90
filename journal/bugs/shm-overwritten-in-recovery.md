# Harm to `-shm` during a recovery lost commits

**Found by** a tester, which is a model, by pausing a first opener at each of its calls while `dd` overwrote or cut `-shm`.

| harm | what followed |
|---|---|
| zeros | the close wrote a mark that named no root, and deleted the log. The database never opened again |
| an earlier copy | a confirmed row went back to its old value, in silence |
| a cut | a sound database was called damaged, or the opener's lone checkpoint spun for ever and kept everyone out |

**Cause.** An overwrite shows by the salt in the shared header. The first opener stored that last, and so vouched for whatever was there by then. The first incarnation stored it once more, which a joiner could also do on zeros.

**Fix.** The salt is stored once, into a word that must be zero, before anything is built. The rest of the header is published around it, and every check compares it from the start.
Recovery checks before it judges the root, and the lone checkpoint checks at each step. That costs an open one system call.

An opener that dies after the salt leaves a session number of zero, as before, so nobody joins. One that is paused holds the presence lock throughout.

**Left.** A copy that is still being written, whose first page went in before the opener emptied the file, is not "overwritten from its start", and does not show.

**Tests.** `SharedMemory.AtAnyStepOfARecoveryGivesAnErrorAndLosesNothing`, for six mishaps. The simulator does not model such harm.
