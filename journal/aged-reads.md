# Reading an aged file

**The problem.** A page with bundles is read from up to five places. With data five times memory, an aged get read 1.7 to 2.3 times as much from the device as in format 1, and a cold scan waited 171,000 times against 8,400.
Trials before the format was frozen asked whether the bytes or the code were to blame. The figures marked * are theirs, on the layout before [pasts](old-versions.md).

The others are counts at `pread` and `pwrite`, on a million rows of 100 bytes after two million updates of 16 bytes, with a window of 4 MiB so that there are many sweeps. Each is one run, with only that change switched off.

| change | without; with |
|---|---|
| a zone's runs may reach a sixteenth, not a quarter | the file 157; 139 MB (format 1: 114). Device reads a get at five times memory 1.09 to 1.39; 0.92*. **It costs** 140; 407 bytes written for each uniform update |
| rewrite in the sweep that would crowd a zone, not in the next | device reads a get, in a real cgroup, after each row of 450 MB changed once: 1.22; 0.82, as when fresh. It costs 364; 407 bytes an update |
| store the log's whole pages as deltas | Zipf: 509; 154 bytes written an update, and 512; 284 read |
| read no page that is wholly replaced | bytes read for each value of 100 KB: 224,000; 106,000. Of 2 MB: 2,050,000; 490,000 |
| lines and bundles count towards a lane's rate | `pread`s a get at 20,000 gets a second: 4.3; 0 |
| a scan reads each bundle once, and prefetches it | `pread`s for 1,000 rows of a slow scan: 32.5; 30.0 on one file, and 60.6; 29.8 on another (format 1: 27.9). Waits of a cold scan 10,800; 1,100* |
| read newest first, and stop at a whole version | `pread`s a uniform get: 4.71; 4.67. It gained 22%* before whole pages were stored as deltas. It stays because it lets a page that was written whole be read above damage |

I expected the sixteenth alone to bring device reads down. But the policy looked at a zone only before adding to it, so runs reached their share and a whole sweep more.

## The file's size

| after | format 1 | format 2 | ratio |
|---|--:|--:|--:|
| the gateway, 10 million commits for each GB | 523 MB | 584 | 1.12 |
| the uniform updates above | 114 | 139 | 1.22 |
| a million random inserts | 151 | 167 | 1.11 |
| 3,000 values of 100 bytes to 1 MB, replaced eight times | 355 | 379 | 1.07 |

The stress run had found 1.3 to 1.5, in larger and longer runs of such kinds, which were not repeated.

## Trials that lost*

| | gained |
|---|---|
| each page's offsets in its line, which makes maps four times as large | mapped gets nothing; gets by `pread` 10 to 19%; device reads nothing at 5 times memory, and 16% at 20 |
| an offset in the line for every eight pages | gets by `pread` 6 to 12%; device reads 4 to 12% worse at 5 times memory |
| a checksum for each sector | 0.2 to 0.3 µs of a 2 µs get |
| a hint of each group's block, so that the page's wait overlaps the line's | 7% on a file without bundles; it lost 8% on one with them |
| two levels | 1.5 bundles a page for 2.2, at 434 bytes a commit for 336 |
| runs of a sixty-fourth | 0.82 device reads a get, at 1,090 bytes an update |
| prefetching more of the page, guessing the versions' place, copying before the offsets arrive, one longer `pread`, a private cache of lines, a shorter probation in the page cache | 0 to 7%, and none clearly |

## Still slower than format 1

| | format 1 | aged format 2 |
|---|--:|--:|
| `pread`s for a get by a lane too slow to map the file | 1.0 | 4.5 |
| a cached get, mapped, µs (three turns on a busy machine) | 1.7 to 2.0 | 1.8 to 2.1 |
| a cached scan, ns a row | 62 to 72 | 66 to 69 |
| 24 readers of a cached file* | 1 | 0.70 to 0.75 |
| device reads a get at 20 times memory* | 0.95 | 1.5 |

What counts for device reads is the runs' size against memory, so no fixed share suits all. Rewriting while the log is idle would close these gaps, and is not built.
