# Keeping the C and Python layers thin and fast

Python must read as fast as python3-lmdb, which is hand-written C over a library that returns pointers. That leaves no
room for a general binding layer, so the module uses CPython's API directly, over the C++ API and not the C one.
Nothing else was built. The figures are from `tools/interfaces/` on a 32-core guest under a load of 17 to 40, with the
databases in memory, so only ratios within a row mean much.

## Small values

| ns, 100,000 rows of 100 bytes, median of 3 | Wharf | python3-lmdb |
|---|--:|--:|
| get | 1,165 | 1,372 |
| snapshot and get | 1,807 | 1,905 |
| scan, for each row | 289 | 410 |

A table is a plain integer, positional calls skip keyword matching, a scan reuses its tuple, and reads keep the GIL.
The cost of the last is that a read which goes to the disk stalls the process's other threads.

## Large values: a miss

A 100 KB value first went from the pages to the engine's buffer and then to a `bytes`. `ValueSink` lets the engine fill
the `bytes` itself. It still takes 11.2 µs against 7.5 µs (the fastest of 300 passes). The profile has 32% in copying and
23% in the checksum. Each page is copied out of the file, verified, and copied again without its header, where LMDB
copies once and verifies nothing. The second copy could go. The checksum is most of the gap, and stays.

## C against C++

The C scan seemed up to 13% slower. Its functions called the C++ ones through the shared library's own linkage table,
three times for each row. With `-Bsymbolic-functions`, in ns, for 20,000 rows of 100 bytes and 20 alternating runs:

| fastest / median | C++ | C |
|---|--:|--:|
| scan, for each row, before | 37.0 / 65.4 | 33.9 / 73.4 |
| scan, after | 25.9 / 62.8 | 25.5 / 64.5 |
| get | 342 / 556 | 343 / 569 |
| put | 2,723 / 4,038 | 2,757 / 3,995 |
| commit | 4,201 / 5,382 | 4,294 / 5,199 |
| snapshot and get | 417 / 690 | 468 / 733 |

The noise is as large as the effect, so the flag is kept for its reasoning more than for these numbers. The last row
pays for one more allocation, the C handle.

## Ctrl-C

Running signal handlers needs the GIL, and beside a busy thread taking it can cost a whole switch interval, 5 ms. So
`Options::interrupted` takes it only after 20 ms of waiting, and ordinary commits never do. An exiting interpreter
unwinds any daemon thread that asks for the GIL, which through the engine's destructors would abort the process. Such a
thread is put to sleep instead.

## Measuring 5%

Timed in separate processes, C and C++ differed by up to 18% in either direction. Now both run in one process, in slices of a few
milliseconds in the order ABBA, and the median of the ratios counts. C++ against itself then comes to between 0.98 and 1.02, and C
against C++ to between 0.93 and 1.02. The lowest is the scan of small rows.
