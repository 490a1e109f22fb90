#!/usr/bin/env bash
# In a container of 160 MB, one exclusive transaction inserts 600,000 rows (290 MB) in scattered order into a table with two indexes.
# Right: it commits before it has read 5 GB from the disk. TMPDIR must be on a disk. It was seen where the disk reads 8 MiB ahead.
source "$(dirname "$0")/../lib.sh"
source "$support/mounts.bash"
needs sqlite3 sqlite3
[[ -f $project/build/sqlite/rows/libsqlite3.so.0 ]] || cannot "build SQL on rows first"
[[ $(stat -f -c %T .) != tmpfs ]] || cannot "TMPDIR is in memory"
memory_limit 160
LD_LIBRARY_PATH=$project/build/sqlite/rows limited sqlite3 -bail db "
  CREATE TABLE t(id INTEGER PRIMARY KEY, k, u NOT NULL UNIQUE, body); CREATE INDEX by_k ON t(k); BEGIN EXCLUSIVE;
  INSERT INTO t SELECT value * 7919 % 600011, value * 2654435761 % 1003, 'u' || (value * 48271 % 2147483647), printf('%400d', value)
  FROM generate_series(1, 600000); COMMIT" &
load=$!
while kill -0 $load 2>/dev/null; do
  program=$(head -1 "$group/cgroup.procs")
  read_bytes=$(awk '$1 == "read_bytes:" { print $2 }' "/proc/$program/io" 2>/dev/null)
  if ((${read_bytes:-0} > 5 << 30)); then
    kill -9 "$program" && wait $load 2>/dev/null
    wrong "it had read 5 GB after $SECONDS s, and was still inserting"
  fi
  sleep 0.2
done
wait $load || wrong "the program ended with $?"
right "it committed after $SECONDS s"
