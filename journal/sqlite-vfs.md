# Running SQLite's programs: one writer, a fair line and shared flushes

Wharf's users are those who meet "database is locked". A small service that was ported by hand ran 4 to 7 times faster, but its 63 lines became 161.
So SQL had to work without a rewrite.

All figures are from a 32-core guest whose load was 20 or more from other work, with syncs of 0.3 to 4 ms. Two runs of one build could differ by a factor of two.
Nothing was measured with idle cores.

## Where SQLite meets Wharf

Three prototypes came first, on the gateway's transactions in SQL with 48 processes. SQLite itself made 490 to 1,460 commits/s.

| design | commits/s | verdict |
|---|--:|---|
| a VFS with optimistic pages | 3,920 to 5,570 | `COMMIT` can fail, and Django does not retry: 58% of its requests failed |
| virtual tables on rows | 7,600 to 9,940 | No `ALTER TABLE`, indexes, triggers or upserts, so no migrations |
| a VFS with an exclusive transaction that starts from commits that are not yet durable | 3,270 to 4,350 | Chosen: it alone runs existing programs |

## A plain BEGIN

SQLite asks for a read lock first, and by the time that it asks to write its snapshot is stale. On its own files, over 98% of such transactions were refused in a crowd.

| option | verdict |
|---|---|
| Take every `BEGIN` as `IMMEDIATE`, as the prototype did | A report or an idle connection stops all writers, which WAL mode never does. Transactions that only read run one at a time |
| The same, with a thread that gives the lock up | It needs a mutex around every read, and a paused process still holds the lock |
| A *tentative* hold that waiters clear after 0.25 s | Chosen. It is one bit of the gate's word and one swap, and covers pauses too |
| Also remember which first queries have never led to a write | Chosen. Eight processes made 83,000 to 208,000 read transactions/s, where the line carries under 3,000. A query that writes for the first time after 64 reads can be refused once, as on SQLite |

A first version remembered any refusal, to take the turn on SQLite's retry. The next plain read of the schema then called the busy handler too.

## The line

Waiters used to be woken all at once. With 48 writers that each hold the turn for 1 ms, the prototype spent 2.2 to 2.7 ms of processor time on a commit, and its longest wait was
0.6 to 0.8 s. With the line those are 1.2 ms and 0.13 to 0.2 s. The two were not run side by side.

| those near the front, with 48 quick writers and no idle core | commits/s in three runs | CPU for each, µs |
|---|--:|--:|
| two are woken early, and spin unless the cores have lately been taken (chosen) | 2,420 to 2,660 | 400 to 460 |
| none is woken early | 2,270 to 2,530 | 400 |
| two always spin, yielding | 1,910 to 2,630 | 530 to 600 |
| one always spins, without yielding | 1,790 to 1,860 | 720 to 740 |
| two do | 1,520 to 1,550 | 960 to 1,010 |

I had expected hard spinning to win, since the gate stood open for 40% of the time. It takes the core that the holder needs. Each variant differs from the chosen one only in
`awake_behind_front` and the test of `Spinner::is_allowed`.

SQLite does not tell a VFS its `busy_timeout`, and the prototype turned 0.1 s into 90 s. Running `PRAGMA busy_timeout` from inside a lock would show in the program's traces and authorizer.
But SQLite's handler sleeps through the VFS, so we call it, skip the sleep, and spend that time in the line. Timeouts of 0.1 s and 1 s took 103 ms and 1,006 ms.

## Pages as rows

One run of each, before the last change below:

| layout | file, for SQLite's 64 MB | point reads/s | scans/s | 48 writers' commits/s |
|---|--:|--:|--:|--:|
| rows of 4,096 bytes, each in a value page of its own (chosen) | 93 MB | 89,000 | 19 | 2,380 |
| rows of 2,000 bytes, two in a leaf | 96 MB | 67,000 | 14 | 2,270 |
| rows of 4,096 bytes in leaves of 16 KiB, as the prototype had | 115 MB | 83,000 | 15 | 1,660 |

The first also suits a database that was made with the default geometry. Its fault was that each change freed a page and logged a whole new one (262499c).
A value of one page is now edited in place and cached as a leaf is, which logs under a fifth as much for a small change. By itself that gave 48 writers 2,030 to 2,330 commits/s, against
1,930 to 2,160. What it does to reads was lost in the noise.

## Why a crowd gets 2 to 9 times SQLite's commits, and not 10

[sqlite-turn.md](sqlite-turn.md) has a later budget, on idle cores.

The target was ten times SQLite at `FULL`. That rate is one commit for each sync, and ours is one for each turn, so the ratio is the disk's. With syncs of 0.3 ms, an early build made
2,380 commits/s against SQLite's 3,550. A turn took about 430 µs:

| | µs |
|---|--:|
| waking the next writer, with no idle core | 185 |
| SQLite's own work | 105 |
| reading 12 pages, since SQLite drops its cache after another's commit | 65 |
| putting 4 or 5 pages | 11 |
| ordering the commit | 62 |

SQLite at `NORMAL` needs 45 to 70 µs for everything, because it is unfair: one process keeps the lock for seconds, with warm caches. Fair turns run each transaction on a cold core.
SQLite's own share thus caps this design near 9,500 commits/s. The profile of ours is flat, and mostly waits for memory. Not tried: having the next in line refresh its hot pages
while it waits, which might save 35 µs. More needs rows, not pages.

## Traps

- When several files commit together, SQLite ignores errors from `SQLITE_FCNTL_COMMIT_PHASETWO`. A failed commit passed for a success until we committed in the first phase there.
- A large commit's drain waited at the gate behind the next writer, so `commit_and_read` now drains before it lets go.
- A last close read 8 MB of empty log. Without that, a session of one commit takes 9 ms of processor time in place of 21. SQLite's takes under 2.
  Keeping the handle open after the last connection would hide the rest, but programs copy and delete the file once they have closed it.
- A preloaded library that links SQLite would bring a second copy into programs that have their own. So ours links none, and stands in for `sqlite3_open`.

## Other people's tests

Each ran on files, once plain and once preloaded.

| suite | tests | result |
|---|--:|---|
| Django 5.2.9, all but GIS | 18,121, of which 1,785 skip | The same 32 failures on both |
| SQLAlchemy 2.0.44: dialect, engine, sql and orm | 19,334, of which 1,015 skip | The same one failure on both |

CPython 3.11's `test_sqlite3` ran preloaded, mostly in memory. One of its 436 fails, which expects a reader to block a writer.
Our own tests also pass on SQLite 3.54, and better-sqlite3 12 works with the extension. In 60 power cuts on ext4, XFS and btrfs, `integrity_check` passed each time. No
commit was lost that had been acknowledged, or seen by a transaction that had since rolled back.
