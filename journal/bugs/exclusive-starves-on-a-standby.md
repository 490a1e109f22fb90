# An exclusive transaction on a standby got no turn

An independent tester (a model) found it.

**How it showed.** Eight programs on the primary took turns of 20 ms. One on a standby gave `busy` after 10 s, and so could a large update.

**Cause.** An applier serves a whole host, so it waits only 50 ms at a time. Each such wait took a new place at the end of the line. A large request got only those 50 ms whenever the gate was shut as it began.

**Fix.** Each request for the gate takes its own place as it comes, and keeps that between the waits. One place for the host would have given its 200 writers one turn in each round of the primary's. Requests behind one that is far back go ahead of it.
A large request gets all its time once the applier has seen the gate change hands.

**Cost.** A standby's turn takes a round trip, and the primary's writers now wait for each of those that came before them. With twelve writers on each, in memory on a busy machine, the primary's made 1,415 and 1,711 commits a second
and the standby's 120 and 146. Now they make 688 and 724, and 668 and 699. That is 12% and 23% fewer in all.

Tests: `Forwarding.EachExclusiveTransactionKeepsOnePlaceInThePrimarysLine` and `LargeForwarding.ALargeTransactionIsNotStarvedByThePrimarysExclusiveOnes`.
