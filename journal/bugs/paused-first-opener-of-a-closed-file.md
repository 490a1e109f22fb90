# A paused first opener of a closed file stopped every open

A tester, which is a model, found it (`admitted/paused-first-opener-stops-all-opens`). The first opener holds an exclusive lock, which nobody can take from it.

## Fix

If the file is durably closed and has no side files, the opener starts the session *aside*, without that lock.

[protocol.md](../../docs/internals/protocol.md#starting-aside) has the steps, and why they are safe.

## Tests

- The script passed, and now pauses an opener beside a leftover log. `Opening.AStoppedFirstOpenerOfAClosedFile*` stops the opener at eight steps, while a worker commits and then stays, closes or dies.
- The simulator got a focus that pauses openers, and accepted no `busy` for a pause with the starting turn. 3,282 seeds of it passed, as did 2,000 with onlookers and 1,626 general ones.
- Its model must begin an epoch when the first handle attaches to such a session, which may be a joiner. Until it did, it reported wrong reads.
- A planted bug that leaves out the checks of the marks and names was caught in 45 seeds. Six older planted bugs of opening were still caught.

## Not shown

- A planted bug that leaves out step 4 survived 1,500 seeds. The last check of the log's name may make that step needless, or the search may be too weak there.
- No seed was aimed at a restore or a salvage that overtakes such an opener.

## What is left, and the cost

An opener still holds others up if it is paused as it creates or recovers a database, clears away side files, or overtakes another. While one stays paused with the turn, each open that finds no user waits 250 ms.
If it is paused in step 2, each first opener also compares the main file with the disk. A tester saw that take 3.9 s for 1.5 GB, with a timeout of 0.5 s, so it now gives `busy` at its timeout.
