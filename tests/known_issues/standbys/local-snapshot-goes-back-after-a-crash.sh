#!/usr/bin/env bash
# A quorum's primary shows a commit, and all of that host's processes are killed at once.
# Right: a local snapshot there still shows it.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
subprocess.run([sys.executable, "-c", f"""
import os, wharf
db = wharf.open("{a.db}")
db.update(lambda txn: txn.put(txn.create_table("t"), b"k", b"second"))
os.kill({a.relay.pid}, 9)
open("confirmed", "w")
os.kill(os.getpid(), 9)
"""])
if not os.path.exists("confirmed"):
    cannot("the commit failed")
time.sleep(1)
if a.has("k", "first"):
    wrong("it shows the row from before that commit")
right("it shows no older row")
END
