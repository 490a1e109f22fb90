# Another user's link or pipe led a salvage, a restore or a backup astray

**Found by** a tester (a model): `roots-salvage-writes-into-another-database`, `roots-restore-reads-through-a-users-link`, `restore-through-a-link-gives-rows-to-a-stranger` and
`backup-goes-into-a-strangers-pipe`. One user changed or read another's rows through root's commands.

| cause | fix |
|---|---|
| A salvage opened its unfinished result again by name, and joined its source by name | Both go by `Location`, which admits one file and creates none |
| A restore followed any link to a backup, and gave the rows the target's rights | Its inputs get the walk that outputs get. A link may also lead to its owner's own file |
| Only the file at a link's end was asked whether it may have been planted | The link is asked too |
| The command judged a stream's last link by `lstat`, opened it later, and never asked whose pipe it was | Streams get the same walk, and are opened from its end. A pipe must be root's, the caller's or the database owner's, unless it is named by its descriptor |
| The database's owner was found by its name, which may lead elsewhere by then (`backup-pipe-is-judged-by-another-database`, from a later tester) | The open file is asked |

`verify` still follows any link, since it gives nothing away.

**Tests.** `Output.ASalvageWritesOnlyToTheFileThatItMade`, `Output.ARestoreReadsThroughAUsersLinkOnlyWhatIsThatUsers`, `Output.AFileThatAStrangerHasLinkedToDoesNotChooseWhoReadsARestore`,
`Output.AStreamGoesIntoNoStrangersPipe`.
