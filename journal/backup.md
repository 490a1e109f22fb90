# Backup, restore and waiting: what page stamps can and cannot tell

Every page carries the position of its last change. That makes an increment, and "has this changed?", look free.

## Increments

| option | for | against |
|---|---|---|
| ship the log | reads only the changes | the log resets every few seconds, so a backup would have to run always |
| a bitmap of changed pages | reads only the changes | one more durable structure on the checkpoint's path |
| **read every page, store the newer ones** | no cost between backups; verifies every page | an increment reads as much as a full backup |

Only the last was built. Stamps mislead it in two ways.

- A bulk load stamps all its pages with the position at which it began. A backup taken meanwhile does not hold them, and
  the next increment would take them for old. With the guard off, the simulator fails at its 54th seed. Recording each
  load's start would be exact, but changes the catalogue's format for a rare case. Instead a backup that overlaps a load
  makes the next increment store everything.
- A plain copy of a database keeps its identity and reuses its positions. No order of positions can tell the two histories
  apart. So an increment carries a digest of the pages that it leaves out, and restore checks it.

## Restore

A restored file gets a new identity, so that no old log or increment fits it. The hard part is that a database is two
files and a rename moves one. Renaming first leaves a new file beside a foreign log; emptying the log first destroys a
crashed target's commits. So restore first opens and closes the target, after which its log is of no value.

## Waiting

| option | misses a change that was undone | wakes for a neighbour | cost to committers |
|---|---|---|---|
| compare values at each wake | yes | no | none |
| compare the leaves' stamps | no | yes | none |
| a table of watched keys in shared memory | no | no | a lookup in every commit, and a dead committer's notice is lost |
| **read the log's page lists, and compare rows across each commit that touches a leaf** | no | no | none |

Idle watchers later turned out to be dear, so committers now ring an alarm for a watched page ([turn.md](turn.md#watchers-bursts-and-slow-bodies)).
The last works only until a checkpoint passes the waiter. Then it falls back on stamps, and says that the change is
only possible. In 400 simulator seeds, whose logs reset every few commits, 2,420 wakes were certain and 714 possible.
Beside a small gateway run (8 processes, 4,000 commits/s, files in memory, a busy machine), `wharf-wake-time` saw 2,000
changes, all certain, at a median of 39 µs and a 99th percentile of 256 µs after the commit returned.
