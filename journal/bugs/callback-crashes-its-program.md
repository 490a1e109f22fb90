# A callback that switched fibers or forked crashed the program

Found by testers, who are models.

**How it showed.** A restore whose `progress` switched greenlets died of `SIGSEGV`. In C++, so did a child that was forked in a callback and then threw or returned;
it could also remove its parent's unfinished file.

**Cause.** The thread that sends a file to the disk used an object on the caller's stack, which a greenlet gives to another. The child unwound frames whose mappings and threads it lacks.

**Fix.** `PacedWriter` owns its files, and can only be made on the heap. No other thread of ours reads a caller's stack. Every operation runs under a `ForkGuard`: a child jumps from the callback
to the call's entry, as the Python module's does, and gets its own exception or `invalid_argument`. Making each destructor safe in a child was rejected: a salvage and a check catch errors
and go on, and the child's own handle may by then be mapped where the parent's was. `Options::interrupted`, `current_fiber` and a `ValueSink` are not covered, since each call would need the guard.

**Tests.** `HostProgram.MaySwapItsStackOutWhileAFileIsSentToTheDisk`, `ForkingCallback.*`.
