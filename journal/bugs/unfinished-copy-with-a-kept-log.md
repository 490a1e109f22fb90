# An unfinished copy of a database that keeps its log takes commits

**Found by** an independent tester (a model).

**How it showed.** An archived database was closed cleanly and copied, and the copy stalled before its last 4 MiB. A writer opened it and confirmed 40,000 rows. Once `cp` had ended, 70 to 97% of them were `corrupt`.
If the log was the file that stalled, and the writer did not close, the database no longer opened.

**Cause.** Only a winning closed mark had a length. A closer that keeps the log, for an archive or a cluster, writes no such mark, and nothing recorded the log's length at all.

**Fix.** That closer [records both lengths](../unfinished-copies.md#a-database-that-keeps-its-log) in the losing closed mark, and a first opener requires them.

**Cost.** Such a last close syncs each file once more, unless the header has the lengths already. Shortening a file takes one more sync. A kept log whose last zeros were trimmed is refused to writers.

**Tests.** `UnfinishedCopy.OfAFileThatKeepsItsLogTakesNoWriterUntilItsLastBlock`, `NorDoesOneOfThatLog` and `ACloserThatWasPausedRecordsTheLengthsForANewcomerThatHasLeft`.
`LengthsThatAreRecordedLateDoNotRefuseAFileThatWasShortenedMeanwhile` pauses the closer across a compaction. It passes even if the truncation stores no tally of its own, since the compaction's steps store some.
