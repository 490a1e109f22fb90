# An archiver of 0.8.0 stored plain rows in an encrypted place

**Found by** an independent tester (a model), before 0.9.0 was released.

**How it showed.** After going back to 0.8.0, its archiver took a plain base there, which restored with no key.

**Cause.** Only a mark kept plain archivers out, and 0.8 never looks for that. The objects that it does read had no rows, and so kept their old version.

**Fix.** An archiver with a key gives every object the encrypted version, and writes its database's name again as it marks the place.

**Cost.** 8 bytes an object.

**Test.** `Encrypted.AnArchivesHeadAndNameStopAnOlderArchiver`, seen to fail without the fix.
