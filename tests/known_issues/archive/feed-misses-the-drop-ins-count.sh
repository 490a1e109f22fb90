#!/usr/bin/env bash
# A database of the LMDB drop-in feeds all its tables but one. A commit to that one also raises the count of commits in the fed table __lmdb__.
# Right: the feed's changes lead from one snapshot of the fed tables to the next.
# CONTROL=1 leaves no table out.
source "$(dirname "$0")/../lib.sh"
/usr/bin/python3 -c 'import lmdb' 2>/dev/null || cannot "install python3-lmdb"
mkdir env
LD_LIBRARY_PATH=$drop_in /usr/bin/python3 -c 'import lmdb; lmdb.open("env", max_dbs=1).open_db(b"sessions")' &&
  "$wharf" feed enable env/data.mdb --all >/dev/null 2>&1 || cannot "no database"
[[ ${CONTROL:-} == 1 ]] || "$wharf" feed disable env/data.mdb sessions
read_feed() { "$wharf" feed read env/data.mdb --table __lmdb__ "$@"; }
last_count() { grep '"key":"commits"' | tail -1 | grep -o '"value[_a-z]*":"[^"]*"'; }
read_feed --snapshot >lines
point=$("$wharf" point env/data.mdb)
"$wharf" put env/data.mdb sessions k w
read_feed --after "$point" >>lines
rebuilt=$(last_count <lines) real=$(read_feed --snapshot | last_count)
[[ $rebuilt == "$real" ]] || wrong "the feed leaves the row at $rebuilt, but the table has $real"
right "the feed leads to the table"
