# A program that blocked signals around its reads died when `-shm` was cut

Found by a tester, who is a model.

**Cause.** The kernel kills a thread that faults with `SIGBUS` blocked. Wharf unblocked it only once in each tick of the clock.

**Fix.** It unblocks at every call, until 10,000 in a row have found the signal unblocked. Only then does it go back to once in a tick, and one sighting ends that trust.
It costs 175 ns a call, so about 2 ms in the life of a usual thread, and always in one that keeps blocking the signal.

**What is left.** A busy thread that has not been seen to block the signal, and blocks it within a tick of the last look, just as the file is cut (`core/newly-blocked-signal-kills-busy-reader`). Closing that takes the system call
for everyone, two or three times for each short snapshot.

**Test.** `HostProgram.MayBlockEverySignalAroundACallWhileTheSharedMemoryIsCut`.
