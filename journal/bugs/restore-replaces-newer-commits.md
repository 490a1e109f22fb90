# Positions were compared across histories

Also `increments-succeed-and-never-restore`, `restored-database-confirms-absent-commit` and `increment-replaces-the-only-full-backup`. Found by testers, which are models.

- **Seen:** after a copy was put back, `restore` without `--replace` destroyed newer commits. A restored database confirmed its source's later
  tickets. An increment replaced the only full backup, beside one that was unfinished, damaged or of another history. Increments of a copy that was put back
  succeeded, and could not be restored.
- **Cause:** copies of a database use the same positions, and headers were taken at their word.
- **Fix:** a target that has ever been written needs `--replace`. A restored database starts 2^24 to 2^25 generations on, at random, so that two
  restores of one backup differ too. An increment is verified on top of the chain in its directory, before it gets its name or replaces one of them.
- **Cost:** `--replace` is needed more often, and such an increment reads its chain.
- **Not done:** comparing with the base alone, which proves nothing of the pages that the base leaves out. A digest for each of those
  would add 0.8% of the database to every increment.
- **Tests:** `History.*`.
