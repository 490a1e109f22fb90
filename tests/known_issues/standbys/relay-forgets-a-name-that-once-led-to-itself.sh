#!/usr/bin/env bash
# Without etcd. Both relays have one --join address, which the operator points at the primary, as a name in DNS or a floating address would be.
# The primary is moved to b, and the address with it.
# Right: a looks there again, and follows b. CONTROL=1 lists both hosts' own addresses too.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab")
name = Proxy(a.port)
for host in everyone:
    host.join = [name.address] + (host.join if CONTROL else [])
set_up(everyone)
time.sleep(2)
must("cluster", "demote", a.db)
await_(lambda: b.cluster("promote", "--accept-loss")[0] == 0, "the promotion")
name.to_port = b.port
if not comes_true(lambda: a.state() == "following", 15):
    wrong(f"a does not follow after 15 s; its status says {a.status()['problems']}")
right("a follows b")
END
