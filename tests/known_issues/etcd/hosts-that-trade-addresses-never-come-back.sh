#!/usr/bin/env bash
# Three hosts have lasting names and disks, and addresses from a pool, as pods do. All are stopped cleanly, and each comes back with an address
# that another had before.
# Right: they elect a primary by themselves, as they do with addresses that are new.
# CONTROL=1 gives them new addresses.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from etcds import *
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
for host in everyone:
    host.stop()
ports = [free_port() for _ in everyone] if CONTROL else [b.port, c.port, a.port]
for host, port in zip(everyone, ports):
    host.port, host.address, host.join = port, f"127.0.0.1:{port}", [f"127.0.0.1:{each}" for each in ports]
    host.start()
if not commits(everyone, 30):
    wrong(f"all three are up with sound disks, and none commits in 30 s: {problems_of(a)}")
right("a primary was elected")
END
