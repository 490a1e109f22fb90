# Reading the main file: `pread`, a mapping, or both

**The problem.** Reads should be as fast as LMDB's, which maps the file and checks nothing. Yet with 1,000 processes each may use
only 20 MB, and mapping 40 GB takes 80 MB of page tables in each. A page can also be overwritten by a checkpoint at any moment,
so it must be copied and verified in any case.

Figures are from a 32-core AMD EPYC guest that had other work. Whole runs there differ by 15%, so small choices were settled by
switching between variants every few milliseconds in one process.

## What the parts cost

A small program, on 1 GB in tmpfs, in nanoseconds for each 4 KB page:

| | random | in order |
|---|--:|--:|
| `pread` | 1,570 | 570, sixteen to a call |
| copy from a warm mapping; with the checksum | 730; 940 | 260; 460, or 320 when the next page is asked for |
| touch one cache line of a warm mapping | 390 | |
| copy from a new mapping, and unmap it later | | 860 + 190 |

A fault maps 16 pages, and costs about 12 µs with its teardown. A mapped read saves under 1 µs. So a fault is repaid only after
a dozen or more reads of its 64 KB, which on a large file takes many seconds.

## Options

`wharf-bench reads --seconds 2 [--uniform]`, one reader, thousands of gets a second. 2 GB is tmpfs, and 40 GB ext4.

| option | 2 GB, Zipf | 2 GB, uniform | 40 GB, Zipf | 40 GB, uniform |
|---|---|---|---|---|
| LMDB | 633, 645, 665 | 418, 463, 470 | | |
| always `pread` | 738, 787, 823 | 476, 510, 517 | (267) | (172) |
| map everything after one burst, for good: commit d8c4784 | 751, 761, 779 | 554, 570, 610 | 207, 225 | 136, 155 |
| the same, with the cache as it is now | 829, 906, 1,011 | 672, 680, 683 | (192) | (114) |
| **map a zone once it has been read often, at a high rate** | 775, 816, 817 | 641, 646, 695 | 358, 360 (283) | 260, 276 (166) |

Figures in brackets are from one series in which 3% of the file had left the page cache. The second and fourth rows are today's
code with `is_mapped` always false, and with `mapped_heat` 0. With 20 readers on 40 GB, zones did 6.1 and 7.1 million gets a
second, and d8c4784 did 1.3 and 4.9 million.

`pread` wins on a large file and in a short run, and the mapping on a small one. Zones follow the winner, and lose up to 10% of a
2 s run on 2 GB while they warm. A reader that goes on for long on 40 GB maps it all in the end, and takes the 80 MB, as LMDB's
would. That steady state was not timed.

Memory decided it as much as speed. At 40 GB one gateway worker reached 42 MB of page tables and 36 MB of private memory. Writers
and checkpointers never read fast enough to map. The report does: it begins by summing the accounts at full speed, and that one
burst mapped the file and raised its cache to 32 MB for good. Its slow scan then did the rest. Now a zone warms only while the lane
is ahead of 50,000 pages a second, and the cache grows only while it is 20,000 pages ahead. On 2 GB, in 8 s, the largest worker's
page tables fell from 3.6 to 0.4 MB, and its private memory from 7.5 to 5.6 MB. Unmapping when a lane slows down was not built:
at 190 ns a page, one unlucky read would stall for 2 s.

A mapping turns a truncated file or a disk error into `SIGBUS`. A jump out of the handler would need per-thread state on the hot
path. Instead the handler maps a page of zeros over the fault; the copy fails its checksum, and the retry uses `pread`, which
reports the real cause.

## The checksum

For 4,084 bytes in cache: XXH3 built for baseline x86-64, 409 ns; XXH3 with its x86-only dispatcher, 97 ns; ISA-L's CRC-64,
142 ns. We took CRC-64: it is one call on every architecture, and torn pages are routine here, so 32 bits seemed too few. On a
later machine CRC-64 took 111 ns, XXH3 101, CRC-32 112 and CRC-32C 132. It is 3 to 6% of a point read, so no other is worth a change.

Remembering that a page has been verified, and then reading it in place, would remove both the copy and the checksum. It was not
built: the kernel may drop the page and read it again from a damaged disk, and then damage would be served.

## Point reads wait for memory

The profile was flat, and nearly all cache misses, one after another. Nanoseconds for a get in a fresh snapshot, on 2 GB:

| asked for ahead of need | Zipf | uniform |
|---|--:|--:|
| nothing of a cached page | 1,078 | 1,536 |
| **its first 256 bytes, together with its frame** | 1,015 | 1,448 |
| all of it | 942 | 1,321 |
| **the first 256 bytes, and all the slots of a lowest branch** | 910 | 1,277 |
| the first 256 bytes, and all of a lowest branch | 920 | 1,269 |

All those rows also asked for an uncached page before looking at the index. That had gained 11% in the small program, but in the
engine leaving it out gained 3 to 5%, so it went. Huge pages for the cache gained 17% in one pair of runs, so a large cache grows
2 MB at a time.

With 32 readers the copies move over 80 GB/s, and memory is the limit. Three 2 s runs, in millions of gets a second, while other
work shared 12 of the cores:

| | Zipf | uniform |
|---|---|---|
| LMDB | 24.9, 26.5, 30.1 | 19.4, 21.1, 21.4 |
| d8c4784 | 21.6, 25.6, 26.7 | 17.6, 21.6, 21.7 |
| now | 16.8, 20.6, 26.0 | 12.3, 15.9, 21.0 |

Two more pairs, uniform, gave 21.1 and 21.5 now against 21.8 and 22.4 for d8c4784. So here nothing was gained, and a little lost.
Only a smaller unit of verification would move fewer bytes.

**The private cache** first gave every page a lasting place. Cold leaves then cycled through 4 MB of frames, each copy landed in
cold memory, and the cache grew inside the serial section. Pages now pass through 32 frames, and stay only if they are read
again soon after. The rows for "now" above have this, the zones and the rest of the cache together, and none was measured alone.

## Large values

I expected the second copy, from the frame to the caller, to be the cost. A copy within the processor's cache takes 30 ns. What
helped instead:

- **No read-ahead call for mapped pages.** Each value of 8 pages or more had made one. Now one mapped read in 16 is timed, and the
  calls return if the disk is being waited for.
- **Asking for the next page a quarter at a time.** Nanoseconds a page, for 1 MB values, in two series:

  | | new mapping | warm |
  |---|--:|--:|
  | not at all | 907 | 461 |
  | after the copy, at once | 778 | 353 |
  | in quarters, touching the page after that too | 859; 1,010 | 288; 260 |
  | **in quarters** | 690 | 262 |
  | in eighths | 756 | 329 |

  Asking for a page that is not yet mapped is costly, as if each request walked the page tables.
- **Caching the pages of a value that is read again**, in a lane that reads fast. Twenty hot 100 KB values fell from 5.9 to 3.1 µs
  in Python, against python3-lmdb's 3.0.

The goal is still missed. LMDB's caller passes over the bytes once, and ours adds a copy and a checksum. From Python, 100 KB values
take 1.15 to 1.3 times as long as with python3-lmdb when 20 MB are read again and again, and 1.4 times with 300 MB. One pass over 1 GB
of 1 MB values in tmpfs runs at 3.1 to 3.7 GB/s, as it did before, against LMDB's 3.8 to 4.1. A third of both is page faults.
