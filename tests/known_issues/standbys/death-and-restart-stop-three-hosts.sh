#!/usr/bin/env bash
# Of a quorum's three hosts the primary dies, and another's relay restarts at once. Right: commits go on.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
a.kill()
b.kill()
b.start()
if comes_true(lambda: any(command("put", host.db, "t", "k", "v", "--timeout", 1)[0] == 0 for host in (b, c)), 15):
    right("commits go on")
wrong("no commit in 15 s")
END
