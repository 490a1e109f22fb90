# Another user's link led a command into a private folder

**Found by** a tester (a model): `owners-restore-follows-a-strangers-folder-link` and `roots-backup-reads-through-a-users-link`. Through Bob's link to her private folder, Alice's
restore replaced her own database, or gave him the rows of her backup. Through his link to a database of mode 0644 in a folder of mode 0700, root's backup or salvage left a copy
that he could read, and root's `load` changed it.

**Cause.** Links to folders were judged only for root. The way to a database was not judged at all, and a copy's rights say nothing of the folders above its source.

**Fix.** The walk notices a link that leads behind a folder that only another user can enter, unless the link lies behind it too. Outputs and a restore's inputs refuse that for
every caller, and also a link to a folder that only the caller may write, if the file lies in such a folder. `resolve_source` refuses the first kind on the way to a database, for root
or if several users can write the link's folder.

**Cost.** A command walks its path a name at a time, with about ten system calls for each. Each link of another user's adds about ten for each folder above its two ends. Such a link into a private
folder is refused, and the caller must give the real path.

**Not done.** The rule that root's outputs have would refuse a team that reaches its folder through a teammate's link.

**Tests.** `Output.ATeammatesLinkLeadsToASharedDirectoryButNotToAPrivateOne`, `Output.ASalvageFollowsAUsersLinkOnlyWhereThatUserCanGo`, and `test_neighbours` in `tools/cli/test.sh`.

## What that left, found by testers (models)

| script | cause | fix |
|---|---|---|
| `roots-backup-follows-a-renamed-link` | A copy's rights ignored the folders above its source, and a link's owner need not be who named it | A backup, a salvage's result and a restored file are closed to those who cannot enter each folder that is around the source and not around the copy |
| `roots-backup-follows-a-link-to-a-groups-folder`, `owners-restore-follows-a-link-to-her-own-groups-folder` | Any group's right counted as the link owner's | Only a known member's does: by the link's group, by a folder that only members can write, or by the group database |
| a program's own `backup` | Only the command judged links | `Database::open` still follows them, but judges them, and a handle that came by a doubtful one makes no backup |
| `roots-load-follows-a-link-to-a-private-file` | Only folders were asked about | A link that may be planted must lead to a file that its owner may read. For a command that writes, that owner must be able to write it, also for any last link that root follows |
| `swapped-link-lets-root-create-in-a-private-folder` | The command judged a path, and opened its text again | It opens what it judged (`Location::judged`) |
| `roots-links-are-refused-in-a-user-namespace` | The real root's links looked like a stranger's, and a sandbox's root got root's rules | Links in `/` and `/dev` are the system's. A root with no other user in its namespace counts as any user |

**Cost.** `Database::open` makes that walk too, and reads and commits make none. A copy takes about ten calls for each folder above it and its source. One that leaves a private folder needs a `chmod` before others
can read it. That goes for a restore to a new name from a private folder of backups too. A teammate's link is refused if nothing shows that its owner is in the folder's group.

That rule at first gave an empty entry to each user whom the source names and the folder does not, which overrode that user's group (`backup-is-closed-to-a-named-teammate`, from a tester). Such an entry is now dropped,
unless it holds its user back (`Planted.ABackupThatLeavesATeamsDirectory...`).

**Left.** Root follows a folder link in a user's own folder to a private file, and reads through a last one (`roots-drop-follows-a-folder-link-in-a-users-own-folder`). That is just how a deploy user's link leads to a service's database.
A stream or a dump goes where its caller sends it. Root's `put` still follows a link that a stranger has renamed, if its owner may write the database. The drop-in's `mdb_env_copy` follows links and ignores folders, as LMDB's does.

**Tests.** `Output.ACopyIsClosedToThose...`, `Output.ALinkShowsItsOwner...`, `Output.AProgramMakesNoBackup...`, `Output.AUsersLinkLeadsACommand...`, `Output.ALinkThatComesAfter...`, `Output.ASandboxWithOneUser...`.
