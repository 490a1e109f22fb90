# A paused first opener, a paused last closer, and a dead parent's raw child hold others up

**Found by** a tester, which is a model, from the exceptions that the documents admit. All three stay open. Others get `busy` at their timeout, and nothing is lost.

| script | cause | why each fix puts data at risk |
|---|---|---|
| `paused-closer-stops-all-opens` | The closer locks a side file, checks its name and unlinks it | An opener that went around it would make a new log under the same name, which the woken closer unlinks, commits and all. An unlink can be fenced by a trash directory. That was built, and taken out for the holes that it made ([side-files.md](side-files.md)). It cannot come back beside 0.2.0, whose openers call off no trash and rely on the lock, so the lock would stay and still hold everyone. Never removing the log lost data in 0.1.0 ([open-and-close.md](open-and-close.md)) |
| `paused-first-opener-stops-all-opens` | It holds the presence lock while it empties `-shm`, rewrites the marks and adopts the log | A write cannot be fenced. One that wakes late would truncate the live `-shm`, or put older marks over newer ones. Building `-shm` aside removes only the first of those. 0.2.0 takes that same lock as its proof that nobody is attached, so going around it also needs a new layout |
| `raw-fork-child-keeps-dead-parent-alive` | `_Fork` runs no handlers, so the child keeps the descriptions that hold the parent's locks | The child holds the lock as truly as the parent did. A lifeline is cut while other threads still write, so it may not free a slot or let a restore in. Locks that belong to the process are not inherited, but any `close` of the file in the program drops them while it still writes |

Nothing was built for these. The parent's lifeline does open the exclusive gate, so writers go on; only `compact` and `restore` wait for it.
