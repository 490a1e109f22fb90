#!/usr/bin/env bash
# A program inserts 800,000 rows with random text keys, such as UUIDs, in one transaction. That makes a database of 70 MB.
# Right: it commits, as on SQLite, which needs 13 MB of memory. Only a transaction past 2 GiB gives SQLITE_FULL.
# CONTROL=1 gives SQLite a cache of 200 MB, so that it writes each page once.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
cat >load.py <<'PY'
import os, random, resource, sqlite3, sys
connection = sqlite3.connect("app.db")
if os.environ.get("CONTROL") == "1":
    connection.execute("pragma cache_size = -200000")
connection.execute("create table t(id text primary key, n)")
keys = random.Random(1)
memory = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
try:
    for _ in range(80):
        connection.executemany("insert into t values(?, ?)", (("%032x" % keys.getrandbits(128), n) for n in range(10000)))
        size = connection.execute("pragma page_count").fetchone()[0] * 4096 >> 20
    connection.commit()
except sqlite3.Error as error:
    print(f'"{error}" when the database had {size} MB, and the process {memory()} MB')
    sys.exit(3)
print(f"committed {size} MB with {memory()} MB of memory")
sys.exit(3 if memory() > 12 * size else 0)
PY
said=$(on_wharf python3 load.py 2>errors)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the program failed: $(tail -1 errors)" ;;
esac
