#!/usr/bin/env bash
# 0.1.0 commits another row to each of two copies, and restores a standby from each. In the first, a deferred transaction reads its row and writes nothing.
# The second is then put in its place. Right: that transaction's ticket is not confirmed. With CONTROL=1 it writes a row.
source "$(dirname "$0")/../lib.sh"
source "$here/releases.bash"
release 6de8f10
mkdir live copy
"$old/bin/wharf" put one t first v && cp one two && "$old/bin/wharf" put one t invoice v && "$old/bin/wharf" put two t other v || cannot "the set-up failed"
for pair in one:live two:copy; do
  { "$old/bin/wharf" backup "${pair%:*}" "$pair.backup" && "$old/bin/wharf" restore "${pair#*:}/db" "$pair.backup"; } >/dev/null || cannot "no standby"
done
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
