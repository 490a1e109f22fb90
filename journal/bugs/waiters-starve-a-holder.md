# Waiters starved an exclusive transaction, and an update with priority

An independent tester (a model) found both.

**How it showed.** Beside 2,000 lightly loaded workers on four cores, an exclusive transaction of 1.5 s had not ended after 40 s, and 6,000 calls got `busy`. An update with priority fared the same.

**Cause.** Each waiter woke every 10 ms at the gate, and every 5 ms behind a claim, and asked the kernel each time whether the holder was dead. The holder got almost no processor, so more piled up.

**Fix.** The gate, its line and the claims sleep through `Waiter`, which also thins the questions to the kernel. A commit keeps its admission ticket at the gate, so most of a crowd sleeps in order behind the first 64. [The decision](../every-wait.md) has the figures.

**Cost.** In a crowd a dead holder is noticed within about 100 ms, and no longer within 10. If all 64 who are admitted are paused too, that takes up to a second. A release rings a bell, which is one to four more atomic steps.

Tests: `CrowdAtTheGate.*`, `Crowd.OneWhoWaitsForAnExclusiveTransactionKeepsItsTicket` and `Progress.ACrowdBehindAClaimLooksAboutAsOftenAsAFewWould`.
