# What a killed teammate left shut out the owner

**Found by** a tester (a model). Each needed the teammate or root to mend it.

| find | cause | fix | test |
|---|---|---|---|
| `teammates-killed-backup-blocks-the-name` | The unfinished file was opened for writing, only to lock it, and the umask had made it 0640 | One who may only read it takes a shared lock, and then looks for others, so that two never remove it together. | `Planted.ATeammatesUnfinishedBackupIsRemovedOnceItsWriterIsDead` |
| `member-sets-no-note-beside-a-second-group` | A member asked whether each of the folder's groups may write by a function that says yes to its own user, so saw no outsiders and set no note | The question is about the group alone | `PlantedInTeamsDirectory.WhatAKilledTeammateLeavesIsRecoveredIfASecondGroupMayCreateFiles` |
| `one-denied-group-makes-a-crash-lock-out-the-owner` | A user who comes in as "other" might be in the denied group | That user notes on the main file that they are not, as `user.wharf.nonmember.*`. Only a writer can. Like a member's note, it outlasts a change of groups | `Planted.AGroupThatIsDeniedDoesNotMakeStrangersOfAllOthers` |
| `restore-forgets-who-is-a-member` | A restored file got the old one's rights, but not its members' notes | A file that takes another's place and rights gets its notes too | `PlantedInTeamsDirectory.WhatAKilledTeammateLeavesIsRecoveredAfterARestore` |
| a killed backup that others cannot read, or in a sticky folder | Only a lock shows that its writer is dead, and only its owner may remove it | It is left alone, and the next user takes `NAME.user-ID.wharf-partial`. Each attempt removes its user's own leftover | `Planted.OneThatCannotBeReadOrRemovedIsLeftAloneAndBlocksNobody` |
| `second-groups-writer-shuts-out-the-owner` | A writer by a second group did not give the side files that group, since the question said yes to its own user | It asks what others will see | `PlantedInTeamsDirectory.WhatAKilledTeammateLeavesIsRecoveredIfOnlyASecondGroupMayWrite` |

**Cost.** A backup, restore or salvage makes about six more calls to choose its name. A user who is not the owner sets one attribute for each denied group when creating a side file, and a restore lists the
attributes and copies each note. Nothing new is refused. Two users who cannot read each other's unfinished files may both write to one name, and the later rename is judged like any other.
A killed salvage under such a name leaves its side files until that name is used again.
