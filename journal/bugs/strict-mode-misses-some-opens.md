# `WHARF_SQLITE_STRICT` missed some opens, and refused `wharf import`

**Found by** an independent tester (a model). `vfs=unix-excl` and `unix-dotfile` stored rows in SQLite's own files.

**Cause.** Neither locks the pending byte. The import reads its source through SQLite, in the service's environment.

**Fix.** The shared range is refused too, and the two VFSs that take no such lock are refused at the open. The import drops the setting for itself.

**Test.** `sqlite.strict`.
