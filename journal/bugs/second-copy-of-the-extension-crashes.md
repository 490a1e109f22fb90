# A second copy of the extension crashed, and a plain one took other files

**Found by** an independent tester (a model). The first died at the next open. With the second, a module that was loaded later made Wharf the default VFS.

**Cause.** SQLite loads extensions globally, so their `sqlite3_open` was found by the preloaded copy, and by later modules.

**Fix.** The search for SQLite passes over copies of this library. Only a copy that comes before the C library makes Wharf the default. A copy that finds the VFS registered leaves it in charge.

**Test.** `sqlite.loading`.
