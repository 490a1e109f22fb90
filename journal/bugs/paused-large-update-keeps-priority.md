# A paused large update kept its priority for 14 s

An independent tester (a model) found it.

**How it showed.** An update of 700,000 rows lost once and was paused in its second run. A neighbour's update of the key that it had read got `busy`, and committed after 14.5 s. The manual said 400 ms.

**Cause.** The body's share of a claim was granted in steps, but the commit's share at once, at 20 µs a row.

**Fix.** The whole claim is granted in steps, and the holder's thread renews it through the commit. The neighbour now waits 0.4 s.

**Cost.** A large update in a process that can start no thread may lose up to three more times before its steps are long enough.

Test: `Progress.APausedLargeUpdateKeepsItsPriorityNoLongerThanASmallOne`.
