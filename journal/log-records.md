# Byte ranges in the log, and how records are ordered

**The problem.** A gateway commit changes two or three pages, by a few hundred bytes. The budget is 4 KB to the device a
commit, checkpoints included. Any committer may stop at any instruction without leaving a hole in the log.

## Whole pages or byte ranges

Both were built. The loser is in commit cb3c877 (`WHARF_WHOLE_LOG=1`; its "whole" pages still drop zero words). Gateway,
S=2, 10,000 commits/s for 32 s on tmpfs, one run each. These are sizes, not times.

| | log bytes a commit | resets | pages checkpointed a commit |
|---|---|---|---|
| byte ranges | about 540 | 2 | about 0.37 |
| whole pages | about 8,100 | 50 | 0.81 |

Whole pages lose twice. They are 15 times the log, and so the log fills 15 times as often, which gives a checkpoint less time
to absorb repeated changes to one page. Their one advantage, a read with no chain, is got back by logging a page whole after
32 entries.

Ranges are whole 8-byte words, found by comparing the page before and after. That was about 8% of the serial section in one profile, and means that
the tree needs no logging code at all.

## Finding a record that is not durable yet

A record waits in its committer's own staging buffer. A reader has a position and needs the address. Options, none built but
the last:

- Write straight into a mapped log file. Each flush write-protects the page, so each commit would fault.
- A shared ring addressed by position. A displaced committer's late store would overwrite the winner.
- A directory from position to address. It needs a search, or a hint table with a fallback: two mechanisms.
- **Every link carries both.** The head, the index buckets and the links inside entries are (position, staging address) pairs,
  changed by a 16-byte compare-and-swap. A lookup is exact and takes no search. It wastes 4 bytes a link on disk.

## What was dropped from the first design

- **Chained checksums.** A record's checksum covers its position and is seeded with a salt drawn at each recovery. Within one
  salt a position is only ever written with one content, so a chain adds nothing.
- **Sealing batches to block boundaries.** Flushes are buffered writes of exact bytes. The probe showed no gain from direct
  writes (47,240 against 46,686 commits/s saturated; p50 1,072 against 1,009 µs at 25,000/s; one 2 s run each), and they
  would need a second copy of the log in shared memory.
- **Spilling big records.** See large-transactions.md: no record is larger than half a segment.

## A wrong guess

We thought that a horizon needed no record of its own, since the next segment header would name it. The simulator showed
otherwise within minutes. A commit's entries drop links below the *live* horizon, and rest on that horizon's carried pages. A
recovery that adopted the commit but started from the older horizon in a segment header served a stale page. Now the first
commit after a reset orders a small reset record before itself.
