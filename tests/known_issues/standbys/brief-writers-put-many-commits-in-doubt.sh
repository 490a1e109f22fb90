#!/usr/bin/env bash
# A quorum's primary loses both standbys. For 4 s, programs each defer one commit and exit without closing.
# Right: those that come after the first two seconds are refused. CONTROL=1 has them close.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
import wharf
a, b, c = everyone = hosts("abc")
set_up(everyone, "--failover-after", 30, etcd=Etcd())
for host in (b, c): host.relay.send_signal(signal.SIGSTOP)
def defers():
    if (child := os.fork()) == 0:
        status = 1
        try:
            db = wharf.open(a.db, timeout=1.5, local_reads=True)
            db.update_deferred(lambda txn: txn.put(txn.create_table("t"), b"k", os.urandom(8)))
            status = 0
            if CONTROL: db.close()
        finally:
            os._exit(status)
    return os.waitpid(child, 0)[1] == 0
if not defers(): cannot("the first commit was refused")
if comes_true(lambda: not defers(), 4): right("commits stop")
wrong("commits are still put in doubt after 4 s")
END
