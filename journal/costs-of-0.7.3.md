# What the fixes up to 0.7.3 cost

[The manual](../docs/performance.md#this-release) has the runs of commit 80070456 in turn with 0.6.0. One host shows no clear change. A quorum's p99 was longer in each pair, by 10% to 16%, and so was its longest wait: 40, 37 and 38 ms against 21, 27 and 29.
The cause was not looked for. Each round of the three workloads also took 3 to 4 s longer in all, outside the timed parts; those include loading, checking and recovering.

Two costs were seen by a tester (a model) on a busy machine, so they are rough. Both are of Python with threads on an overlay, where a read now always releases the GIL.
Cached gets were 35% to 40% slower, and an onlooker beside a busy thread fell from over 10,000 gets a second to about 2,000.

The second comparison of the log's copies in a recovery was not timed by itself. Each bug's page in [bugs/](bugs) has its own cost.
