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
The same goes for a log that is kept for an archive.

## Network and FUSE mounts

0.7.1 did not check them, since they may show one unmapped owner for every file. That left the leak there.

**Fix.** They are checked like any other. A made-up owner still passes if the server lets the process write a log that only its owner may write.

**Test.** `PlantedInASandbox.NoCommitGoesToSuchALogOnAFuseMount`, which fails without the fix. On a real `bindfs`, 0.7.1 commits to a teammate's log and this does not. Sandboxes still commit on `bindfs --force-user`, and on `rclone mount` with an unmapped owner and mode 600. No ordinary test has a made-up owner.

**Cost.** A mount with a fixed mode that gives an unmapped group more than everyone takes no commit from that namespace.

## A container's real id 65534

| fault | found by | fix | test in `PlantedInAContainer` |
|---|---|---|---|
| 0.7.1 refused commits through the real group 65534 | a tester, which is a model | If only its group can let a process write a file, the kernel's answer shows that it is in that group. If it has one group that shows as 65534, both files therefore have that one | `TheRealNobodyCommits*` |
| After its first commit, root there missed a `chgrp` from that group to an unmapped one, so the old group read its rows | the fixer, a model too | That answer is part of the digest that each flush compares | `RootNotices*` |
| The real user 65534 took a log that had been given to an unmapped user for its own | a model, by reading | The check asks the kernel, as the open does | `TheRealNobodyBecomesAGuest*` |

Each test fails without its fix. **Cost.** Two calls of `access` for each look at the rights of files whose group shows as 65534.

**Left.** A process whose own group and a supplementary one both show as 65534, as `initgroups` leaves `nobody` (`rights/nobody-with-its-group-listed-twice-is-refused`). The second may be the same group, or an unmapped one that the main file has been given to.
`statx`, `getgroups` and `access` answer alike in both cases, and in the second a commit leaks (`OneWhoHasTwoGroupsThatLookAlikeIsRefused`). Of 108 pairings of owners, first openers and joiners, 0.7.1 refused 12 for unmapped ids, and this refuses 4, all of that kind.
The main file's owner, or a user whom its access list names, can write it in any group, and so cannot tell either.

## Why a set-group-id directory cannot help

Take a directory of the unmapped group A, and a main file of mode 660 whose group is A in one case, and the unmapped group B in the other. Its owner's process inside sees 65534 for all of them, and its new log gets group A.
To let A in, as the manual of 0.6 promised for the first case, gives the rows to A in the second, where A may not read the main file. So that sentence contradicted rule 2.
`PlantedInASandbox.ASetGroupIdDirectoryDoesNotOpenTheLogToItsGroup` is the second case. For a file system with no access lists, the sentence is true and still in the manual.
