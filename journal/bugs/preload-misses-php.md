# The SQLite preload missed Debian's PHP

A tester of 0.6.0, which is a model, found this. New databases were silently SQLite's own.

**Cause.** PHP loads its modules with `RTLD_DEEPBIND`, which binds them past a preloaded library.

**Fix.** The preload also takes `dlopen`, and prepares such a module's SQLite once it is loaded. Every other call is passed on by a jump, since the dynamic linker takes its search path from the return address. To load SQLite at start-up would have taken the place of a program's own copy.

**Test.** `sqlite.loading`, which fails without the fix, and also checks that search path.

**Cost.** That SQLite is started before the module can configure it, and is never unloaded.
