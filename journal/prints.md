# Prints: verifying a part of a page

**The problem.** Gets ran at 0.46 to 0.77 of LMDB's rate ([point-reads.md](point-reads.md)). Each copied and checksummed its whole leaf, after reading its line and its bundles.

## Where the time goes

The guests have no counters of cycles or cache misses, so these are times. A small program read random pages of 2 GB through a warm mapping, each read depending on the last, on a busy machine:

| | ns |
|---|--:|
| touch one byte | 500 |
| `rt_sigprocmask`; with the touch after it | 160; 660 |
| the same, if the byte is asked for before the call | 510 |
| copy and checksum the page | 940 |
| copy and checksum its start, and then 768 bytes that the start names | 790 |
| `pread` and checksum the page | 1,900 |

So a get costs by the number of different pages of memory that it touches one after another, since each needs an address translation in both the guest and the host. The line costs as much as the leaf, and each bundle more.
The bytes matter only to many readers at once.

## The design

| option | why, or why not |
|---|---|
| Checksums of sectors in the file | A new format, and a page with bundles would still need its line and all of them. Not built |
| A shared cache of verified pages | No system call and no checksum, but a second copy of the whole file in memory that cannot be reclaimed. Not built |
| A shared table from each key to its row's place | 16 bytes or more a row, which is 2.5 GB at S=40. Not built |
| **Checksums of sectors in shared memory, made by whoever first verifies the page** | 64 bytes a page. They stand for the page's final state, so with its difference from the image no line, bundle or entry is read |

A sector's checksum has 32 bits. That would be too few for a failure that is routine, as a changed page or an overwritten patch is. So those two are caught first, by 64 bits each: the tag and the patch's seal.
The 32 bits face only damage, a torn print, and a block that is reused in the microsecond between two sectors.

The memory cannot be reclaimed, so a process uses no more prints than it has room for pages. Otherwise 200 MB of hot pages, scattered over 40 GB, would take 640 MB of a small container.

## Each change alone

Nanoseconds for a get in a snapshot of its own, on 2 GB with uniform keys. LMDB and the builds took turns every 20,000 gets in one process, on a busy machine. These are the lower quartiles of the last third of two runs.

| change | without | with | LMDB | |
|---|--:|--:|--:|---|
| prints and patches, in one run | | 2,284 | 2,284 | kept |
| ask for a row's second sector with its first, and make prints with no copy | 2,615; 2,608 | 2,569; 2,273 | 2,584; 2,490 | kept |
| ask for one line of the leaf ahead, not four | 2,569; 2,273 | 2,545; 2,320 | | no gain |
| ask for the print before looking in the private cache | 2,064; 2,295 | 2,028; 2,179 | 2,301; 2,417 | too little |
| skip the index if nothing has been committed in the session | 2,028; 2,179 | 1,863; 1,962 | | kept. **Gets beside writers do not gain this** |
| sixteen samples beside each cached branch, with its cells' places | 1,863; 1,962 | 1,788; 1,811 | | kept |
| ask for the patch while the image is on its way, on an updated file | 1,982; 1,924 | 1,766; 1,741 | 2,080; 2,121 | kept |

The samples had lost before. The difference may be that they now fetch the cell too, or that the leaf's bytes no longer hide them.

**My wrong guess** was that this steady state would show in the benchmark. With 32 readers for 4 s it gave 0.56 to 0.68 of LMDB's rate. The first second went on `pread`, and leaves that were read twice pushed the branches out of the private cache.
Millions of gets a second by 8 readers in 2 s, twice, in turn:

| | Zipf | uniform |
|---|--:|--:|
| LMDB | 3.4; 4.4 | 3.5; 3.8 |
| prints | 2.4; 3.8 | 2.9; 2.9 |
| and a fast reader maps a stretch after 8 reads, not 128 | 3.1; 4.2 | 3.5; 3.4 |
| and only one skimmed leaf in 16 may be cached | 2.9; 4.8 | 3.9; 3.7 |
| the same, one in 256 | 4.0; 4.9 | 4.0; 3.5 |

The code takes one in 61.

## Against LMDB

`wharf-bench reads` on an idle 32-core guest, each engine in turn, in thousands of gets a second. Each figure is one run of 3 or 4 s from a cold start of the processes, with no writer.
*Aged* is S=2 after about 20 million commits, beside a fresh file of LMDB's. S=40 was not run.

| on commit 5fae989c, before patches were asked for early | S=4: LMDB | Wharf | ratio | aged: LMDB | Wharf | ratio |
|---|--:|--:|--:|--:|--:|--:|
| 1 process, Zipf | 542 | 426 | 0.79 | 772 | 541 | 0.70 |
| 1, uniform | 444 | 320 | 0.72 | 560 | 393 | 0.70 |
| 32, Zipf | 15,437 | 11,840 | 0.77 | 20,776 | 12,549 | 0.60 |
| 32, uniform | 13,527 | 11,027 | 0.82 | 17,214 | 9,507 | 0.55 |

On commit 7c427aa7, 32 readers at S=4 made 0.76 and 0.80 of LMDB's rates.

So the aim is missed. A lone reader spends such a run making prints, as most of its uniform gets are the first of their leaf. With 32 the median get takes 0.4 µs longer than LMDB's. I take that to be the lowest branches, which
each process caches for itself, where LMDB's readers share them in the processor's last cache.

## The system call stays

A get from the private cache makes none, on an overlay too: about 20 million there made 2,906 calls in all. One through the mapping makes one, which now overlaps the wait for the leaf. Without it, a program that blocks `SIGBUS` would die at a bad sector or a cut file.
I found no way to learn of that without a call. A restartable sequence does not stop a forced signal. Locked and private pages are unmapped by a truncate too. Wrapping `pthread_sigmask` misses `siglongjmp`, Go's runtime, and any program that loads Wharf late.
