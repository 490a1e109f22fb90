# A user's file named `db-shm` was deleted if it began with zeros

Found by a model that read the code, and reproduced by another.

- **Seen:** a disk image of that name was gone after the upgrade of a file of format 1. After `chmod -R +t`, any open emptied it.
- **Cause:** the first release's `-shm` begins with zeros until it has recovered, and a power cut can leave any `-shm` so. One sector of zeros was taken for proof.
- **Fix:** the upgrade removes such a file only if it is no longer than that release's first write, and trusts no flag if the main file has one too. An opener empties a flagged one only beside a log that is
  not empty. Any other is set aside, or refused and left alone.
- **Left:** a user's `db-shm` that is flagged, begins with zeros and has a log of this database beside it, and a flagged `db-log` of that kind.
- **Test:** `Upgrade.DeletesNoUsersFileThatBeginsWithZeros`.
