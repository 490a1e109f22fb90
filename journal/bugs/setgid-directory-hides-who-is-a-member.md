# In a sticky set-group-id directory, a teammate could not be told from an outsider

**Found by** a tester (a model): `teammates-side-files-lock-out-the-owner`, `setgid-folder-lets-a-forged-log-in` and `salvage-trusts-a-planted-log`. A teammate's side files
shut the owner out for good, while an outsider's forged log was recovered from. A salvage took any log.

**Cause.** Such a directory gives its group to anyone's files, so the group proves nothing. One check took the doubt for a no, and the other for a yes. Salvage and the reader of format 1 had no check.

**Fix.** A member leaves evidence that only a writer of the main file can: before it creates a side file there, it sets the attribute `user.wharf.member.*` on the main file. The group database
counts too, which covers release 0.2.0 and file systems without attributes. A log whose owner has neither is refused by an open and by an upgrade, and left out by a salvage, which says so.
The attribute outlasts the membership, just as a former member's old file keeps its group in any other directory.

The set-group-id bit of the side file was no use as evidence: an outsider can create a file with it unless the group may execute it, and then each write clears it.

**Left.** A teammate on 0.2.0 who is a member only by its process's groups leaves no evidence. Others are refused, with the cause, until that user has opened and closed the database alone.

**Tests.** `PlantedInTeamsDirectory.*`.

## Still open: a group shows only who once had it

A tester (a model) found two ways, both in a sticky directory: `former-member-keeps-reading-the-log` and `outsider-brings-a-groups-file-from-another-folder`. No fix was built. Wanting the attribute in every sticky
directory would stop the second. But no earlier release sets it there, so a teammate's leftovers would shut the owner out wherever the group database does not list the team, as in containers.
The first needs proof that a user has left, and a process can have a group that no database lists.
