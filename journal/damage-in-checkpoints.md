# A checkpoint that meets damage

**The problem.** A rewrite left out any page that failed its seal, and a merge gave a bad bundle's pages a *discarded* version. Both then freed the blocks. So one wrong bit in one
read lost rows that nobody had changed, and the checkpoint reported success. A read that failed was worse: it ended every piece, so one bad sector stopped all commits.

| option | |
|---|---|
| fail the piece | What EIO did. Nothing is lost, but the log fills |
| read again, then drop | A fault that outlasts two reads, such as a loose cable, still loses rows for good |
| copy the bad bytes into the new part | They would need the new part's seal, and after EIO there are none |
| **read again, then leave the part in its line** | Chosen. Only this one was built |

A damaged part stays with all that is older, and all that is newer goes in one bundle above it. Nothing is ever dropped, so the discarded kind went.
Only pages that some reader still needs are checked, so damage ends when its pages are written whole.

**The spare level.** If the damaged bundle has the top level, the newer ones have no place. Merging two good bundles below it would make one, but not when the two bad ones alternate with good ones.
So the policy uses three of a line's four levels. In the unit test's thousand sweeps that copies each byte 12.4 times, where four levels stayed under 12. No policy for three can do better than 12.17. Any damage at one time can now be
carried. If the spare level's bundle goes bad as well, the piece fails: dropping it then would turn an outage into a loss.

**Past the cache** is `POSIX_FADV_DONTNEED` and a second read, 4 KiB at a time. `O_DIRECT` is a flag of the open file, which the handle's other threads are using. A page that someone has mapped
is not dropped from the cache, and its part is then carried.

**Left over.** A damaged part is tried again by each merge that reaches it, so a sector that takes seconds to fail slows each such sweep. On a full disk, a damaged group's first bundle takes room and frees none.
