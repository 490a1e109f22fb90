# A child that was forked under a sanitizer could hang

**Found by** the developers (models), when [repeating the suites](../unsteady-tests.md) on overloaded machines: about once in 65 runs under TSan.

**Cause.** GCC 12's sanitizers do not lock their allocators around `fork`, so the child inherits any lock that another thread held. The tests waited 0.3 s for
the other threads to sleep, and then forked. But a thread with a timed sleep can wake during the fork. If it then takes a page fault inside the allocator, the
fork itself holds it there.

**Fix.** `tests/support/sanitizer_fork.cpp` parks every other thread until the fork is over, at a point where it holds none of the sanitizer's locks: in a signal
handler that has interrupted other code or a sleep, or in the sanitizer's allocation hook. The product is unchanged.

Parking anywhere outside the sanitizer failed: it calls the C library with a lock held. So a thread is parked only in the program itself, or asleep.
The signal alone failed too: a thread that does little but allocate is almost never found outside the sanitizer. The hook alone would miss a thread that wakes and
enters the allocator, since it is called afterwards.

**Test.** `Fork.AChildCanAllocateWhateverOtherThreadsWereDoing` hangs under ASan with the old wait, but passed under TSan. So TSan was tried with a throw-away
program whose four threads wake every 20 ms to allocate: 37 of 1,827 children hung with the old wait, and none of 2,436 with parking.
