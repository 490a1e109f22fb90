# A salvage shut the workers out

Found by a tester, which is a model.

- **Seen:** a salvage that began between two short-lived workers made every open give `busy` until it ended.
- **Cause:** with nobody attached, it held the lock that keeps a first opener from changing the files.
- **Fix:** a closed file is read with no lock. Nothing in it changes before it is marked in use, so the closed mark is compared at each report, and last before the result gets its name.
  If it has changed, the salvage starts again from a snapshot of the live database.
- **Cost:** work that is thrown away, and workers can now write to a damaged file while it is salvaged, as they could just before.
- **Left:** a crashed database stays shut. A first opener's recovery writes to the log that is being rescued, before any mark shows it.
- **Test:** `Salvage.OfAClosedDatabaseKeepsNoWriterOutAndStartsAgainAfterOne`.
