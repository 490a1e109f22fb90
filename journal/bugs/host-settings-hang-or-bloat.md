# A faked clock, a real-time loop and `mlockall`

Found by a tester, who is a model.

| How it showed | Cause | Fix |
|---|---|---|
| Under libfaketime a wait outlasted its timeout for good | The kernel was given a deadline by the faked clock | Time comes from the C library's own `clock_gettime`, found by its symbol version. That also covers a stopped clock, which relative timeouts would not |
| A `SCHED_FIFO` loop polled a ticket that never became durable | The flusher inherited its one core and its priority | A real-time thread starts ours on the process's other first cores. Where the loop had the core that takes the disk's interrupts, it still starved the kernel's workers, and a yield does not let those run. So a `poll` that says no sleeps 20 µs on such a thread |
| After `mlockall`, reading 4 MB kept 450 MB in memory | The kernel fills and locks each new mapping | One page is mapped, unlocked and grown. The zeros that replace a lost mapping are made likewise; they would have been 16 GiB |
| Under a filter that refuses `get_robust_list`, background threads ended after each idle second | The refusal passed for the end of the main thread | `/proc/self/stat` is asked instead |

`mlockall(MCL_CURRENT)` after opening still locks what is mapped by then, as it says.

**Tests.** `HostProgram.MayFakeItsClock`, `MayKeepACoreForARealTimeThread`, `LetsOthersUseItsCoreWhileItPollsInRealTime`, `MayLockItsMemory...` and `IsNotTakenToHaveEnded...`.
