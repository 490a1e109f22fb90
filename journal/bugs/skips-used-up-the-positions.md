# Skips used up the positions

**Found by** two independent testers (models).

**How it showed.** After half a million sessions on a kept log, every base of the archive was called damaged, though `archive base` and `archive status` exited with 0.
After 43,700 rounds of backup and restore, every watch was refused.

**Cause.** Opens stopped skipping at 2^61, and a manifest was refused from that very position on. Restores had no ceiling, and passed 2^62, where tickets begin.

**Fix.** Every skip goes through `after_skip`: an open's, a restore's, that past a replaced file, and recovery's past an unreadable segment. A restore from an archive skips once, not twice.
A manifest may have any position below 2^63, as a backup may. The archive used to recognise an unwritten restore by its skip, and now stores the position at which its own stamps begin.

**Cost.** The name of a restored database has 8 more bytes in the archive. Release 0.8 takes that body for damaged, and then asks for a point where two histories could be the latest.

**Test.** `Positions.PastTheLastSkip…` (two) and `Positions.AreNotUsedUpByRestores`, each seen to fail without its part of the fix.
