# The drop-in's close at exit overran a small signal stack

A tester, which is a model, suspected it.

**Seen.** A handler on an alternate stack of 8 KiB called `exit`. That corrupted the heap, or crashed if the stack had a guard page. LMDB exits, and 12 KiB sufficed for a database of one row.

**Cause.** The drop-in closes its environments on the exiting thread's stack.

**Fix.** With under 32 KiB of an alternate stack left, it warns, and leaves the log to the next opener.

**Test.** `DropInExit.OnASmallSignalStackLeavesTheLogToTheNextOpener`.

**Cost.** Stacks of 12 to 36 KiB, on which the close often fitted, now leave the log too.

**Left.** A handler with `SA_NODEFER`, or a stack with `SS_AUTODISARM`, is not noticed. Nor are LMDB calls that the program itself makes there.
