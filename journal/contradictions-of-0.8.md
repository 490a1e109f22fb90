# Where 0.8's documents disagreed, or promised less than 0.6's

A model listed 29 disagreements and 42 weakened promises in 0.8.0. Another checked each against 0.9.2, by reading the documents. It did not run the cases again.

## Disagreements

| what | verdict |
|---|---|
| A backup of a disk that turned read-only, an onlooker after a crash in a flush, a `chmod` after a crash, `cp` over a live database, and commits after the log was deleted | operations.md was out of date, and is mended |
| `outcome_unknown` for a call that commits nothing, what clocks decide, and the bindings' longer waits | promises.md left those out, and now names them |
| Who may commit, what a failed call on records has changed, what C lacks, what old releases open, and "prints of pages" | Mended on their pages |
| A watch that misses a change, damage to the last flush, a crowd at the log's cap, SQLite's checkpoints, full voters, and losses among the lesser known issues | The bugs were fixed in 0.9, and the pages agree |
| A child's close, file watchers, a deferred commit that waits for growth, and programs that run "unchanged" | They stay, and are among the known issues |
| A relay that restarts "at any moment", a replaced primary's readers, an "unchanging" snapshot of records that expire, and going back to 0.6 or 0.7 | The same page or the limits give the exception |
| Node's `TypeError` for a commit inside a body | node.md is right. The changelog's words are of an old release |

## Weakened promises

| what | verdict |
|---|---|
| Its own live copy over a database, damage to both copies of the last flush, a watch after a put-back, a stranger's `db-wal`, a feed that expired early, a dropped coroutine, and a lagging primary that ran on without its relay | They excused bugs, which 0.9 fixed. What is left of each is a limit with a proof, or in the README |
| User namespaces, full disks, a watch from `update_many`, a forked child's refusal, a reader's lock, SQLite's checkpoint, import and 30 s on a standby, slow takeovers under overload, and a loop that a copy holds | They excuse bugs, which are among the known issues |
| An onlooker after a crash within a flush | It cannot tell that from a durable commit with one bad copy. The wait was missing from promises.md, and is now there |
| Backups of unsure commits, `compact` beside a log that is needed, `--replace` for a forgotten history, times after a step of the clock, ambiguous restores, second headers in a load, a quorum of one, a lagging primary's roll call, local reads after a restart, and deferring after a failover | Each is a refusal that replaced a wrong answer or a loss |
| The six limits of files and file systems | [Each has a proof](limits.md) |
| Calls inside `update_many`, epochs, threads, filters, upgrades, records' `put`, the C API, and the caps on kept logs | They are changes of design, which their pages state |
| Figures of older releases, SQLite's shared flushes, and crowds of programs with threads | They are matters of speed. performance.md names the release of each figure |
| A damaged catalogue of a file last written by 0.5, and `exit` from a signal handler in the drop-in | They are refusals or leave the log, and lose nothing. They were not looked into again |
