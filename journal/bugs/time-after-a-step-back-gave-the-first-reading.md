# A time just after the clock had stepped back gave only its first reading

**Found by** a tester, which is a model, on release 0.7.1.

**How it showed.** The clock stepped back 5 s, and the next commit came 2 s later. A restore to a time in between was not refused, and lacked a commit that had returned.

**Cause.** The last commit before the step answered only from its own time on.

**Fix.** An archiver that sees the fall dates that commit anew, in the head and as the next object's parent, by the lowest time that the clock can have shown since the last round. Those times then have both readings.

**Test.** `Archive.LetsItsLastCommitAnswerFromTheTimeThatTheClockFellTo`, seen to fail without the fix.

**Cost.** Up to one round of times that came only once may be refused. Times that came again while no archiver ran still have only their first reading.
The script is `archive/time-that-came-twice-unseen-gives-the-first`.
