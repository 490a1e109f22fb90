#!/usr/bin/env bash
# This release gives out a ticket, and closes. 0.2.0 then commits a row. Right: the ticket is confirmed. With CONTROL=1 this release commits that row.
source "$(dirname "$0")/../lib.sh"
source "$here/releases.bash"
release 386f9cf
older=$old/bin/wharf
[[ ${CONTROL:-} == 1 ]] && older=${wharf:?}
ticket=$(python3 -c '
import wharf
with wharf.open("db") as db: print(db.update_deferred(lambda txn: txn.put(txn.create_table("t"), b"invoice", b"v"))[1])') || cannot "no ticket"
"$older" put db t later v || cannot "the second commit failed"
said=$(python3 -c '
import sys, wharf
with wharf.open("db") as db: db.wait(int(sys.argv[1]))' "$ticket" 2>&1) && right "the ticket is confirmed"
wrong "${said##*$'\n'}"
