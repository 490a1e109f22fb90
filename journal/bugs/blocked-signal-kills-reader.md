# A program that blocked signals around its reads died when `-shm` was cut

Found by a tester, who is a model.

**Cause.** The kernel kills a thread that faults with `SIGBUS` blocked. Wharf unblocked it only once in each tick of the clock.

**The first fix** unblocked it at every call, until 10,000 in a row had found it unblocked. A busy thread that then blocked it for the first time, just as the file was cut, still died.

**Fix.** It unblocks at every call. Only a system call shows a thread's mask, and a snapshot stores to its slot as it begins and as it ends, so no cheaper test exists.

**Cost.** 175 ns a call, two or three times for each short snapshot, and once for each page that is not in the handle's cache or must be checked again.
`wharf-bench reads --gb 0.02`, with one get in each snapshot, three runs each in turn on a very busy machine: 589, 536 and 337 thousand a second before, and 383, 394 and 277 after.

**Tests.** `HostProgram.MayBlockEverySignalAroundACallWhileTheSharedMemoryIsCut`, `HostProgram.MayBeginToBlockThemAfterManyCalls`.
