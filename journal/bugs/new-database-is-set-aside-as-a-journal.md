# A new database named `DB-journal` was set aside with its commits

A tester, which is a model, created one while other processes opened `DB`. In 30 of 871 runs the next open lacked a confirmed commit.

**Cause.** An opener of `DB` renames an empty file of that name, under a lock that keeps it empty. A creator that already had it open filled it afterwards.
By reading there was a second way: of two openers that had judged the same empty file, the later renamed the database that had since got the name.

**Fix.** A creator waits up to 0.2 s for that lock, and then checks its name, or starts again. Openers take turns to rename, and check the name first.

**Tests.** `Whereabouts.*SetAside*`, which fail without the fix. The tester's script passes.

**Cost.** While an opener is paused in that rename, others wait 0.2 s. They then leave a blank file to it, and move one that has SQLite's pages themselves.

**Left.** Older releases neither check nor take turns.

## The database then had the usual mode

An empty file that a user has made for a database of that name is renamed too, since nothing tells it from a journal that SQLite has yet to fill. The database then started in a new file, which others could read though the first was private.

**Fix.** Whoever creates such a name looks for empty files that were set aside from it, and gives the new file their rights, less the umask. The drop-in and the SQLite library do so too. It looks only after it has found the name missing, so no rename is missed, even an older release's.
A stranger's file in a sticky folder is no model, and with no other model the new file is private. To rename the file back would hand the database to a SQLite connection that may have it open.

**Tests.** `*OfItsEmptyFileThatWasSetAside` in the platform, SQLite and drop-in suites. All three fail without the fix.

**Cost.** While such an empty file stays, it also limits the rights of later databases of that name.

**Open: restores and imports.** They give such a database the rights of its source, so nobody new can read the rows, but that file's narrower ones are lost. Commit e893f335 made the empty file anew for them too.
A tester (a model) showed that a private source then came out with the wider rights of that file, so it was undone. `rights/restore-to-a-name-that-was-set-aside` is expected to fail.
