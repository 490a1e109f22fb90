# A reader that was paused across an upgrade kept others out

The simulator found it, with seed 2042210159 of release 0.6.0. Opens of a live database waited, and then gave `incompatible`.

**Cause.** A reader of an old format, like a salvage, takes the frozen lock and then looks for a session. While it was paused between the two, joiners took the files for frozen.

**Fix.** A joiner ignores that lock if the database has a user. Nobody becomes a user while the files are really frozen, so the lock's holder is sure to give way.

**Test.** `Handing.OneWhoIsPausedAsItTriesToFreezeALiveDatabaseKeepsNobodyOut`. The seed no longer showed the bug even before the fix.

**Left.** With no user, a first opener waits for that process, and gives `busy`.
