# `check` blamed a hidden tree, and not the table to drop

Found by a fixer, which is a model, with two testers' loads under random damage to the main file.

After each run it demanded an open, commits, a checkpoint and a reopening, and a backup unless `check` named a table. With the first load it then dropped the tables that were named, and demanded a backup, a compaction and a clean `check`.

| load | runs | clean | the others |
|---|---|---|---|
| ten processes, with kills and pauses, and about 10 to 150 hits | 88 | 86 | One hit the catalogue. One is this bug |
| power cuts and failed requests on ext4 and XFS, with four hits between rounds | 12 | 10 | Both hit one of the first pages, which concern every table |

No checkpoint failed in a run whose first pages were sound. Under 0.2.0, 22 of 28 runs of the first load ended with one failing.

For 0.2.4 both loads were run again, on tmpfs, ext4 and XFS, for 10 or 12 s each. Every run then had to drop the tables that `check` named, and pass a backup, a compaction and a clean `check`.

| fault | runs | clean | the others |
|---|---|---|---|
| disks that fill, with kills and pauses, and power cuts under the second load | 140 | 140 | |
| random damage | 100 | 99 | The checker stopped at a `compact` that gave `io` for a damaged page, as it should. It now allows that, as the first load's does |

None of those hits happened to damage the catalogue, which would still stop every table. The filler was deleted before the demands, so these runs say nothing of a disk that stays full.

**How it showed.** A page of a large transaction went bad before it was merged. `check` named "hidden tree 639", and backups failed after every table that it named had been dropped.

**Fix.** `check` names the table that such a layer belongs to. Dropping that discards the layer unread.

**Test.** `ContainedDamage.InALayerIsBlamedOnItsTable`.

**Left until 0.6.** A backup fails at a damaged page of any table. One that left the page out would pass for whole, and would replace the last good backup. Version 1 of the format
has no way to mark a page as lost. `salvage` copies the rest, and says what is missing.

Three stand-ins for the page were weighed later, and none was built:

| stand-in | why not |
|---|---|
| the bad bytes | Every release's `restore` refuses a page that fails its checksum |
| an empty leaf, or no table | Rows turn from `corrupt` to absent |
| an intact page of zeros | A page of a value has no header, so the restored value would be wrong in silence. A node would be readable and yet no node, which a drop does not go around |

Release 0.6 has a fourth: a blank page whose checksum is inverted. A restore can tell that from damage to the backup, and writes it as it is, so the engine meets an ordinary damaged page and needs no change.
It is an option, `allow_damage`, since the first objection stands: a schedule that went on succeeding would in time discard the last backup that has those rows.
The old script wanted a plain `wharf backup` to exit with 0, and was replaced by `BackupOfDamage.*` and `command.maintenance`.
