# The log of a replaced database kept erased rows

Found by a tester, which is a model.

- **Seen:** after `restore --replace` over a crashed database, a row that was later erased stayed in `db-wal-aside-*`.
- **Cause:** the new database's first opener cannot know that nobody wants that log.
- **Fix:** once its rename is durable, the restore locks the log against all holders, checks that it is the replaced file's, and removes it.
- **Left:** the log stays if the restore is killed first, an opener holds it just then, or the old file has format 1 or a damaged header.
- **Test:** `History.ARestoreRemovesTheLogOfWhatItReplacesUnlessThatHasAnotherName`.
