# A respite held up all of a standby's commits

An independent tester (a model) found it. It came with respites, and no release had it.

**How it showed.** An exclusive transaction of 6 s held up a large commit on the primary, and one on a standby was next in line. During the respite that followed, that standby's small commits gave `outcome_unknown` and `busy`, though the gate was open and the other hosts committed.

**Cause.** The applier slept through the whole respite in one try for the gate, and so read none of its host's messages. Shorter tries would not have been enough, since requests that came after a lock near the front of the line waited for it.

**Fix.** The applier gives a respite in pieces of 50 ms, which is the time that it takes to tell whether the work goes on. The gate times the whole respite across the tries. Meanwhile later requests pass the lock, as they pass one that is far back.

**Cost.** During such a respite, each of that standby's commits may wait for one piece.

Tests: `Respite.AStandbysCommitsPassItsExclusiveTransactionThatGivesOne` fails without the fix. `Respite.AStandbysIsNoLongerThanTheLastHold` checks that the pieces add up.
