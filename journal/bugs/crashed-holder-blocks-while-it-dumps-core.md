# A crashed holder blocked every writer while it dumped core

**Found by** a tester, which is a model. After `abort()` inside an exclusive transaction, the next commit waited 2 s for a holder with 1.5 GB.

**Cause.** Linux parks a dumping process's threads before it marks their robust futexes, and its files close later still. So neither the lifeline nor the file lock showed the death.

**Fix.** A waiter also reads `CoreDumping` in `/proc/PID/status`. That opens the gate and nothing else: no slot, segment or block is reused on it. A holder checks the gate after it reads the head, so even a mistake would only fail its transaction.
The id is believed only if the holder noted the waiter's own PID namespace, and `/proc` is that namespace's. The note lies in a slot's padding and is tied to its owner, so one left under a 0.2.0 owner matches nothing.

**Cost.** One `stat` for each handle that takes the gate, and one read of `/proc` for each wake that finds the same holder.

**Left.** A holder in another PID namespace, one hidden by `hidepid`, or one of an earlier release, is waited for until its dump ends. A sleeper on a futex would show the dump across namespaces, but a stop signal wakes it too, so a paused holder would lose its transaction.

**Two more holders went unnoticed,** as a second tester showed. The status of a main thread that has ended has no such line, and thousands of groups pushed the line past the 16 KiB that were read.
The waiter now reads the whole status of the lifeline's thread, whose id is in the lifeline's word, and the main thread's only if there is no such thread.

**Tests.** `DumpingHolder.*`, each of which fails without its part of the fix. The first script allowed 0.5 s, and the first test as long as the dump lasted. Now a waiter with a timeout of 0, which gets one look,
must get in, and `Exclusive.AWaiterLooksAtItsHolderMoreOftenThanEvery100Ms` bounds the time between looks.
