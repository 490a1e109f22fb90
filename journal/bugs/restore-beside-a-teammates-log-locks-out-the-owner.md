# A restore beside a teammate's log locked the owner out

**Found by** a tester (a model). In a sticky directory a teammate's process crashed, and the owner restored a backup. Every open then failed with `io`.

**Cause.** The restore could not unlink the teammate's log, and the first opener could not set it aside.

**Fix.** The restore has the log locked and identified, so it empties what it cannot remove, as a last closer does. That goes for a spent log too. If it is killed first, or another database is renamed into place, the log
may hold commits and stays. The refusal is then `read_only`, and says who can move it.

**Tests.** `Planted.ARestoreEmptiesATeammatesLog...`, `Planted.ALogThatCannotBeSetAside...`.
