# A program's automatic extensions, its own VFS and its build of SQLite

A tester, which is a model, found the first in [an unreleased fix](pragmas-reached-attached-files.md), and the others in 0.7.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With an automatic extension that set defensive mode or an authorizer, or attached a file, no Wharf file could be attached to a plain database | The connection that tries the pager's flags got that set-up too | The trial undoes it, names only its own main database, and has a VFS of its own, `wharf-trial` | `sqlite.Neighbours.AnAutomaticExtension*` |
| Under a VFS that wraps Wharf's, a hot journal stayed on the disk. A program without the extension played it over the file, and destroyed that. After a commit to two files, a row that was rolled back was stored | The wrapped file was not recognised, so SQLite's own VFS made the journal, which Wharf's then did not delete | A file control, which wrappers pass on, finds the file | `sqlite.Neighbours.AProgramsOwnVfsMayWrapOurs` |
| On a SQLite that was built with `SQLITE_DEFAULT_LOCKING_MODE=1`, a connection missed another's commit | No pragma sets that mode, and a main database on Wharf was not watched | Such a build has every file watched | `sqlite.Neighbours.ABuildWhoseLockingIsExclusiveByDefault*`, on a mock. The tester's script passes on a real build |

Each test fails without its fix.
