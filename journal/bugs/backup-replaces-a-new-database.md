# A target was judged early and replaced late

Also `salvage-replaces-a-new-database`, `killed-restore-leaves-empty-database`, `interrupted-restore-replaces-the-database`,
`restore-replaces-a-database-in-use`, `backup-publishes-anothers-unfinished-file` and `empty-increment-in-a-stream-restores`. Found by
testers, which are models.

- **Seen:** a database that appeared under the target's name was overwritten. A killed restore left an empty file, on which a service started.
  A restore said "interrupted" after its rename. A run whose `.wharf-partial` was deleted renamed another run's.
- **Cause:** each caller judged the name in its own way, some time before a plain rename. A restore created the target in order to lock it.
- **Fix:** `PendingFile::publish` syncs, has the caller judge and lock the target and ask about interruption, checks that both files still
  have their names, and renames. A free name is taken with `RENAME_NOREPLACE`. After the rename the command reports success whatever signal
  comes, and a failed sync of the directory is `outcome_unknown`. The command refuses an empty stream among its inputs.
- **Left:** Linux has no rename that replaces only a given file. One that is moved over an existing target between the last check and the
  rename is still replaced.
- **Tests:** `Output.*`, `command.stops`, `command.maintenance`.
