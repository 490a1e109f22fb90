# Reading the main file: `pread`, a mapping, or both

**The problem.** Reads should be as fast as LMDB's, which maps the file and checks nothing. Yet with 1,000 processes each may use
only 20 MB, and mapping 40 GB takes 80 MB of page tables in each. A page can also be overwritten by a checkpoint at any moment,
so it must be copied and verified in any case.

| option | verdict |
|---|---|
| always `pread` (commit 79cbac1) | No page tables, and errors are return values. A system call for each cold page. |
| always map | Breaks the memory limit for writers, who gain little: they read about 1,000 pages a second each. |
| **`pread` until a lane reads 100,000 pages a second, then map** | Chosen. |

The first and the last were built, but have not been timed against each other.

A mapping turns a truncated file or a disk error into `SIGBUS`. A jump out of the handler would need per-thread state on the hot
path. Instead the handler maps a page of zeros over the fault; the copy fails its checksum, and the retry uses `pread`, which
reports the real cause.

**The checksum**, for 4,084 bytes in cache: XXH3 built for baseline x86-64, 409 ns; XXH3 with its x86-only dispatcher, 97 ns;
ISA-L's CRC-64, 142 ns. We took CRC-64: it is one call on every architecture, and torn pages are routine here, so 32 bits seemed
too few.

**The private cache** first gave every page a lasting place. Cold leaves then cycled through 4 MB of frames, each copy landed in
cold memory, and the cache grew inside the serial section. Pages now pass through 32 frames, and stay only if they are read
again soon after.
