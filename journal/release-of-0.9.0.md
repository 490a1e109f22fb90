# The release of 0.9.0

This describes 0.9.0 before [a round of fixes](bug-round-of-0.9.0.md), which found losses that were not known then.

**No known bug lost data or gave a wrong answer. Most speed targets are missed.** The engine and the relay had last changed in ad7df3d2, which the independent checks ran on. The timing and the last seeds are of 942318d6, two fixes earlier.
All who checked were models. [performance.md](../docs/performance.md) has the figures, and [known-issues.md](../docs/known-issues.md) every open bug.

## The checks

| check | result |
|---|---|
| [Every interface against the promises](final-check-of-0.9.md) | Clean in 3.7 million commits and 382 faults, on one host and three |
| [A million new seeds](search-of-0.9.0.md) | **Missed.** 620,000 ran. None lost a row, and three lesser violations are open |
| Every planted bug | Caught |
| [The fault scripts](fault-scripts-of-0.9.0.md) | `rank-1` is right. `stay-right` has 493 right and **3 wrong**, after 13 set-ups were mended. Two are stops, and one needs a quiet machine |
| [Files, backups and archives of every release](check-of-0.9-last-cures.md) | They open whole |
| [A newcomer](newcomers-trial.md) | **Failed** at first, twice. The mended guide was followed only by its mender |

## The targets

| subject | met | missed, or not shown |
|---|---|---|
| SQL | p99 of 3 ms at 25,000/s, but on 10 GB; 80,000/s; refusals in `shop`; a lone commit, a point query and `count(*)`; the suites of Django and SQLAlchemy | ORM style; 5 and 2 times SQLite on hot rows; refusals in random mixes; Python and Django; scans; 40 GB; a migration of 5 GB |
| hosts | 1,000 failovers with nothing lost; a failover in 0.7 s and 10,000/s in SQL, both only on one machine | Both p99s and both saturated rates; 25,000/s in SQL; five hosts and twelve followers; the failover on real machines |
| speed | Two cores and unprivileged busy cores hold the rate; a quota of four cores | The headline's twice the floor; p99 on two cores, busy cores, the cloud volume and with 200 processes; the cloud volume on four cores; every saturated rate; the feed; gets from 32 readers |
| overload | 48 processes at twice their load; 2,000 opens; no gap beside a bulk load | 2,000 processes, by a point; [the half hour](half-an-hour-of-everything.md); 4,000 workers; short-lived programs; the aged file; a voter's files; 30 known issues at most |

[Where the time goes](where-the-time-goes.md) says what stands in the way on one host, and [its sequel](where-the-time-goes-on-three-hosts.md) on three.

## Promises that changed last

- A file that is shorter than it should be [refuses writers](unfinished-copies.md). A copier that sets the length first stays a limit.
- After a crash the page cache is kept [only on ext4](fresh-copies.md#the-count-of-failed-write-backs), whose count of failed write-backs is a new assumption.
- By default [no SQL reader moves](sql-first-read.md#by-default-no-reader-moves) to a later snapshot, which slows contended applications. Under `many` one still can.

[The changed tests](changed-tests-of-0.9.0.md) have a page of their own, with who judged each. Three became weaker or narrower.
