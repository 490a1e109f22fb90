# Another user's link led a command into a private folder

**Found by** a tester (a model): `owners-restore-follows-a-strangers-folder-link` and `roots-backup-reads-through-a-users-link`. Through Bob's link to her private folder, Alice's
restore replaced her own database, or gave him the rows of her backup. Through his link to a database of mode 0644 in a folder of mode 0700, root's backup or salvage left a copy
that he could read, and root's `load` changed it.

**Cause.** Links to folders were judged only for root. The way to a database was not judged at all, and a copy's rights say nothing of the folders above its source.

**Fix.** The walk notices a link that leads behind a folder that only another user can enter, unless the link lies behind it too. Outputs and a restore's inputs refuse that for
every caller, and also a link to a folder that only the caller may write, if the file lies in such a folder. `resolve_source` refuses the first kind on the way to a database, for root
or if several users can write the link's folder.

**Not done.** The rule that root's outputs have would refuse a team that reaches its folder through a teammate's link. `Database::open` still follows links, as documented, so a program
that opens a database and backs it up is not covered. Nor is a folder that is open to a group, since the groups of a link's owner cannot be known in a container (`roots-backup-follows-a-link-to-a-groups-folder`).

**Tests.** `Output.ATeammatesLinkLeadsToASharedDirectoryButNotToAPrivateOne`, `Output.ASalvageFollowsAUsersLinkOnlyWhereThatUserCanGo`, and `test_neighbours` in `tools/cli/test.sh`.
