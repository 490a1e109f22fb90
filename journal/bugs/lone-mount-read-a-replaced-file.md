# A lone mount read a replaced file

A tester, which is a model, found it. With only the main file mounted, readers gave the old rows after a restore.

**Cause.** Such a file keeps its name when it is deleted.

**Fix.** The reader also looks at the count of links.

**Test.** `Planted.AReaderOfALoneMountNoticesThatTheFileWasReplaced`.

**Cost.** One more call each time that an onlooker reads the header.
