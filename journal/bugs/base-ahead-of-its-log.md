# A base that was ahead of the log passed for a gap, or for another history

**Found by** a tester, which is a model, before release 0.7.0.

**How it showed.** Beside a writer, `verify` reported a gap from the end of a base until the next round. If the archiver was killed in that time, no moment of its absence could be restored, though `verify` listed them.

**Cause.** A base has the commits since the last round, so nothing in the archive joins it to the log. The next archiver took it for a sign that another history had been in use.

**Fix.** A base asks for a round before it stores its manifest. An end that the database's own log leads to is no rival.

**Tests.** `Archive.GetsNoBaseThatIsAheadOfItsLog` and `Archivers.TakeNoBaseOfTheirOwnForARival`. Both fail without the fix.

**Cost.** One or two more rounds for each base.
