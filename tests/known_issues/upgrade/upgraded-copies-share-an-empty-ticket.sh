#!/usr/bin/env bash
# 0.1.0 commits another row to each of two copies. The first is upgraded, and a deferred transaction reads its row and writes nothing. The second is then put in its place.
# Right: that transaction's ticket is not confirmed. With CONTROL=1 it writes a row.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
source "${here:?}/releases.bash"
release 6de8f10
mkdir live
"${old:?}/bin/wharf" put live/db t first v && cp -r live copy && "$old/bin/wharf" put live/db t invoice v && "$old/bin/wharf" put copy/db t other v || exit 77
timeout 90 python3 - <<'PY'
import wharf
from histories import CONTROL, PATH, judge, put_back
def read(txn):
    table = txn.find_table("t")
    if txn.get(table, b"invoice") and CONTROL: txn.put(table, b"seen", b"v")
with wharf.open(PATH) as db: lost = [db.wait(db.update_deferred(read)[1])]
put_back("copy")
judge(lost)
PY
