# What a handle takes: memory in a crowd, address space, and an overlay's layer

## A thousand processes under a memory limit

**The problem.** The first attempts at [the hour's run](scale-targets.md#the-hour) put 1,000 workers under a limit of 1.44 GB. The kernel killed one in the second minute, during the first sweep.

| cause | how it was known | change | by itself |
|---|---|---|---|
| Each lane's cache grows to 4.4 MB | By arithmetic, before the first attempt | Beyond 512 slots, a lane that does not read fast keeps a sixteenth | The two-minute trial passed under 1.5 GB, and the hour failed under 1.44 |
| A process kept 8 MB after a turn at sweeping. The C library does not give back what a thread has freed, once it has seen large blocks | The kernel's list of processes at the kill | The long lists go back to the system as they are freed | 8 MB fell to 1.3, and the run still failed |
| A sweep passed through about 35 processes. Each read the whole window from the disk again for a stint of 0.25 s, and displaced ones went on doing so, with 36 MB each | The workers' sizes, sampled during a sweep | A large crowd leaves sweeps to those who have a thread already, unless they are a quarter late. A stint on a cold log may last 4 s. A displaced holder stops at once | Not measured apart. With all three, the run lasted 48 minutes |
| In a stall, each waiter that took over a long flush kept its buffer | 1,000 workers with syncs of 150 ms | In a large crowd it gives that back | The 25 largest workers had 1.6 MB, and now have 1.3 like the rest |
| A late sweep started a thread in another process every 2 ms | From the code | In a large crowd, every 250 ms | Not measured. That these last two ended the third attempt is a guess: no process was large at the kill, and it followed a stall |

`malloc_trim` was not used. It leaves the top of a thread's arena alone, and would walk the application's heap. The cost of the smaller cache in processor time was not measured by itself.
A crowd whose processes each have a CPU limit now spreads a sweep over fewer of them, until it is late.

## Address space

A handle mapped 18 GiB at once: 16 for staging buffers and 2 for prints. No open worked under `ulimit -v` of 2 GiB.

| option | verdict |
|---|---|
| Let the first opener's limit choose a smaller area | Not built. A limited newcomer could not join an unlimited session |
| Map each buffer when it is first read | Not built. A flusher would make a system call for each process that it serves |
| **Map 64 MiB of buffers, and map again, twice as far, when a record lies beyond** | Chosen. The usual path still has one comparison. Older mappings stay, since other threads may be using them |

The prints are mapped by the first lane that reads fast, which goes without if that fails. The simulator makes the first mapping short, and fails later ones.

## A reader of a container's image

A read-only handle opens the main file for writing if it may, in order to share the side files. An overlay then copies all of it.

The kernel does not say which layer has a file. But the overlay's top directory shows the upper layer's time of birth, and a file that has not changed since must be in a lower one.
Either mistake is harmless: one makes the copy as before, and the other makes an onlooker. Files up to 32 MiB are still copied, since an onlooker sees no counters and cannot settle a commit in doubt.

After a later writer has caused the copy, reads follow it and mappings do not. So no onlooker on an overlay maps the main file.
