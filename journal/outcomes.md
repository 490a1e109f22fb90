# Commits that nobody saw finish

Four faults, each with a reproduction. Unless a figure is given, the options not chosen were reasoned about and not built.

## A ticket named two commits

A process left through `daemon()` before its deferred commit was flushed. The next session's log passed that position, and `wait`
confirmed a row that was absent. A ticket is a bare 64-bit position in C and Python, and the C ABI only grows.

| option | verdict |
|---|---|
| Add the session's number to the ticket | Only C++ has room for it |
| Confirm only this handle's or this session's tickets | Breaks a program that closes, reopens and asks |
| Count crashes in a position's high bits | The log measures its backlog by subtracting positions |
| Wait for each generation's header before giving a ticket in it | A deferred commit would wait for the disk every 4 MiB |
| Allow tickets one generation ahead, skip one after a crash, and keep in the marks where the unbroken history begins | Chosen: 8 bytes in each mark |

Only the latest crash is remembered, so older tickets get "cannot know". A list of gaps would have no bound.

I had taken the winning mark to be as new as the log. It is not: a session flushes its first generation, and then marks the file.
The simulator's new check killed one in between at its 34th seed, and the next confirmed a lost ticket. Recovery now also
looks for skipped generations.

## A commit appeared after a program had looked for it

| who flushes it before reading | verdict |
|---|---|
| Every snapshot | Every reader would wait for the disk |
| Every handle, after anyone's `outcome_unknown` | One impatient writer, or a failing log, would stop all readers |
| Only the handle that got the error | A pool of handles would look through another |
| The process that got it, and any handle opened later | Chosen. It costs a snapshot three loads from its own memory |

A new handle could simply flush whatever was ordered. Then every `wharf get` would wait behind a live writer's slow flush. Instead
each commit stores its position in its own slot, and a new handle tests only those owners whose position is not durable.
Backups and checks do not settle: they are what one wants from a failing disk.

The first check for this flagged seed 902 wrongly. A dead process had erased an absent key, and such a commit only borrows
another's position. The check now asks the model whether the commit changed anything.

## A dead exclusive holder kept its lock

The kernel frees a process's memory before its file locks, which had taken about 0.5 s at 4 GB. It marks robust futexes first.

| option | verdict |
|---|---|
| `/proc` or a pidfd | Does not cross PID namespaces |
| A robust mutex held by the caller, as in LMDB | A transaction may outlive its thread. The mutex also keeps pointers in `-shm`, which may turn into garbage |
| One futex for the gate | Thread ids repeat across namespaces, so a bystander's death could mark it |
| A futex for each handle, on a thread that does nothing else | Chosen: 14 ms after the kill at 4 GB, and 10 ms with no heap |

The thread leaves within a second of the last exclusive transaction. The holder's other threads can outlive it by an instant, so a
holder now checks that the gate is still its own before it orders a commit.

## A commit took 71 KB of stack

The largest frames held arrays for the largest page: 25 KB to reshape a node, and 8 to 20 KB in each of four functions that place
its cells. Plain heap arrays failed the test that a put with no split allocates nothing, since such a put may compact its node. So each
lane that writes keeps 32 KiB for them. With no background threads, the deepest of the calls in `tests/api/stack_test.cpp` is a large transaction, at 17.4 KB with `-O1`.

## Noticing a change of the ABI

`abidiff` needs full debug information and a stored dump, which varies with the compiler. The public headers decide everything that
a program is compiled with, so `scripts/abi` keeps a digest of their tokens. It also flags harmless changes, such as a parameter's name.
