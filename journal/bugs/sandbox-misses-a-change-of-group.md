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
