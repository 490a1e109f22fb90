#!/usr/bin/env bash
# Every relay of a quorum is down, and a was its last primary. A start-up script runs `cluster switch --to a`, and takes exit status 0 for success.
# Right: it fails, as it does for any other host that is down. CONTROL=1 names b.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, "--failover-after", 2, etcd=Etcd())
for host in everyone:
    host.relay.kill()
time.sleep(3)
status, said = c.cluster("switch", "--to", "b" if CONTROL else "a", "--timeout", 3)
(wrong if status == 0 else right)(f"with no relay running, it exits with {status}: {said}")
END
