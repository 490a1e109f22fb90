# A paused first opener, a paused last closer, and a dead parent's raw child hold others up

**Found by** a tester, which is a model, from the exceptions that the documents admit. Others get `busy` at their timeout, and nothing is lost.

Where the locks are parked has [since changed](../crowds.md). The first section still holds for a handle with no socket or no `/proc`.

## A dead parent's raw child: fixed, but for overlays

**Cause.** `_Fork` and `clone` run no handlers, so the child keeps the description that holds the parent's locks. The dead parent stayed attached, its snapshots held up `compact`, no close was the last, and `restore` was refused.

**Fix.** A mapping keeps a description's locks, and no child inherits Wharf's mappings. So once a handle is open it takes its three locks again in a second description, maps that, closes its descriptor, and drops the first three.
It takes them back, in the same order, before it leaves or asks for other users. The locks are never absent, they still prove life, and 0.2.0 sees the same bytes locked.
All three move together: with only the incarnation gone, a newcomer could neither join nor be first.

| it does not move them | because |
|---|---|
| unless the file system is ext4, XFS, btrfs, F2FS, tmpfs or ZFS, and the lock is then seen to have outlived the descriptor | an overlay maps the file beneath, and a handle with no locks would lose commits |
| if anyone has a lock on the file's own bytes | closing a descriptor would drop the program's `fcntl` locks |
| for a handle that works alone | it has no such three |

**Cost.** One more mapping for each handle, and about 30 system calls in an open and a close.

**Left.** Overlays (`admitted/raw-fork-child-on-an-overlay-keeps-dead-parent-alive`). A parent that dies in its open or close, or after it has run `compact`. On btrfs, the snapshots that it had open.
The child also keeps the locks on the side files, which therefore stay after the last close until it has ended. Those locks must go with the descriptors, since they tell a closer that a process is dying.

**Tried for overlays.** The door's thread alone may not keep the locks, since a kill can end it while another thread writes. They need a holder that goes with the address space, and that no child inherits.
Linux's asynchronous I/O is one: send the description into a socket, have a poll of that socket pending, and close all three descriptors. In a small program on an overlay, the lock then held while the process lived,
and went at its death beside a raw child, five times of five. But that death took 33 to 102 ms in place of 0.2, at a load of 80 on 32 cores, since the kernel waits before it frees such a queue. Every program and command in a container's own layer would pay that
at each exit, and the others would wait as much longer for a dead one's locks. So it was not put into the engine.

For 0.7.1 it was put into a trial build of the engine, and the script passed. But each handle then keeps a descriptor in a socket's queue, and Linux limits those for each user.
With 1,120 handles in 14 processes, and the usual limit of 1,024 files, that user could pass no descriptor at all (`ETOOMANYREFS`), which the door and other programs need. Without the cure it could.
Wharf also calls no `io_setup` under a filter, which may kill for it, so Docker's overlays would not get the cure. It was left out.

### A raw child made during the move: narrowed

**Found by** a tester, which is a model. Such a child keeps the second description, which the parent can no longer unlock. If the session had made no commit, the close removed the side files, and nobody could join or be first while the child lived.

**Fix.** A closer that has waited out its second for an attached process now leaves both side files, so that the session can be joined (`DyingHandle.ThatKeepsOnlyTheMainFilesLocksLeavesASessionToJoin`). It costs nothing otherwise.

**Second fix.** The handle still looked paused, so last closes reported `busy` while the child lived. A thread with a descriptor table of its own hides the descriptor. But a child that is made between `mmap` and `MADV_DONTFORK`
gets the description through the mapping, and Linux cannot do those two at once. We had taken that for the end of it. It is enough to *notice* such a child, though, and to lock only afterwards. A fork write-protects the parent's pages,
so a store to a page of our own faults if there has been one, and the thread's count of faults shows that (`platform/linux/mapped_locks.cpp`). The handle then keeps its locks in its own description, which its close unlocks.

**In a crowd** a handle borrows a description that has its locks already, so to notice the child is too late.
Never to borrow was tried (commit 5aa3b04cf). Then 30 rounds of the script pass, but an open and a close beside only 250 handles take 2.0 ms of processor time in place of 1.2, and [that grows with the crowd](../crowds.md). It was taken out.
It was built again for 0.7.1, and run once on an overloaded machine. Beside 2,000 handles an open took 111 ms of processor time in place of 8, and 200 newcomers needed 12.2 s in place of 1.2. None was refused.

**Third fix.** Only another thread or a signal handler can make that child. So a handle borrows only if the program has no other thread, and blocks signals meanwhile. A lender had the same fault, and now lends only a description that it mapped with no fork in between.
`RawForkInACrowd.*` hold the call of `madvise` and fork just then. Both fail without the fix, and the 100 rounds of the script that showed it pass.

**Cost.** A crowd of programs that have threads when they open pays what is measured above. For 1,000 processes with one thread each, in one run on a loaded machine, starting took 1.8 s in place of 1.5, and 200 newcomers 195 ms in place of 122.
Node has threads before any script runs, so its programs never borrow. A tester, which is a model, counted 925 locks for 150 Node processes, against 213 on 0.7.1.
Beside 800 Python processes that each had a thread, 200 more opened in 1.37 s in place of 0.30, in one run each.

**Tests.** `RawFork.*`. Two older tests used such a child to stand for a dying process's locks, and now keep those in the descriptor to do so.

### A lock that the program takes during the move: fixed

**Found by** the same tester. The move looked for the program's own `fcntl` locks, and closed its second descriptor some ten calls later, which dropped one that another thread was granted in between.
The thread with its own table closes that descriptor harmlessly, so the look has gone too.

## The last closer: narrowed

It locks a side file, checks its name and unlinks it. Nearly all of that time went to emptying `-shm`: 14 ms of 15 after one commit, and 0.4 ms after a read. A stop signal takes effect as a call returns, so most pauses fell there.
Now it erases only the session's number and salt, which is what a handle that has lost its locks looks at, and empties the file once that has no name (`LastClose.HoldsUpNobodyWhileItEmptiesTheSharedMemory`).

The rest cannot be closed beside 0.2.0 (`admitted/paused-closer-stops-all-opens`). A newcomer's log must have the one name that every release recovers from, and the closer's next call removes whatever has that name.
Linux has no unlink that depends on which file that is. A rename into a directory can be called off, and was built, and taken out for the holes that it made ([side-files.md](../side-files.md)).
But 0.2.0 calls off nothing, so the closer must still hold the lock. A newcomer could then not hold the old file, and would have to take its name away itself: the same late unlink.
Never removing the log lost data in 0.1.0 ([open-and-close.md](../open-and-close.md)).

## The first opener: open

For a closed file it holds the presence lock through about 200 short calls, of which none stands out. Most check the side files, and mean nothing outside the lock (`admitted/paused-first-opener-stops-all-opens`).

No newcomer can safely go around it:

- After a crash it rewrites the marks and the log's tail. Those writes have fixed places and cannot be fenced, so a late one would put older bytes over a newer session's.
- For a closed file it could build `-shm` with no name, outside any lock. But some one call must then make that joinable, by a link or a write, and no such call can depend on the main file being unchanged.
  If others may go on meanwhile, a whole session can come and go before that call, and its last closer may be of 0.2.0, which frees the name. The late call then offers an old root, which a joiner of 0.2.0 takes, and commits are lost.

So a lock must cover that call. Building aside would pass the script, which pauses at the allocation, and leave the same stop one call later.
