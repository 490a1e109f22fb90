# SQLite's locks, checkpoints and busy handlers, once more

Testers, which are models, found that the VFS still differed from SQLite in four ways that harm an unchanged program. The figures are from three cores of a busy guest, on tmpfs.

## Checkpoints

| a passive checkpoint that cannot make the file whole | verdict |
|---|---|
| The text `1`, or `busy` | A reader by name misses the first, and `sqlite3_column_int` reads the second as 0 |
| Always an error | It breaks the many programs that run one by habit |
| Leave it to SQLite, and enter WAL mode as the pragma runs | Built first. SQLite ignores a failure of the statement that enters it, so a refused lock gave a row of zeros |
| **Enter WAL mode as it is prepared, and fail if that does not work** | Chosen |

`FULL`, `RESTART` and `TRUNCATE` still fail where SQLite would give a busy row. On SQLite they succeed beside an idle process, so programs copy the file without a look at the row.

**A child that closes before its parent leaves by `_exit`** still leaves the log. That close is not the last, and the parent may yet commit. To fail it would fail every forked worker's close, and a closed mark is safe only when nobody is attached.

## Locks

| for a query that began before a rollback mode was announced | verdict |
|---|---|
| Announce in the pragma | It leaves the query that was running, and attached files and forked children hear no pragma |
| Every query locks | [Forty times slower](sqlite-true-answers.md#rollback-modes) in a crowd |
| Wait for every older snapshot | A backup would hold up `BEGIN EXCLUSIVE` |
| **The query flags its snapshot's slot** | Chosen. A query took 1.5 µs before and 1.5 to 1.6 after. Transactions inside `BEGIN` need no lock any more either |

A flag names its handle, so it ends with that, whoever takes the slot next. A reader looks for the announcement again after it has set the flag, which also covers one that was paused in between.

| for connections in WAL mode | verdict |
|---|---|
| Exclude them like any other | A tool that sets `MEMORY` by habit would stop a service's commits. On SQLite its pragma fails, and it stops nobody |
| Answer `wal`, and lock nothing | Lock libraries ignore the answer |
| **Refuse the pragmas that SQLite refuses** | Chosen. A program that works on SQLite meets neither refusal |

## Two files

An order among files does not help, since a write must wait in any order. Detecting cycles needs a word for each waiting holder. So a query never waits while its thread has another turn, and a writer that must wait gives up its thread's tentative turns.
A query that has led to a write still gets a short wait, because the transaction ahead of it commits its files one by one. The first table has 10 ms of polling.

| transactions of 8 processes in 3 s, and how many failed | SQLite | before | after |
|---|--:|--:|--:|
| write either file, then read the other | 3,252, 0 | 9, 2 | 3,512, 0 |
| read either, then write the other | 4,996, 0 | 2,036, 0 | 5,521, 0 |
| a mixture of those | 3,935, 0 | 11, 0 | 4,466, 0 |
| read and write both, in one order | 3,584, 49,976 | 3,004, 0 | 2,976, 0 |

Polling lost to the second file's own line. These are single runs on a busy machine:

| that query's wait | refused, in one order beside 3 writers of the second file | transactions in 3 s, when one query leads to a write on either file and then only reads the other |
|---|--:|--:|
| 10 ms of polling | 48 of 783 | 556 and 622 |
| 100 ms in the line | 0 of 3,231 | 65 |
| **100 ms in the line, or 10 ms if no write followed it the last time that it had another turn** | 0 of 5,367 | 314 |

## Busy handlers

| for a handler that may not return | verdict |
|---|---|
| Keep the wait's state in the connection | A jump still abandons a place in the line |
| Wait on another thread | That thread could get the turn for a caller that has gone |
| Return `SQLITE_BUSY`, and let SQLite call it | A query would fail when the handler gives up, for want of a turn that it may not need |
| **End the try, and call it from a frame that owns nothing** | Chosen |

SQLite's own timeout is still called inside the wait. No call tells the two apart, and `PRAGMA busy_timeout` would reset the handler's count. So a trial finds where a connection keeps its handler, which is then only read.

A waiter that left the line after each try would starve behind those with timeouts. So it stays for as long as the line moves. With two such writers beside six others, they made 363 and 452 transactions, against 383 to 455, and none failed.

SQL on rows crashed and hung in the same programs. Its waits are for locks in the middle of a statement, and cannot be tried again from outside. So there the handler stays inside the wait, with this library's thread-local state put aside for other fibers.
Ruby's exception is caught with `rb_protect`, which ends the wait as a refusal would, and goes on once the statement has ended. A `longjmp` out of a handler in C is still unsafe there.
