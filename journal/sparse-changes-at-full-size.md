# Sparse changes at full size

**The problem.** At S=40 [a sweep was at work for most of the time](five-hard-cases.md#the-machine), and the slowest commits of every case had met one. The main job's changes are sparse there, so they should go in [delta buffers](trays.md).
Those had been designed for 1 TB, and were expected to see little use at 40 GB. [The narrow window](narrow-window.md) came later, and made them the usual path for a session's first minutes. Nobody had counted what that costs.

**What was chosen.** A sweep shrinks a hot page's whole version before it chooses the path. A scan keeps the slot that it has verified. Whoever writes a delta run tells readers which pages it has.

The counts below are from the gateway at S=24 on tmpfs, on a busy Intel guest, where processor times differed by 10% between equal runs. So each change is judged by what it removes. Every answer was right.

## What a sweep wrote

These are for each commit at 25,000 a second, in runs of 20 to 25 s with about 30 sweeps.

| | before, in two runs | after |
|---|--:|--:|
| bytes of the map and other metadata | 461; 467 | **78** |
| bytes of images, bundles and delta runs | 396; 596 | 498 |
| write requests, for each 1,000 commits | 17; 19 | **7** |
| steps, each with a sync and a root that every handle must read, for each 1,000 commits | 0.44; 0.46 | **0.18** |
| zones that went through the map, in each sweep | 60; 62 | 12 |

The log has a page whole after 32 changes. One such page sent all of its zone through the map, which wrote 120 KB to store 10. Zipf's law put one in a sixth of the zones.
The comparison with the stored page came only after that choice. It now comes first, in one place for both paths, and uses the readers' own code in place of a copy.

**My wrong guess,** from a run in which the sweeps fell behind, was that this had not worked. With a wide window a zone's changes are no longer sparse, and rightly go through the map. By arithmetic that costs 250 bytes a commit once the window has its full width, as before.

## What a reader paid

A delta buffer has a bit for each group of 64 pages. After a few sweeps most groups have it in one or two delta runs, and each costs two reads to learn that the page is not there. That was four of the six reads for a cold page.

| reads for each commit, at 15,000 a second with the report | seconds 5 to 16 | to 27 | to 38 | to 49 | to 60 |
|---|--:|--:|--:|--:|--:|
| before | 13.3 | 13.3 | 13.8 | 13.9 | 13.5 |
| a scan keeps its slot | 13.2 | 12.6 | 12.0 | 12.5 | 12.1 |
| **and page masks** | 11.8 | 10.8 | 10.9 | 10.0 | **9.3** |

Delta runs of an earlier session have no masks, so the gain grows as they are merged away.

| option | verdict |
|---|---|
| A filter of pages in each delta run | It changes the format, and is itself a read |
| Fewer delta runs, or emptying the buffers sooner | By arithmetic, a quarter of the size saves as many reads, and costs 200 bytes of map for each commit. At 1 TB it would double the sweep's writes |
| One shared bit for each page that is in any delta run | Someone must clear it and fill it after an open, and a mistake is a stale row that no checksum catches |
| Each process keeps the slots' offsets | It saves half of the reads, for 320 KB in each |
| Readers leave the masks | A cold group is read once in 15 s, and a delta run is merged sooner, so they would seldom be found |
| **The writer leaves masks that are sealed with the delta run's digest** | Chosen. They are true for good, so nobody clears them |

The masks take a quarter of the hot pages' wide area, which needs no new memory or state. That has room for 131,000 groups, or 34 GB, and larger files find fewer. What the smaller area costs the hot pages was not timed. [A quarter of its size](cpu-budget.md#until-a-transaction-is-ordered) had cost 2 µs.
The simulator's focus `trays` reaches them, and catches a seal with no digest in 4 seeds.
