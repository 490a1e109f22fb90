# The benchmark's workers starved their own start

**Found by** a model that looked into why 4,000 workers fall behind at their first commits.

**How it showed.** A run of 5 s with 4,000 workers on four shared cores took 85 to 200 s, with about 2,000 processes runnable.

**Cause.** Each worker that had opened the database looked for the starting time every 10 ms, and so took the cores from those that were still opening. The start then came 30 ms after the last had opened, however many had to hear of it.

**Fix.** They sleep on a futex, and get 0.1 ms more notice for each worker. That run takes 26 s.

**Test.** None, since it shows only as time. Earlier figures for the first second of thousands of workers may have been too high for this reason.
