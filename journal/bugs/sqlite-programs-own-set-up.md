# A program's automatic extensions and its own VFS

A tester, which is a model, found the first in [an unreleased fix](pragmas-reached-attached-files.md), and the second in 0.7.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With an automatic extension that set defensive mode or an authorizer, or attached a file, no Wharf file could be attached to a plain database | The connection that tries the pager's flags got that set-up too | The trial undoes it, names only its own main database, and has a VFS of its own, `wharf-trial` | `sqlite.Neighbours.AnAutomaticExtension*` |
| Under a VFS that wraps Wharf's, a hot journal stayed on the disk. A program without the extension played it over the file, and destroyed that. After a commit to two files, a row that was rolled back was stored | The wrapped file was not recognised, so SQLite's own VFS made the journal, which Wharf's then did not delete | A file control, which wrappers pass on, finds the file | `sqlite.Neighbours.AProgramsOwnVfsMayWrapOurs` |

Each test fails without its fix. Neither fix has a cost that can be measured.
