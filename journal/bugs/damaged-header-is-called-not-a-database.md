# A damaged header gave `SQLITE_NOTADB`

**Found by** an independent tester (a model). Programs delete a file on that code, though a salvage found every row.

**Cause.** The default VFS passed every file without Wharf's magic to SQLite.

**Fix.** A file that has neither magic is refused with `SQLITE_CANTOPEN` if it has a log of Wharf's beside it, or a page of Wharf's in its first 256 KiB.

**Test.** `sqlite.Neighbours.TheDefaultVfsDoesNotLeaveAFileThatHasLostItsHeader…`.

**Cost.** Each open of an encrypted SQLite file reads those bytes.
