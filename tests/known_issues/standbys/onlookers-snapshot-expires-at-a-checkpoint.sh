#!/usr/bin/env bash
# A user who may only read takes short snapshots on a quorum's primary, which commits and checkpoints.
# Right: none expires. CONTROL=1 leaves the checkpoints out.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
((EUID == 0)) || cannot "run as root"
chmod 755 .
with_hosts <<'END'
from hosts import *
import wharf
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
onlooker = start([sys.executable, "-c", f"""
import os, time, wharf
os.setuid(61001)
with wharf.open("{a.db}", read_only=True, local_reads=True) as db:
    for _ in range(200):
        with db.snapshot() as snapshot:
            time.sleep(0.05)
            snapshot.get(snapshot.find_table("t"), b"k")
"""], "onlooker.log")
with wharf.open(a.db) as db:
    while onlooker.poll() is None:
        db.update(lambda txn: txn.put(txn.create_table("t"), b"k", os.urandom(100)))
        if os.environ.get("CONTROL") != "1":
            db.checkpoint()
said = open("onlooker.log").read().strip().rpartition("\n")[2]
if "SnapshotExpired" in said:
    wrong(said)
if onlooker.returncode != 0:
    cannot(said)
right("200 snapshots were read")
END
