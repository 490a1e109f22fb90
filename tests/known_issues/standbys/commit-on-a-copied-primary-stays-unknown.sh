#!/usr/bin/env bash
# A commit on a quorum's primary reaches the standbys, and the primary's relay is paused before it hears that. The others elect a primary,
# and go so far ahead that the old one needs a copy. Right: the commit returns. With CONTROL=1 they stay close.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
import wharf
from concurrent.futures import ThreadPoolExecutor
a, b, c = everyone = hosts("abc")
set_up(everyone, "--keep-log", "1MB", "--failover-after", 2, etcd=Etcd())
must("cluster", "allow-writes", a.db)
db = wharf.open(a.db, timeout=120)
table = db.table("t")
def signal_relays(number, *some):
    for host in some:
        with open(f"/proc/{host.relay.pid}/task/{host.relay.pid}/children") as children:
            for pid in [host.relay.pid, *map(int, children.read().split())]:
                os.kill(pid, number)
signal_relays(signal.SIGSTOP, b, c)
commit = ThreadPoolExecutor().submit(db.update, lambda txn: txn.put(table, b"k", b"second"))
time.sleep(0.5)
signal_relays(signal.SIGSTOP, a)
signal_relays(signal.SIGCONT, b, c)
await_(lambda: b.has("k", "second") and primary_of([b, c]), "another primary has the commit")
if not CONTROL:
    fill(primary_of([b, c]).db, 150)
    for host in (b, c):
        must("checkpoint", host.db)
signal_relays(signal.SIGCONT, a)
try:
    commit.result()
except wharf.OutcomeUnknownError as error:
    await_(lambda: "copied the database" in a.said(), "a takes a copy")
    wrong(str(error))
right("the commit returned" + (", after a copy" if "copied the database" in a.said() else ""))
END
