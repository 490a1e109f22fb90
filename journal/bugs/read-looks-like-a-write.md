# A read sets off file watchers

**Still open.** Found by a tester, which is a model. A program that reloads a database at `IN_CLOSE_WRITE` reloads for ever, though its handle is read-only.

**Cause.** The kernel reports the close of any description that could write. A read-only handle opens the main file for writing if it may: as the first opener it needs an exclusive lock, which Linux gives only to such a description, and
as the last closer it checkpoints what others committed.

**Built:** a read-only handle opens the file only for reading. The script then passes. But that handle cannot start a session that others may join, so it works alone, and a writer's open gave `busy` while it was there.
That breaks promise 6, and was not kept.

**Built again for 0.9.2,** now that there are onlookers, which keep no writer out: a read-only handle becomes one if the file is closed and nobody has it open. The script passes.
But that handle stays an onlooker once a writer has come. A snapshot from Python then took 27 µs in place of 0.3, in one run on a loaded machine, and `latest` gave `busy`. An open beside a writer still raised the event. It was not kept.

**Not built:** taking shared locks and then looking for other holders, in place of the first opener's exclusive lock, and opening the file for writing only when there is something to write. That replaces the exclusion that recovery rests on, and must hold
against running processes of 0.2.0. The header's turn, snapshots on btrfs and the proof of write access in a sticky directory need exclusive locks too, so one handle's locks would lie on two descriptions, and no longer end together. A slip there lets two processes recover or close
one file at once, which loses commits, where the bug costs a reload.

**Opening late would also break a promise.** A process may give up its rights after it has opened, and still checkpoints and closes the file. So does a read-only handle that is left last.
Only a description that can write keeps that right. Of the three access modes that can be used without writing, just `O_RDWR` allowed an exclusive lock, and just its close raised the event.

**Script** of what is open: `everyday/read-looks-like-a-write`.
