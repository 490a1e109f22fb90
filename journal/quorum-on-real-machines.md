# A quorum on three machines

## The question

On one 32-core guest the three hosts share a disk, and a flush that takes 150 µs alone takes 330 to 600. That is two thirds of a commit's time, so
one machine cannot say whether a quorum meets its targets. Nor can it cut one host's power, or copy between two disks. Three machines of 8 cores can answer:

1. With a disk each, what are the p99 at 25,000 commits/s and the saturated rate, and where does the time go?
2. How quick are a first copy and catching up, and what do they cost the writers?
3. Is every acknowledged commit there after the power of a standby, of the primary, and of all three is cut under load?

## The answers

Commit fd766f5e, on three guests that were held for 14 minutes. Their network was a tunnel in user space, with **a round trip of 1.06 ms**, ten times the target's. For that and their flushes of 0.2 ms, the limit is 35,500 commits/s,
and a p99 of 10.4 ms at 25,000/s. So they could not settle the first question. Their speed also drifted by a factor of three. Every answer was right.

| 47 writers, 1 GB | commits/s | p50, ms | p99, ms |
|---|---|---|---|
| saturated | 9,000; 23,700; 27,700 | 4.8; 1.8; 1.6 | 12.8; 4.4; 3.5 |
| 25,000/s with faults | 23,600; 24,900; 24,000, so it did not hold | | 470 to 630 |
| 15,000/s with faults | held | 1.7 | 6.9 |
| 199 writers: saturated; 25,000/s with faults | 47,400; held | 4.0; 2.2 | 10.9; 11.8 |

In turns of a second, saturated, the medians of five were 27,700/s with sleeping relays and 31,200 with waking ones. With writers that wake each other it was 29,900, and with each commit also sent at once 28,400.
That last change was removed.

**Copies** of 7.9 GB ran at 74 MB/s each when two went at once, and at 86 alone under load. Bare TCP carried 222 MB/s, but only 127 when it waited for an answer to each MiB, as the relay did, and the receiver was idle for
58% of the time. So the primary now sends one part ahead. **That was not timed between real machines.** The guests could not hold 15,000/s by then even with no copy, so the cost to writers is not known.

**Catching up** after a minute at about 10,000 commits/s took 4.7 s, which is about 135,000 commits/s. Ten minutes at 25,000/s, with that load going on, would then take about 135 s against the target of 120. That is scaled from one run.

**Power cuts,** each at 15,000 commits/s:

| | |
|---|---|
| a standby, and 5 s later the primary | The old primary rewound 27 commits. All 157,412 acknowledged commits were there |
| all three at once, and then the primary's files were deleted | A standby was elected. All 99,758 acknowledged commits were there, and both standbys passed `wharf check` |
