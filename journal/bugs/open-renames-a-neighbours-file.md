# An open renamed a neighbour's file, or failed on a stranger's

A tester, which is a model, found both in 0.7.0. Opening `orders` renamed `orders-journal` if that was an LMDB file, or a Wharf database that was being created, whose confirmed rows were then gone.
And in `/tmp`, four bytes in a stranger's `db-wal` made the owner's open fail.

**Cause.** Every file of that name that was empty or began with four zeros passed for SQLite's. One that could not be renamed was an error, whoever had made it.

**Fix.** A journal with no magic number must have the shape of SQLite's: a sector's and a page's size in its header, or exactly one sector of zeros. An empty file is renamed only under a lock that keeps it from becoming a database meanwhile.
In a sticky directory, a log that cannot be renamed is an error only if it is large enough to hold a page.

**Tests.** `Neighbours.ANewDatabaseOrAFileThatOnlyStartsWithZerosIsNotTakenForSqlites`, `Neighbours.AnEmptyJournalThatAConnectionMayYetFillIsSetAside` and `Privacy.AStrangersLogOfSqlitesStopsNoOpen`.

**Cost.** Creating a database of such a name can give an error if its neighbour is opened at that moment.

**Tried and undone.** At first an empty journal was left. A reviewer, which is a model, saw that an open connection could fill it later, and the lead showed that a plain SQLite then destroyed the database.

**Tried and taken out.** At first every other user's log was left in silence. A tester, which is a model, suspected a loss, and real SQLite showed it: one plain read wrote a teammate's log over confirmed rows.
So did the owner's own read of a database of mode 600, so it is not enough to ask whether the log's owner may write the database (`Privacy.AnotherUsersLogOfSqlitesThatCanHoldAPageStopsTheOpen`).

**Left.** A stranger who writes such a log can still stop opens (`rights/strangers-sqlite-log-stops-opens`).
