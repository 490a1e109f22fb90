# A slow read stops Python's other threads

Found by a tester, which is a model. While one thread read a row from a throttled disk, another stood still for 12 s.

**Cause.** Reads keep the GIL, which is the only lock on a transaction and its cursors.

**Tried:** `get` releases the GIL. The script then passes, but answers are wrong. Four threads that shared a snapshot made 400,000 reads, three times: two runs gave 249 and 329 wrong values, and a false `CorruptError`
300 and 439 times; the third crashed. As it is, none is wrong. A cached `get` beside one busy thread also went from 0.7 µs to 18 or more. It was not kept.

**Fix.** The module is linked with its own `pread`. During a call that begins or uses a transaction, in a program that has other threads, that first asks with `RWF_NOWAIT`. If the bytes are not cached, it marks the transaction as in use and
releases the GIL for the rest of the call. Every way to a transaction or cursor, destructors too, waits for that mark, which is set and cleared with the GIL. The engine is unchanged.

- A value that arrives after the release goes through a buffer, so the engine's frames never wait for the GIL.
- While a thread waits for the mark, reads of that transaction keep the GIL. Otherwise it would get the GIL only when the mark was set again.
- In a forked child or an exiting interpreter the holder never goes on, so that transaction is abandoned.

**Cost.** Cached reads were the same within the noise: the fastest `get` took 743 ns before and 710 after, and a row of a scan 138 and 121. Beside a busy thread, a read from the disk may wait 5 ms for the GIL, as `os.read` does.

**Mapped pages.** Nothing says that one is about to be fetched. So during such a call the engine now reads neither the log nor the main file through a mapping (`platform/mapped_reads.h`). With a second thread, random `get`s of 500,000 cached rows went from 1.5 to 3.5 µs of processor time, in one run on a busy machine. Programs with one thread still use the mappings.

**Without `RWF_NOWAIT`,** as on an overlay, 0.7.1 asks `mincore`. With a second thread, random `get`s of 500,000 cached rows took 12 µs there and 5 on ext4, in one run on a busy machine. A file system with a cache of its own, such as ZFS, should now release the GIL at every such read.

On tmpfs, which lacks that flag too, 0.7.2 asks only `fstatfs`, and keeps the GIL.
Elsewhere a filter that kills for `mincore` still ended the program. Under any filter, each such read now releases the GIL without asking. `test_even_under_a_filter_that_kills_for_mincore` died of `SIGSYS` before that.

**Onlookers.** Linux tells a user who neither owns a file nor may write it that every page is cached, so an onlooker there kept the GIL. The module now also asks about a page far past the file's end, and believes nothing if that is called cached.
Such an onlooker releases the GIL at every read from the files, and others there make three more calls for each cached read. The test is `test_also_where_every_page_is_called_cached_as_for_an_onlooker`.

**Test.** `python.disk`. With the wait for the mark left out, its tests of shared transactions give errors or crash.
