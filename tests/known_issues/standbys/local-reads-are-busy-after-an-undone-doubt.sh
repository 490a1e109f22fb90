#!/usr/bin/env bash
# A failover undoes a program's commit in doubt, and the program learns that. Later its host is cut off, and it opens a handle
# with local reads. Right: that gives old answers. CONTROL=1 has the failover with no commit in doubt.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
import wharf
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, "--failover-after", 5, etcd=Etcd())
db = wharf.open(a.db, timeout=1, local_reads=True)
table = db.table("t")

def read(handle, *freshness):
    try:
        with handle.snapshot(*freshness) as snapshot:
            return snapshot.get(table, b"k")
    except wharf.BusyError:
        return None

a.kill()
if not CONTROL:
    try:
        db.update(lambda txn: txn.put(table, b"k", b"undone"))
        cannot("the commit was confirmed")
    except wharf.OutcomeUnknownError:
        pass
await_(lambda: any(command("put", host.db, "t", "k", "second", "--timeout", 1)[0] == 0 for host in (b, c)), "another host leads")
a.start("--failover-after", 5)
await_(lambda: read(db, "latest") == read(db) == b"second", "the doubt is settled")
b.kill()
c.kill()
if read(wharf.open(a.db, timeout=1, local_reads=True)) is None:
    wrong("a new handle's local read gave busy over a doubt that was settled")
right("the new handle reads")
END
