# A slow read stops Python's other threads

**Still open.** Found by a tester, which is a model. While one thread read a row from a throttled disk, another stood still for 12 s.

**Cause.** Reads keep the GIL, which is the only lock on a transaction and its cursors.

**Built:** `get` releases the GIL. The script then passes, but answers are wrong. Four threads that shared a snapshot made 400,000 reads, three times: two runs gave 249 and 329 wrong values, and a false `CorruptError`
300 and 439 times; the third crashed. As it is, none is wrong. A cached `get` beside one busy thread also went from 0.7 µs to 18 or more. It was not kept.

**Not built:** a lock on each transaction. Every method, every cursor's move, `close`, the end of a body and each finalizer would have to take it without deadlock against the GIL or a fork, and a miss in any gives the wrong answers above.
To spare cached reads, the engine would also have to say when a read is about to wait, which it cannot know of a mapped page.
