# The survivors of a killed crowd were admitted one at a time

Found by the simulator, with `--focus admission --seeds 72000000167` on 0.9.1, and traced by a model. One seed in 1,358 of that focus failed, so a change to the engine had about one chance in seventy of failing CI for it.

**How it showed.** A commit waited 3 s for admission among a dozen threads, each of which stood behind 63 dead tickets. No call failed, since a waiter goes ahead after half of its timeout.

**Cause.** A waiter that saw the queue stand still wrote off tickets only as far as its own. Those in front look most often, so each standstill let in one survivor. A standstill lasts 700 ms while anyone waits for an exclusive transaction.

**Fix.** The write-off goes on to the queue's end, and still stops once it has woken 16 who are alive. So the most that one standstill wakes is unchanged. No real crowd was timed with it.

**Test.** `TicketQueue.OneStandstillPassesTheDeadBehindTheWaiterWhoSeesIt`. With the fix, 7,051 seeds of that focus passed.
