#!/usr/bin/env bash
# A SQLite commit over two files fails, since no file may grow. Right: no super-journal is left. CONTROL=1 lets it succeed.
source "$(dirname "$0")/../lib.sh"
LD_PRELOAD=$project/build/sqlite/wharf.so python3 - <<'END' || cannot "the program failed"
import contextlib, os, resource, sqlite3
sql = sqlite3.connect("one", isolation_level=None)
sql.executescript("attach 'two' as two; create table t(a); create table two.u(a)")
for statement in "begin", "insert into t values(1)", "insert into u values(1)": sql.execute(statement)
if os.environ.get("CONTROL") != "1": resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
with contextlib.suppress(sqlite3.Error): sql.execute("commit")
sql.close()
END
compgen -G 'one-mj*' >/dev/null && wrong "a super-journal is left"
right "none is left"
