# Erasing a way out of a full disk

## The problem

The known issues had ten rows about full disks, each found by a script that aimed at it. To learn which of them users would meet, a model wrote a random load in Python.
Each history has 30 sessions on one database, on a small tmpfs, ext4 or XFS. A session inserts until it is refused, commits large transactions, overwrites, erases, drops or compacts,
plainly or exclusively. Three sessions in ten are killed at a random moment, and another program takes all free space now and then. Each session first compares every row with a model.
A history fails when an open, an overwrite, an erase, a drop or a checkpoint is refused.

| code | histories | failed | refusals |
|---|--:|--:|---|
| 0.9.1 | 40 | 28 | 22 long erases, 3 compactions, and a small erase, an overwrite and an open. In 9 the log had no room |
| with rules 1 and 2 | 36 | 13 | In 11 the log had no room. Two were compactions beside a stuck layer, which report that by design, and no longer count below |
| with all three, and overwrites that grow | 34 | 2 | In both a closer had been killed just after it removed the log, and the other program then took that space |

The seeds were the same in each row, but the kills go by the clock.

The final code also ran 27 histories on ext4 and XFS with 336 power cuts, and lost no commit. Four of those histories ended with no room for the log. In those of an earlier run that we traced, a cut had come while the space changed hands.
Our first such run cut no power at all, since bash drops the number from `1<>` when it exports a function.

## The rules

1. **The last free pages are for erases.** A long erase builds before it frees, so something must be kept for it. [The bug](bugs/long-erases-were-refused-on-a-full-disk.md).
2. **Work that frees room never waits behind work that needs it.** Ranges are erased past a stuck layer, and [every kind of commit](bugs/queued-drop-makes-no-room.md) first does what is queued.
3. **Room that the database has is not left free.** [The bug](bugs/sessions-leaked-the-headroom.md).

| question | chosen | instead of |
|---|---|---|
| What to keep for an erase | Eight free pages in stored groups. They survive a close, a crash and a copy, and need no new state | More reserve, which tight steps and every borrowing erase use up. Or the borrowed group by its number, which a later session cannot tell from one with rows |
| Which commits must leave them | Those that say so: transactions, batches, loads and merges | All but erases. A compaction's last step gives up free pages, and would be refused |
| When a large commit drains first | When the disk has lately been full, or `statfs` shows little room. A quota does not show there, so under one a session's first large commit can still be refused | Building it again after a refusal. Its counters and its feed's events are noted as reads during the build, and a mistake there would be a wrong answer |
| How the headroom changes hands | A sixteenth at a time, with a sync for each | All at once, and taking the rest back. That was built first, and 3 of 40 histories still failed, each after a kill in that moment. Then eighths, which the third row above had: with what the log had left of the piece before, one power cut lost more than its spare segment |

## What stays

- **Space cannot pass between two files without being free.** XFS clones no unwritten extent, and ext4's `EXT4_IOC_MOVE_EXT` needs a donor that has blocks already. So a program that takes every freed block at once still wins, and so does root's used reserve on ext4.
  A cure must put the log inside the main file, or keep it beside a closed one. The first is a new format, and the second ends the promise that a closed database is one file. Neither was built.
- **A large file that shares its blocks** needs a new block for each that it overwrites, so no reserve is enough. Unsharing it in the background would double its space unasked.
- **Six stuck transactions on one table** take the last place. A drop could go as a small commit if no layer set had names. That was not built, since it takes named steps to show the stop at all.
- **Paused processes** are [as before](stops-that-stay.md), and so is [a fed table](bugs/feed-never-expired-on-a-full-disk.md).
