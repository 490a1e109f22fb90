# What the fixes up to 0.7.3 cost

The manual of that release, `docs/performance.md` at commit 8c80fc18, has the runs of commit 80070456 in turn with 0.6.0. One host shows no clear change. A quorum's p99 was longer in each pair, by 10% to 16%, and so was its longest wait: 40, 37 and 38 ms against 21, 27 and 29.
The cause was not looked for. Each round of the three workloads also took 3 to 4 s longer in all, outside the timed parts; those include loading, checking and recovering.

Two costs were seen by a tester (a model) on a busy machine, so they are rough. Both are of Python with threads on an overlay, where a read now always releases the GIL.
Cached gets were 35% to 40% slower, and an onlooker beside a busy thread fell from over 10,000 gets a second to about 2,000.

The second comparison of the log's copies in a recovery was not timed by itself. Each bug's page in [bugs/](bugs) has its own cost.

## The last timing

Commit 80070456 of 0.7.3 and release 0.6.0 (3fdcd5a2) ran in turn, three times each, on an idle 32-core guest. Times are in milliseconds.

| options of `gateway` | figure | 0.7.3 | 0.6.0 |
|---|---|---|---|
| `--gb 2 --seconds 8`, saturated | thousands of commits/s | 95; 93; 94 | 98; 94; 87 |
| `--gb 2 --seconds 20 --rate 25000 --faults` | p99 | 1.08; 1.03; 1.03 | 1.05; 1.11; 1.18 |
| a quorum on one disk, at 25,000/s | p99 | 5.2; 6.4; 7.0 | 4.5; 5.8; 6.2 |
