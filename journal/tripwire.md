# Noticing a copy by its truncation

**The problem.** A copy of a live database could have the newest header and root, and lack a block. If `cp` put it back, handles went on committing on top of pages that they had cached, and those rows were damaged after the close.
Three guards had each caught one order of copying: the root, [a tally](bugs/copy-from-a-checkpoint-passes.md) and [a sample](bugs/copy-that-read-the-header-last.md). With all three, 30 of 100 copies that were read in any order still passed.

**The decision.** Notice the copying, and not its contents. Each handle has a private copy of the file's first page, which the kernel discards when the file is truncated.
That replaced the sample, with its read in each flush and its false alarm at two zeroed sectors. The header, root and tally stay, since they cost no more calls and catch most copiers that write in place.

A plain load from that page raises `SIGBUS` while the file is empty, and a program may have replaced Wharf's handler. So the kernel does the load, in a futex call that wakes nobody. Each flush makes one. My first build had each commit make one too, which a test of system calls caught. Now a commit does only if a handle has come since its last look, since otherwise every flusher's tripwire is as good as its own.

## A handle that opens after the copy

It has no tripwire from before. My first answer was to make that not matter: such a handle is like the first opener of a plain copy, since every block that it reads is verified. Only the hot pages could bring it a page that the file lacks.
So a handle takes none that is older than itself, and a committer leaves none before it has looked at its tripwire.

That was not enough, because the newcomer verifies what the *page cache* has. If the disk failed to store the copy, and another program took the error, its commits were confirmed and then found damaged after a reboot.

| option | verdict |
|---|---|
| Sync through a description from before the copy, which would still hear of the error | Only the door can pass one on, and all members may be paused |
| A block allocated past the end, which all can see | Some file systems cannot show it, a full disk has none to give, and a compaction's own truncation frees it. A newcomer could not tell those from a copy |
| Confirm nothing until an older handle has looked | It waits for a paused process |
| Every newcomer compares the cache with the disk | Minutes for a large file, or a cold cache after each open |
| Whoever hands over the memory shows its tripwire | Chosen |

The memory passes in two ways, and each now carries the answer. The newcomer lays its tripwire first. The door's thread looks at its own before it answers. Through `/proc`, the holder's `pagemap` says whether the private page is still there, which takes the
same rights as its descriptor does, and no help from it. By induction every member's tripwire then covers the whole session.

The address of that page must be found first. A table in the shared memory would fill up in a crowd, and a lock's offset has too few bits. So the holder maps one page of the memory at an offset that spells out the address, and `maps` shows it.
That also ties the tripwire to this session, and ends with the handle. The kernel strips a process that it has killed for lack of memory, which would look like a truncation, so a pending `SIGKILL` voids the look.

A holder may show nothing: it is a dead member's raw child, or the kernel has no `pagemap`. After five tries the newcomer then does as a first opener does after a crash, but writes nothing: it keeps the first 64 MiB in the cache, drops the rest, and stops the session if the disk lacks
any of what stays. The rule on hot pages remains for that case.

## What is left

A copier that does not truncate is [a limit](limits.md#a-plain-copy-of-a-live-database-is-put-back-over-it). So are [the writes of a copier that come after the last check](limits.md#a-file-is-copied-over-a-live-database), which for a newcomer that can see no older tripwire is its comparison.
A harmless copy stops the session too, until every handle has closed, and the next open recovers all its commits.

**Tests.** `Overwriting.SoDoesOneThatLacksAnyOneBlock`, `Overwriting.ANewcomerBuildsOnNoPageThatTheCopyLacks`, `Overwriting.SectorsOfZerosAreNotTakenForACopy`, and the three cases of `UnstoredLiveCopy.GetsNoCommitFromANewcomer`.
