# A paused first opener of a closed file stops every open

A tester, which is a model, found it (`admitted/paused-first-opener-stops-all-opens`). The first opener holds an exclusive lock, which nobody can take from it. The bug is still open.

## What was built

If the file is durably closed and has no side files, the opener starts the session *aside*, without that lock. It is about 150 lines of the engine, on the branch `start-aside`.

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

- `Onlooker.WaitsForNoPausedFlusherOrFirstOpener` fails. It stops its child at `open.recovering`, which this path does not reach, and a test of backups does the same.
- Only the suites `processes`, `pager` and `platform` and a fifth of `operations` were run. Every seed changes, and the other planted bugs were not hunted again.
- A planted bug that leaves out step 4 survived 1,500 seeds. The last check of the log's name may make that step needless, or the search may be too weak there.
- No seed was aimed at a restore or a salvage that overtakes such an opener, and no tester has tried it.

## What it would leave, and cost

An opener still holds others up if it is paused as it creates or recovers a database, clears away side files, or overtakes another. While one stays paused with the turn, each open that finds no user waits 250 ms.
If it is paused in step 2, each first opener also compares the main file with the disk.
