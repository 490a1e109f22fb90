# A paused waiter on a standby kept the exclusive gate

An independent tester (a model) found it. It is also in 0.9.0.

**How it showed.** A program on a standby was paused while it only waited in `begin_exclusive`. The cluster's writers then gave `busy` for as long as it stayed paused, far past its own timeout. On the primary, such a waiter is passed over.

**Cause.** The applier takes the gate on the worker's behalf, and the hold was firm whether or not the worker ever heard of it.

**Fix.** A worker always asks for a tentative hold, and makes that firm with one swap once it has the answer. The relay gives up a tentative hold after 0.25 s, as before. A worker whose swap fails asks again, within its timeout. No message changes.

**Cost.** A paused waiter still shuts the gate for 0.25 s. One that takes longer than that to wake loses its place in line.

Test: `Forwarding.OneWhoIsPausedWhileItWaitsForTheGateDoesNotKeepIt`. `EachExclusiveTransactionKeepsOnePlaceInThePrimarysLine` now expects one more place for each hold that lapsed.

## Many at once

Another tester, also a model, paused 48 waiters together. Each had its own 0.25 s, so the primary's writers waited for 12 s and gave `busy`.

A waiter now marks its cell each time that it looks for its answer, and the relay takes those marks back at each grant. When that hold lapses, it withdraws all that have made no new one. To go by the process would have missed a paused container.
A waiter of 0.9.1 makes no mark, and is left alone. The test is `Forwarding.ManyWhoArePausedWhileTheyWaitForTheGate…`.
