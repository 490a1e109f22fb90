# A writer in a user namespace missed a change of group

A tester, which is a model, found it. After a `chgrp` of the database, a commit from a namespace that mapped neither group went to a log that the old group could read.
A reader in such a namespace had the opposite fault, and took unmapped users out of the log's access list. A filter on system calls alone showed neither.

**Cause.** Every unmapped id shows as 65534. Writers and readers both left a group alone if it looked the same, and both dropped the entries that they could not write back.

**Fix.** A commit grants only what it can name. An open and the chores leave rights alone that look the same, unless the main file's times show a change that is later than the log's.
The manual said that a set-group-id directory helps in such a namespace. It cannot, since nothing there shows that the directory's group is the main file's.

**Test.** `PlantedInASandbox.*`.

**Cost.** While such a process commits, unmapped teammates cannot open the database, as was already so if it had opened first.

## A process that does not own the log

It can neither see the change nor narrow the log, so its commits still went to the old group. Refusing them all would shut out every container that joins another user's database.

**Fix.** A `chgrp` leaves the main file's two times apart until the next write. Handles look for that before they write, and count it in the shared state (`files/hidden_rights.h`). Such a process then commits only once a handle
that can tell has followed the change. After 3 s it is refused, as it would be outside a namespace.

**Test.** `PlantedInASandbox.AfterAChangeOfGroup*`.

**Cost.** In a session with a guest, one more `statx` for each commit and flush. A `chmod` that changes nothing also counts, so if no other handle is left, that process must open the database again.
New links do not count, nor do allocations: on btrfs, 6 of 120 of those left the times apart.

**Left.** A change that falls between a look and a write to the main file, or together with a new link or an allocation.
