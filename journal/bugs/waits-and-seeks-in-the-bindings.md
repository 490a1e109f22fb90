# Three waits that did not end in time, and a seek

**Found by** a tester of 0.6.0, which is a model. Each test failed without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| While `db.table` waited, Node could not exit, and four such calls stopped `fs` | They waited on libuv's pool | Tables, records and feeds use up to four threads of the handle's, whose waits an exit ends | `node.api` |
| A forked Python worker's first snapshot froze its other threads | It opened the files with the GIL | It opens them without | `python.processes` |
| A notifier's wait for the feed never ended after a restore | It kept only the point's number | It fails if the history lacks that point | `Notifying.AWaitForTheFeedFails…` |
| A Level seek before the range yielded the whole range | The target was clamped | It ends the iterator | `node.abstract_level` |
