# The preload broke a second copy of SQLite

A tester, which is a model, found this in release 0.6.0. A plug-in with its own shared SQLite could open no file at all.

**Cause.** The library serves one SQLite. For a second it failed as an automatic extension, which fails every open.

**Fix.** The preload warns once, and leaves that copy alone.

**Test.** `sqlite.loading`. It fails without the fix.

**Cost.** None.
