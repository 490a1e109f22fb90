# A paused first opener of a closed file stops every open

A tester, which is a model, found it (`admitted/paused-first-opener-stops-all-opens`). The first opener holds an exclusive lock, which nobody can take from it. The bug is still open.

## What was built

If the file is durably closed and has no side files, the opener starts the session *aside*, without that lock. It is about 150 lines of the engine, in commits 89955449 and 6ac81ce5.

| | the opener | because |
|---|---|---|
| 1 | Takes a *starting turn*, a byte lock. Others wait for it for 250 ms or half their timeout, and then become first openers or join | It only saves work. Safety does not rest on it |
| 2 | Syncs the main file, and holds a second byte until it knows that this has succeeded. After a failure it becomes a first opener | The kernel reports a failure once. So a first opener that finds that byte held writes again whatever the disk lacks |
| 3 | Creates the log and the note with `O_EXCL`, and builds the memory | However late it comes, it then replaces no file of another session's |
| 4 | Takes a newcomer's two locks | Every later first opener now ends this session or joins it |
| 5 | Checks that no other handle starts, joins or is in a session, and then that the marks are the same and its log has its name | An earlier session is still there, or has removed that log or recorded another name |
| 6 | Vouches and attaches as any newcomer does, checks the names again, and makes the door | |

If a step fails, it lets go of what it has made, and opens as before.

## What held

- The script passed. So did a test that stops the opener at eight steps, while a worker commits and then stays, closes or dies.
- The simulator got a focus that pauses openers, and accepted no `busy` for a pause with the starting turn. 3,282 seeds of it passed, as did 2,000 with onlookers and 1,626 general ones.
- Its model must begin an epoch when the first handle attaches to such a session, which may be a joiner. Until it did, it reported wrong reads.
- A planted bug that leaves out the checks of the marks and names was caught in 45 seeds. Six older planted bugs of opening were still caught.

## Why it is not in the engine

It was put in (commit 89955449), and taken out again. A tester, which is a model, found these:

| seen | cause | cure |
|---|---|---|
| A confirmed row was unreadable after a remount, 3 times of 3 | The disk failed to store a fresh copy, and the opener was paused after its sync had taken that error. It woke past its timeout and gave up, which dropped the second byte. Its overtaker took that for a success | Keep the byte past the timeout, until this opener or another has made the failure good. With that, the script passed once |
| Beside an opener that was paused in its sync, each open of 1.5 GB took 3.9 s, with a timeout of 0.5 s | Each compares the whole file with the disk | It can only give `busy` at its timeout (commit 6ac81ce5) |
| An overtaken opener that was paused again deleted a later session's note | It removes that by name, as a closer does | None was tried |

- The planted bug `upgraded_header_passes_for_durable` survived 1,000 seeds. Forty others of opening and closing were caught.
- A planted bug that leaves out step 4 survived 1,500 seeds. The last check of the log's name may make that step needless, or the search may be too weak there.
- No seed was aimed at a restore or a salvage that overtakes such an opener.

## What it would leave, and cost

An opener still holds others up if it is paused as it creates or recovers a database, clears away side files, or overtakes another. While one stays paused with the turn, each open that finds no user waits 250 ms.
If it is paused in step 2, each first opener also compares the main file with the disk.
