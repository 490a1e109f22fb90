# A SQLite writer with an open query waited behind all the readers

`sqlite.Locks.AWriterWithAnOpenQueryOutwaitsThemToo` failed once under AddressSanitizer on a busy machine: the write succeeded, but only after all 48 readers. A model traced it. With eight copies on one core it failed 5 of 16 runs, with its pause at 100 or at 400 ms.

**Cause.** That writer [repeated a try of 0.5 s](sqlite-readers-refuse-the-only-writer.md). Each spent 0.25 s in the line. On a busy machine readers skip the line too, so one of them was already the gate's heir. The writer could become the heir at the next hand-over, but its try ended before the one after that.

**Fix.** After a slow try it waits in its place, by its busy handler, for four times as long as it has waited so far. Then it makes a short try again, which fails at once if a writer has the turn.

**Test.** `sqlite.Locks.OnceTheyHaveHeldItUpItWaitsInItsPlace`. It fails without the fix.

**Cost.** A write that readers have held up can wait that long for a real writer, within its timeout, and be refused once that one commits.

**What remains.** All who have left the line compete to be the heir, and the engine does not prefer one that passes. So under the same load the old test still failed 1 of 32 runs, and `BEGIN IMMEDIATE` once came after 33 readers. That needs a change in the engine's gate, which was not tried. The known issue `sql/starved-writer-waits-behind-readers` shows it, on 0.7.2 too, with a pause in place of the load.

**The tests' helper** assumed that its readers stay in order, which the line does not promise on a busy machine. Its handler also never slept, so each reader's time was always up, and such a waiter tries an open gate out of turn. Now they join one by one, ask for time as a busy timeout does, and each stays in its handler until the one before it is served. The crowd and the expectations are the same. With `passes_tentative` off, three of its four tests fail, and without the repeated try the other does.
