#!/usr/bin/env bash
# A preloaded Python program uses sqlite3, and also a plug-in that brings its own shared copy of SQLite, as wheels that bundle their
# libraries do. The plug-in opens an existing SQLite file.
# Right ("existing SQLite files stay SQLite's"): it opens.
# CONTROL=1 links the plug-in with the system's SQLite.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
needs cc gcc
needs patchelf patchelf
cat >plugin.c <<'C'
#include <sqlite3.h>
int try_open(const char* name) {
  sqlite3* connection;
  const int code = sqlite3_open_v2(name, &connection, SQLITE_OPEN_READONLY, 0);
  sqlite3_close(connection);
  return code;
}
C
cp -L "$(cc -print-file-name=libsqlite3.so)" libbundled.so && patchelf --set-soname libbundled.so libbundled.so || cannot "install libsqlite3-dev"
[[ ${CONTROL:-} == 1 ]] && library=sqlite3 || library=bundled
cc -shared -fPIC -o plugin.so plugin.c -L. -l$library -Wl,-rpath,"$work" || cannot "the plug-in does not compile"
cat >app.py <<'PY'
import ctypes, sqlite3, sys
sqlite3.connect(sys.argv[1]).executescript("create table t(n)")
code = ctypes.CDLL("./plugin.so").try_open(b"maps.db")
print(f"the plug-in's open of a SQLite file gave the code {code}")
sys.exit(3 if code else 0)
PY
python3 app.py maps.db >/dev/null || cannot "it fails without the preload too"
judge python3 app.py app.db
