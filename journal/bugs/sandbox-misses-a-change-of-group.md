# A writer in a user namespace missed a change of group

A tester, which is a model, found it. After a `chgrp` of the database, a commit from a namespace that mapped neither group went to a log that the old group could read.
A reader in such a namespace had the opposite fault, and took unmapped users out of the log's access list. A filter on system calls alone showed neither.

**Cause.** Every unmapped id shows as 65534. Writers and readers both left a group alone if it looked the same, and both dropped the entries that they could not write back.

**Fix.** A commit grants only what it can name. An open and the chores leave rights alone that look the same, unless the main file's times show a change that is later than the log's.
The manual said that a set-group-id directory helps in such a namespace. It cannot, since nothing there shows that the directory's group is the main file's.

**Test.** `PlantedInASandbox.*`.

**Cost.** While such a process commits, unmapped teammates cannot open the database, as was already so if it had opened first.

That left a process there that does not own the log, which can neither see the change nor narrow the log.

## Tried for a process that does not own the log

A `chgrp` leaves the main file's two times apart until the next write, and nothing else shows it there. So handles looked for that gap before each write, and such a process was refused until a handle that could tell had followed the change (commit 5e62d3b0).
A tester, which is a model, then showed commits that were refused for good with no change of rights:

| after | because | cure |
|---|---|---|
| a few seconds of plain load | `statx` can come between a write's two stores of the times | Wait for the inode's lock, and look again. This was written, and not run |
| `tar --atime-preserve`, `touch -a`, any `setxattr`, or a link that is made and removed | They leave the same gap as a `chgrp` | None |

A backup that stops a service is worse than this leak, so it was taken out.

## The fix for such a process

A `chgrp` to the same unmapped group and one to another leave the same view inside: group 65534, and a new time of change, which the next write hides. So a process there must refuse after both, or leak after the second.
Since it cannot be sure to see that time, it must refuse whenever the log is another user's and gives an unmapped id more than all are sure to have. It now does, from its first commit on, so no backup or load sets the refusal off.

At first a recovery there also left such a log for one of its own. A tester, which is a model, showed that one read from the sandbox then shut the owner out of an archived database, or emptied the log that its archive needed. That was taken out.

The same tester found two more faults of the refusal:

| fault | fix | test |
|---|---|---|
| It hit an archiver's first record, which only asks for the log to be kept | A relay's or an archiver's record with no pages is exempt | `PlantedInASandbox.AnArchiverMayHaveATeammatesLogKept` |
| A sandbox that runs as 65534 took the unmapped owner's log for its own, so its first commit was stored, and left in doubt | The kernel is asked who owns the log | `PlantedInASandbox.OneWhoIsNobodyThere*` |

**Tests.** `PlantedInASandbox.NoCommitGoesTo*` and `PlantedInASandbox.ARecoveryKeepsSuchALog`.

**Cost.** A container that reaches a database through an unmapped group, or beside unmapped users in its access list, cannot commit in a session that another user began. The opposite order already shut those users out.
The same goes for a log that is kept for an archive, and for a container's real id 65534, which only its root can tell from an unmapped one.
Network and FUSE mounts, which need an option, are not checked: they may show one unmapped owner for every file, so that no commit would ever pass.

## Why a set-group-id directory cannot help

Take a directory of the unmapped group A, and a main file of mode 660 whose group is A in one case, and the unmapped group B in the other. Its owner's process inside sees 65534 for all of them, and its new log gets group A.
To let A in, as the manual of 0.6 promised for the first case, gives the rows to A in the second, where A may not read the main file. So that sentence contradicted rule 2.
`PlantedInASandbox.ASetGroupIdDirectoryDoesNotOpenTheLogToItsGroup` is the second case. For a file system with no access lists, the sentence is true and still in the manual.
