#!/usr/bin/env bash
# A program is in a bulk load when the primary is switched to b, and the load fails with not_primary. The program stays attached, and the
# primary is switched back. Right: the abandoned load's pages are free, so `compact` succeeds and its rows leave the main file.
# CONTROL=1 has the program abandon the load by itself.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
import wharf
a, b, c = everyone = hosts("abc")
set_up(everyone, "--failover-after", 2, etcd=Etcd())
db = wharf.open(a.db)


def rows():
    for row in range(60000):
        if row == 30000:
            if CONTROL:
                raise KeyError
            must("cluster", "switch", a.db, "--to", "b")
        yield b"%08d" % row, b"NEVER-COMMITTED" + bytes(600)


try:
    db.bulk_load(db.table("loaded"), rows())
    cannot("the load was committed")
except (KeyError, wharf.NotPrimaryError):
    pass
must("cluster", "switch", a.db, "--to", "a")
table = db.table("t")
for turn in range(20):
    db.update(lambda txn: txn.put(table, b"k", b"%d" % turn))
    time.sleep(0.1)
status, said = command("compact", a.db, "--wait", 10)
with open(a.db, "rb") as file:
    left = file.read().count(b"NEVER-COMMITTED")
(wrong if status != 0 or left else right)(f"compact exits with {status}, and {left} rows of the load are in the file: {said.split('db: ')[-1][:110]}")
END
