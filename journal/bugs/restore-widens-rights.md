# An output was open to more users than its source

Also `restore-gives-rows-to-a-stranger`, `restore-from-a-stream-is-world-readable`, `root-gives-away-a-file-through-a-link` and
`killed-root-upgrade-locks-out-the-owner`. Found by testers, which are models.

- **Seen:** a restore took the rights of the first backup, of a stranger's empty file, or for a stream the default ones. Root's backup followed
  a user's link, and gave that user a file in root's directory. A killed upgrade left a file of root's in the owner's way.
- **Cause:** one model for the rights, chosen without regard to who had put it there; and a file that got its name before its owner.
- **Fix:** a restore grants only what all its backups do, and from a stream nothing. Only a file that no stranger can have planted keeps its
  rights. `resolve_output` judges the owner of each link on the way. The file is made unnamed, and linked once it has its rights.
- **Cost:** after a restore from a stream to a new name, other users need a `chmod`.
- **Not done:** narrowing a database that is replaced to its backups' rights. Backups are often more private than the database, and its
  users would be locked out.
- **Tests:** `Output.*`.

## Three more ways, found by a tester (a model)

| script | cause | fix |
|---|---|---|
| `restore-judges-the-name-and-copies-the-file` | Whatever had the target's name was judged, and the rights came from the file that was opened earlier | The open file is judged |
| `restore-gives-all-to-an-increments-owner` | Earlier backups narrowed the list, but not the choice of owner | The result is given away only to a user who may read every source |
| `salvage-gives-anothers-log-away` | With no header any log is followed, and the result had the main file's rights | Such a log counts as a source, in both formats. Leaving it out would lose commits after a mere `chown` |

- **Elsewhere:** an increment that was also the target escaped the earlier backups' limits, and a user whom one of them denied by name got in by the group.
- **Cost:** a group is no proof here, so the result stays the caller's if the owner could read a source only as a member.

## Planted targets and readers' backups, found by testers (models)

| script | cause | fix |
|---|---|---|
| `restore-keeps-a-planted-files-rights`, `plain-restore-fills-a-planted-standby` | The database's id, which every copy has, let a planted file keep its rights | Its owner must be known to be able to read every backup. Otherwise the restore is refused, since other rights would shut a real database's users out |
| a backup that a reader took | It is the reader's file, so root's restore gave the reader the database | It carries the attribute `user.wharf.reader.*`, and a restore from it stays the caller's |

- **Cost:** about twelve calls for each backup. In a shared directory, another user's database cannot be restored over from a stream. The attribute guards against a mistake only: the reader can remove it,
  just as the reader can forge rows, and a stream has none.
- **Left at first, and refused since without `--keep-rights`** (`restore-keeps-a-moved-copys-rights`): an old copy of a rightful reader's that someone else has renamed to the target. It is just what a database is whose backups are more private than itself,
  so refusing it would refuse every team whose backups are taken under umask 077.
- **Built and taken out:** in a shared directory, any other file kept its rights only if it had no more readers than the backups. That stopped a renamed file of root's. But a database with a damaged header is such a file too,
  and its service or team was shut out in silence (`restore-takes-a-services-database-from-it` and `restore-of-a-damaged-database-takes-the-teams-write`, from a tester).
- **Tests:** `Output.ARestoreFillsAUsersCopy...`, `Output.ADamagedDatabaseOfAShared...`, `Planted.AReaderWhoTookABackup...`.
