# The command succeeded and left its log

A tester, which is a model, made the script from a limit that the documents admitted.

**How it showed.** On a disk whose syncs took 3 s, `wharf load db && mv db elsewhere` moved a file that still needed its log.

**Cause.** The last close ends at the timeout, however well it is getting on, and a failed close leaves the status alone.

**Fix.** A command that has written opens the database again after such a close, and checkpoints for as long as nobody else is attached. A signal still ends that.

If the close fails for another cause, such as a full disk, the status is 8. It is a status of its own, so that a script does not repeat a command that has taken effect.
A command that only reads keeps its status, and warns.

**The load itself** then took over 130 s, since [each allocation is synced](power-cut-without-journal-wipes-main-file.md) and the file grew by a quarter at a time.
The sync stays. After one that took a second, the next step is a whole zone of 64 MiB, which such a disk may then hold unused. Doubling on every disk
would have cost that everywhere. And a session that grew into length which the file already had took no step ahead at all, and synced for each image. It now counts that as growth.
A grower that loses a race syncs again only if a compaction has given blocks back meanwhile: syncing each time made a crowd displace the checkpointer, in the simulator.

**Tests.** `command.maintenance` is the last to close a long log with a timeout of 0, and one whose checkpoint has no room. `Growth.TakesFewStepsWhereSyncsAreSlow`.

**It reopened by the path's text,** which a model found by reading. If a link had been pointed elsewhere meanwhile, the command closed that other database and succeeded.
It now goes on only with the file that it wrote, and otherwise gives status 8. `command.maintenance` shows it.
