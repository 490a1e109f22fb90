# Staying under a disk's cap

**The problem.** A cloud volume allows about 3,000 write requests and 125 MB a second. A control group enforces that in periods of 100 ms: it serves
requests at once until the allowance is spent, and then holds all of them until the next period. At 25,000 commits/s on 40 GB, p99 was 56 ms with 1 ms syncs
and 48 processes, and 49 ms with quick syncs and 200.

**What was chosen.** A sweep's writes are spread over the log's growth, a session starts with less work, and on a quick disk flushes are spaced by a cap that is learnt from its
stalls. None of it needs to be told anything about the disk. [gathering.md](gathering.md) has the rest of the slow disk's wait.

**How we looked.** A preloaded library recorded each sync, write-back and allocation, and the group's counters were sampled every 20 ms. The runs are the gateway on 24 cores of a guest
whose host was often busy. That moves waits a great deal and counts of requests hardly at all, so most choices here were made by the counts. Each row is one run.

## Who spent the allowance

With 1 ms syncs the log makes about 700 flushes a second. Each is two requests, and with the file's inode they come to 1,700 requests and 17 MB a second. Filling the log adds 12 MB.

A sweep kept to a schedule of *pages*. But a changed page costs about 100 bytes and a new one 4 KiB, and the new ones lie together at the end of the file. On 5 GB it wrote 6 MB in 12 s,
and then 36 MB in 0.6 s, as fast as crowded cores let it. On 40 GB the map's sheets add some 70 MB, which were written in a burst as each piece ended.

So a sweep now also rests after each write, until the log has grown in proportion. It cannot know its cost beforehand, so the rate doubles as it falls behind its schedule. The log is the right clock:
it slows when the disk does, and runs fast on a quick disk, which therefore loses nothing.

| 40 GB, in the busiest 0.2 to 0.4 s | the sweep's requests/s | its MB/s | all requests/s | longest sync, ms |
|---|--:|--:|--:|--:|
| at most a window in all, doubling for each eighth behind; pieces end at 1 MiB of sheets (68b0149) | 1,050 | 68 | 3,080 | 5 |
| doubling for each fifth, once flushes had become 7% more frequent | 1,035 | 67 | 3,540 | 17 |
| an image in one request, not four (02ff091); saturated at 28,000/s | 470 | 72 | 2,220 | 6 |
| **two windows, and up to half as fast again as the schedule** (01d0536); saturated at 31,800/s | 580 | 66 | 2,600 | 3 |

- **We expected the gentler doubling to lower the peak by a third.** It did not show, and we did not find out why. The file had changed between the runs.
- **64 KiB requests** had been chosen so that no flush would queue behind a large one. But an image's four were sent together anyway.
- **Running ahead** trades requests, of which there were now some to spare, for bytes. The first sweep's peak fell from 58 to 41 MB/s, though the log grew faster.
- **Not built:** learning the rate from the last sweep's cost. By arithmetic it leaves the peak as it is, unless the sweep also runs ahead.

The log's peak went from 256 MB to 268 and 273.

With these and [the shorter cycle](gathering.md), 02ff091 had p99s of 13.6, 13.8 and 14.7 ms on a calm guest with 32 cores and 10 GB, against a floor of 5.7. No sync took over 6 ms.
On 40 GB and the busy host, three runs of earlier commits had 92, 69 and 268 ms, with 12 to 30 in their calm seconds. Only the second reached the cap, for 0.3 s. In the bad seconds the cycle had grown to 1.65 ms or more,
and at 1.9 the writers cannot keep up at all.

## A session's first tenth of a second

One stall of 50 ms, with the queue behind it, is about 1% of a 30 s run.

| cause | seen | cure |
|---|---|---|
| Every process that began together synced the directory and wrote the in-use mark | 115 syncs with 200 processes, and a stall of 87 ms | They take turns, and wait 5 ms for one that is silent. Then 1 or 2 syncs |
| The first two segments were filled at full speed, by two fillers | 11 MB in 0.1 s, and a stall of 48 to 65 ms | Only the first is hurried |

**Slowing the first too was a mistake** (ccd1e6e). A flush into an unfilled segment costs five requests, so with steps 4 or 6 ms apart the log alone reached the cap, and stalled for 23 and 20 ms.

## The cap alone

With quick syncs the log would use the whole allowance in 40 ms, so its flushes must be spaced. That would cost any other disk dearly, so the cap has to be recognised.

The first detector asked for bursts of like length and like numbers of flushes. Reading it showed three gaps, which were not timed apart: a stopped flusher counted as a stall and broke the series; spacing
needed heavy load, which a stall made look light; and it was dropped at once after two minutes. Now only time in which no flush ended counts, and the evidence is that three bursts in a row are of one
length, within a sixteenth. The spacing leaves a quarter of the requests free. It wears off slowly, so that a cap which is still there is met again by short stalls.

Writers that have work queued are not kept waiting. So a lone writer and a saturated crowd still get all that the cap allows, and a wrong belief cannot cause an overload.
Flushes that are slow anyway are never spaced: with 1 ms syncs, three stalls in a row at a sweep's end had come within one of teaching a spacing of 2 ms.

With 200 processes at 25,000/s and faults, on 40 GB, p99 was 9.8 ms, and 3 to 5 in most seconds. Nearly all waits over 20 ms were in the four stalls from which the cap was learnt. An earlier run, with the
first row's pace and on a host that became very busy, had no stall at the cap after those either, but a p99 of 80 ms.

On a calm guest with 32 cores and 10 GB, three runs of 25 s had p99s of 17.6, 4.4 and 35.7 ms, though every second after the first had 2.3 to 3.4. In so short a run, the four stalls are about 1% of the commits.
So where the control group [shows the limit](limited-writers.md), the first stall is now enough. One such run on 40 GB then had one stall of 37 ms in its first second, and a p99 of 7.1. A volume's own cap cannot be read, and still takes four.

A CPU limit that all writers share also stops them by the clock, and could be taken for a cap if it struck inside a sync four times in a row. That grows less likely as flushes are spaced. It was not tried.

| not built | because |
|---|---|
| Adding each stall's length to a pause before every flush, with no test for a cap | By arithmetic, two hiccups of 5 ms a second would add 150 µs to every flush of a quick disk |
| Believing the first burst | It saves two stalls a session. Two hiccups close together would slow a quick disk for two minutes |
| Spacing by a known limit before any stall | A load that never reaches it would wait for nothing |

At first the spacing was at most 2 ms, to stay within the waiters' patience with a flusher. Now that patience grows with it. Under a cap of 1,000 requests, with 100 processes at 8,000/s,
that took the p99 of each second after the first from 59 to 68 ms to 11 or 12. With 3,000 requests and 48 processes at 25,000/s those were 7 to 12, and the first second's was 68.
