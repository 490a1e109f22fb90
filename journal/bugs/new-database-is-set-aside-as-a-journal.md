# A new database named `DB-journal` was set aside with its commits

A tester, which is a model, created one while other processes opened `DB`. In 30 of 871 runs the next open lacked a confirmed commit.

**Cause.** An opener of `DB` renames an empty file of that name, under a lock that keeps it empty. A creator that already had it open filled it afterwards.
By reading there was a second way: of two openers that had judged the same empty file, the later renamed the database that had since got the name.

**Fix.** A creator waits up to 0.2 s for that lock, and then checks its name, or starts again. Openers take turns to rename, and check the name first.

**Tests.** `Whereabouts.*SetAside*`, which fail without the fix. The tester's script passes.

**Cost.** While an opener is paused in that rename, others wait 0.2 s. They then leave a blank file to it, and move one that has SQLite's pages themselves.

**Left.** Older releases neither check nor take turns. An empty file that a program has made for a database of that name can still be renamed, and the database then starts in a new file, with the usual mode.
