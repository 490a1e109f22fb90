# A bad sector in a blank leftover log kept a closed database shut

**Found by** a tester, which is a model. A first commit was killed, or its sync failed, while the new log held only zeros. One unreadable block there then gave `io` at every open. On ext4 a passing write failure is enough to leave such a block.

**Cause.** A log that is not needed is passed over if it cannot be read, but only if it has a segment header. The survey, the search for a header and the test for a blank file let the error out.

**Fix.** In a file with no header, they count an unreadable block as one that may hold commits. The file is left, and the session's log takes the next name. So does the search for an unfinished copy of a log.

**Cost.** The file stays until it can be read or is deleted, and `compact` names it.

**Test.** `LogDamage.ABadSectorInABlankLogThatIsNotNeededStopsNoOpen`, which fails without the fix.
