# One mode, one `begin` and one `settle`

Models made the review, the change and the measurements.

## The problem

A review of 0.7.3 found that a host's role had no single home. Nine predicates appeared on 125 lines, and `may_be_replaced` was inferred from two counters of fresh reads.
Seven files each decided whether a commit might be acknowledged, and the engine had nine `begin_` functions. Five known wrong answers lay in the gaps between them:

- A program of 0.7.1 answered and committed on a replaced primary, since the shared memory's layout version had not changed and the files had no flag.
- `role()` said `primary` for good on a quorum's host whose relay had died.
- After a crash, local backups, the feed's status and onlookers could lack commits that the host had shown. So could any local read, if its disk was put back.
- Onlookers of a replaced lagging primary gave old rows.
- An onlooker showed a commit that had one copy, and a backup of a read-only disk had one that was never stored.

## The mode

`NodeMode` follows from the last trailer and one word of the session, which starts at zero. So "shut" needs no code to begin it, and a crash at any point leaves the next session shut.

| option | verdict |
|---|---|
| Store the mode in the shared memory | No. Whoever indexes a record changes the settings, so a stored mode would need a second atomic step |
| Make the write gate part of the mode | No. The gate is a fence with a tenure, and changes in the middle of an election while the way of confirming stays |
| One flag for "opened" | No. A lagging primary that has passed its roll call can join a quorum in the same session, and has then had no round. There is a flag for each |

Three predicates stay, as ranges of the ordered modes, since the log, the history and the commit each ask only one of those questions. `is_node` is still one load, which is all that a lone database pays.

## Old programs

| option | verdict |
|---|---|
| A flag in the identity | No. It is written once, and a lone database would never lose it again |
| A flag in the in-use mark alone | No. A database joins in a live session, where a paused process may write that mark again without the flag |
| A flag in openings and in both marks | Chosen. Joining is itself an opening, so it is atomic with the flag. A first opener, who is alone, adds it to the mark of an older member's files |

## Onlookers

An onlooker cannot see the session's word. A note in a file would outlast a crash, and would be put back with the disk. A byte lock does neither, so the relay holds one.
It is exclusive, so that a user who can only read cannot forge it. The onlooker reads it before the files, or a relay could catch up and lock between the two.
The cost is that onlookers on a member stop while its relay is down, though the session may be open. To let any handle hold the lock would have put it into the parking of locks, for a rare gain.

The lock is not enough with a quorum. The writers hear of a confirmation up to 0.1 s before the log shows it, so an onlooker also waits while the log ends in a tail.

For a commit with one copy, [no answer is right](bugs/reader-shows-a-commit-that-vanishes.md), and a refusal had been tried and undone for its cost. It is back, and now waits while a writer may finish the flush.
The simulator had excused the wrong answer, by resting its rot whenever an onlooker read the tail. That rest is gone. The planted bug survived 3,000 seeds of the existing scenario, and is caught at seed 31 of a new one.
The new excuse for `busy` was too narrow twice: the recovery may come during the call, and a crashed copy may be put back.

## `role()`

| option | verdict |
|---|---|
| The relay stamps the time at which it last heard a majority | No. It is wrong for as long as the stamp counts, and clocks differ between time namespaces |
| A round, with the handle's timeout | No. A health check would hang for the whole timeout on a dead relay, and a handle with no timeout would never see a primary |
| A round, for at most 1 s, and no wait while an overdue one is unanswered | Chosen |

The Python and SQLite bindings asked for the role before each transaction, only to learn whether the database is lone. They now use a call that takes no round.

## `settle`

Its wrappers differ in how a commit is named and how a failure is reported. Two differences between the old paths were kept on purpose.
A read of commits that are already confirmed looks at no file. And a close with nothing to wait for does not check the files' names: if the log was deleted, its last checkpoint is what saves the commits.

## Cost

One thread's processor time on a lone database in memory, as the best of 40 rounds, in five alternating runs on a busy machine. The ranges show that machine's drift.

| | before | after |
|---|--:|--:|
| `update` of one row, µs | 15.4 to 21.9 | 15.2 to 20.8 |
| `begin` and `commit`, µs | 15.0 to 21.7 | 14.9 to 20.1 |
| a snapshot and a get, ns | 189 to 359 | 186 to 316 |

## What was not removed

The table of 1,021 words that bounds each process's doubts stays. Without it, a process that once had a doubt would lose its local reads whenever another process had one, which is usual on a host that is cut off.
Its bug was that an undone commit never looked settled to a new handle. A round now settles that for the whole session.

A planted bug that skips `settle`'s test for damage survived 3,000 seeds, and was not kept. Ordinary tests guard that step and the check of the files: 19 fail without the first, and 9 without the second.
