#!/usr/bin/env bash
# With allow-writes, eight programs on the primary take turns at exclusive transactions of 20 ms, and one on a standby asks for a turn. There is no fault.
# Right: turns go in the order of coming, so it waits for about eight of them. CONTROL=1 asks on the primary.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'PY'
import sys, time, wharf
from hosts import *

a, b, c = made = hosts("abc")
set_up(made, etcd=Etcd())
await_(lambda: a.cluster("allow-writes")[0] == 0, "writes are allowed")
time.sleep(1.5)
db = wharf.open((a if CONTROL else b).db)
table = db.table("t")
for _ in range(8):
    start([sys.executable, "-c", """
import time, wharf
db = wharf.open("a/db")
table = db.table("t")
while True:
    with db.begin_exclusive() as txn:
        txn.add(table, b"turns", 1)
        time.sleep(0.02)"""], "rivals.said")
time.sleep(2)

def turns():
    with db.snapshot() as snapshot:
        return int.from_bytes(snapshot.get(table, b"turns", b""), "little")

before, began = turns(), time.monotonic()
try:
    db.begin_exclusive().rollback()
    outcome = "had its turn"
except wharf.BusyError:
    outcome = "gave busy"
passed = turns() - before
(right if passed < 30 else wrong)(f"it {outcome} after {time.monotonic() - began:.1f} s, and {passed} turns of others")
PY
