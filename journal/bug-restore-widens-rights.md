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
