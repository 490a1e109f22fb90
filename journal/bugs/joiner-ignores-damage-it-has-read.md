# Gaps in the fixes for damage, idleness and closing

Found by testers, which are models, in trying to break those fixes.

| how it showed | cause | fix | test |
|---|---|---|---|
| Joiners read a damaged record, and then confirmed 20 of 20 commits behind it, which were lost | The check of the index dropped the error | It notes the damage | `LogDamage.AJoinerThatReadsIt...` |
| A deleted log was never put back while an idle handle held the database, and a kill lost its commits | The thread that does so started only with a write | Any handle that may write starts it | `Idle.ADeletedLogIsPutBackByAHandleThatHasDoneNothing` |
| A program that left `main` by `pthread_exit` never ended while another committed | That thread always had more to do | Others' commits do not keep it then | `Idle.AProgramWithNoMainThreadEndsWhileAnotherCommits` |
| Under a limit on file sizes, 2% of first reads failed beside a healthy writer | The reader won the race to flush, and could not write | It then waits a second for another's flush | `Outcome.ANewHandleThatCannotFlush...` |
| Python's `close` returned in silence and left the log, inside a signal handler or beside another thread's `close` | It did not count its own call, or wait for the other | It warns, or waits | `python_closing_test.py` |

**Cost.** Each handle that may write has a thread from the start.
Starting it through `before_transaction` also used up the handle's first check of the shared state, so the first transaction could skip it. `OlderSharedFile.IsNotRead` and `TakesNoCommit` then failed about once in 120 runs. `Tender::start` checks nothing.

**Left.** A database that only idle read-only handles hold is not looked after. Once the handle that copied a deleted log has closed, no other renews that copy; salvage then has the rows.
