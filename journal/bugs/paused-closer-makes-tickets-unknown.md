# A paused closer made all older tickets unknown

**Found by** a tester, which is a model. One of two closers was paused at a write. After the next session, `wait` gave `outcome_unknown` for a ticket that had been confirmed, with no crash or copy.

**Cause.** A closer noted the log's progress in the main file after it had stopped being a user. That write came after the other's last close, so the file's time of change made it pass for a copy that was put back.

**Fix.** It writes the note while it is still a user, so a late one makes it the last closer. That costs a last close one more small write.

**A closer that is paused in each of its eight tries** to note the time still makes the file pass for a copy. More slack would let a real copy pass, which gives a wrong answer.
That [no longer costs any tickets](restart-makes-tickets-unknown.md).

**Test.** `History.AClosersLateNoteDoesNotMakeTheFilePassForACopy`.
