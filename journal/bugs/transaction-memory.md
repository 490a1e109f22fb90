# A transaction's memory grew with what it had done

Found by a tester, which is a model. A transaction that read ten keys 3,000,000 times grew by hundreds of MB. So did one that put 1 MB and rolled back to a savepoint, 500 times.

**Cause.** Every read was noted anew, and the arena that holds the writes was freed only as a whole.

**Fix for reads.** Past 1,000 notes, a finished one is looked up among the earlier ones. If its keys and leaves are the same, the next read takes its place. So validation has
the same set of reads as before. Cursors had the same fault, in their stretches and their courses, and have the same cure.

**Fix for writes.** A savepoint marks the arena, and a rollback frees all above the mark. So nothing that survives a rollback may lie there:

| what could | now |
|---|---|
| a row or range that the rollback puts back | it keeps its old node |
| the entry of a table that was first written after the savepoint | it is removed |
| the name of a table whose drop is undone | it gets the old one back |
| a cursor's key and value, which last until it moves | each cursor says which bytes it shows, and only what lies above those is freed |

The bytes of `peek` last only until the next call, which a rollback is. A value that is overwritten with no rollback stays, and counts towards `limits::transaction_bytes_max`, as before.

**Cost.** About 0.1 to 0.3 µs for each read past the 1,000th of a write transaction, measured on a busy machine, and one allocation for each of its cursors. To remember every read doubled the time of a million,
so only every 32nd is remembered until repeats are common.

**Tests.** `Memory.*`. The API's and the bindings' tests and 9,900 simulator runs also passed with freed memory overwritten at each rollback.

## A cursor that had moved kept it all

Found by another tester, also a model: `rollback-keeps-memory-beside-a-cursor`. A transaction stepped a cursor over its older writes between each put of 1 MB and its rollback, and grew by 500 MB. So did the drop-in, if a nested transaction was aborted with its cursor open.

**Cause.** A cursor noted the version of the writes at its move, and not its row's. The drop-in ended a nested transaction's cursors after the rollback.

**Fix.** A cursor notes the addresses of its key and value. A version in each row would have cost 8 bytes a key. The drop-in ends the cursors first.

**Tests.** `Memory.AlsoIfACursorHasMoved*`, `Memory.ACursorKeepsTheValue*` and `DropInPointers.AnAbortFrees*`.
