# A writer in a user namespace missed a change of group

A tester, which is a model, found it. After a `chgrp` of the database, a commit from a namespace that mapped neither group went to a log that the old group could read.
A reader in such a namespace had the opposite fault, and took unmapped users out of the log's access list. A filter on system calls alone showed neither.

**Cause.** Every unmapped id shows as 65534. Writers and readers both left a group alone if it looked the same, and both dropped the entries that they could not write back.

**Fix.** A commit grants only what it can name. An open and the chores leave rights alone that look the same, unless the main file's times show a change that is later than the log's.
The manual said that a set-group-id directory helps in such a namespace. It cannot, since nothing there shows that the directory's group is the main file's.

**Test.** `PlantedInASandbox.*`.

**Cost.** While such a process commits, unmapped teammates cannot open the database, as was already so if it had opened first.

**Left.** A process there that does not own the log can neither see the change nor narrow the log. The change then waits for a process of the log's owner, or for the last close.
Refusing its commits would shut out every container that joins another user's database.

## Tried for a process that does not own the log

A `chgrp` leaves the main file's two times apart until the next write, and nothing else shows it there. So handles looked for that gap before each write, and such a process was refused until a handle that could tell had followed the change (commit 5e62d3b0).
A tester, which is a model, then showed commits that were refused for good with no change of rights:

| after | because | cure |
|---|---|---|
| a few seconds of plain load | `statx` can come between a write's two stores of the times | Wait for the inode's lock, and look again. This was written, and not run |
| `tar --atime-preserve`, `touch -a`, any `setxattr`, or a link that is made and removed | They leave the same gap as a `chgrp` | None |

A backup that stops a service is worse than this leak, so it was taken out (`rights/sandbox-misses-a-chgrp-beside-a-teammates-log`).
