# What a killed teammate left shut out the owner

**Found by** a tester (a model). Each needed the teammate or root to mend it.

| find | cause | fix | test |
|---|---|---|---|
| `teammates-killed-backup-blocks-the-name` | The unfinished file was opened for writing, only to lock it, and the umask had made it 0640 | One who may only read it takes a shared lock, and then looks for others, so that two never remove it together. One that cannot be read still blocks the name, since only a lock shows that its writer is dead | `Planted.ATeammatesUnfinishedBackupIsRemovedOnceItsWriterIsDead` |
| `member-sets-no-note-beside-a-second-group` | A member asked whether each of the folder's groups may write by a function that says yes to its own user, so saw no outsiders and set no note | The question is about the group alone | `PlantedInTeamsDirectory.SoItIsIfASecondGroupMayCreateFiles` |
| `one-denied-group-makes-a-crash-lock-out-the-owner` | A user who comes in as "other" might be in the denied group | That user notes on the main file that they are not, as `user.wharf.nonmember.*`. Only a writer can. Like a member's note, it outlasts a change of groups | `Planted.AGroupThatIsDeniedDoesNotMakeStrangersOfAllOthers` |
| `restore-forgets-who-is-a-member` | A restored file got the old one's rights, but not its members' notes | A file that takes another's place and rights gets its notes too | `PlantedInTeamsDirectory.SoItIsAfterARestore` |
