#!/usr/bin/env bash
# All processes of a quorum's primary are killed just after a commit has returned. A user who may only read then takes a local snapshot.
# Right: it has that commit, or is refused. CONTROL=1 waits a second before the kill.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
((EUID == 0)) || cannot "it needs root"
needs setpriv util-linux
chmod 755 . && umask 022 && cp "$wharf" wharf
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
subprocess.run([sys.executable, "-c", f"""
import os, time, wharf
db = wharf.open("a/db")
table = db.table("t")
db.update(lambda txn: txn.put(table, b"k", b"second"))
time.sleep({CONTROL})
os.kill({a.relay.pid}, 9)
os._exit(0)"""], check=True)
a.relay.wait()
seen = subprocess.run("setpriv --reuid 65534 --regid 65534 --clear-groups ./wharf get a/db t k --local --timeout 2".split(),
                      capture_output=True, text=True)
if seen.stdout.strip() == "first":
    wrong("the onlooker lacks a commit that had returned on its host")
right("the onlooker got: " + (seen.stdout + seen.stderr).strip())
END
