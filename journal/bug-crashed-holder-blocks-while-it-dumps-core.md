# A crashed holder blocked every writer while it dumped core

**Found by** a tester, which is a model. After `abort()` inside an exclusive transaction, the next commit waited 2 s for a holder with 1.5 GB.

**Cause.** Linux parks a dumping process's threads before it marks their robust futexes, and its files close later still. So neither the lifeline nor the file lock showed the death.

**Fix.** A waiter also reads `CoreDumping` in `/proc/PID/status`. That opens the gate and nothing else: no slot, segment or block is reused on it. A holder checks the gate after it reads the head, so even a mistake would only fail its transaction.
The id is believed only if the holder noted the waiter's own PID namespace, and `/proc` is that namespace's. The note lies in a slot's padding and is tied to its owner, so one left under a 0.2.0 owner matches nothing.

**Cost.** One `stat` for each handle that takes the gate, and one read of `/proc` for each wake that finds the same holder.

**Left.** A holder in another PID namespace, one hidden by `hidepid`, or one of an earlier release, is waited for until its dump ends. So is one whose main thread has ended, or that has thousands of groups, as a second tester showed (`core/dumping-holder-without-a-main-thread-blocks`); the status of the lifeline's thread would show the first. A sleeper on a futex would show the dump across namespaces, but a stop signal wakes it too, so a paused holder would lose its transaction.

**Test.** `Exclusive.OthersProceedWhileItsHolderDumpsCore`. Without the fix it waits 41 s for the dump and fails.
