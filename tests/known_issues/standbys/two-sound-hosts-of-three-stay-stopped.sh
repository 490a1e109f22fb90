#!/usr/bin/env bash
# Of a quorum's three hosts, c is rebooted, which takes over 5 s. Meanwhile the other standby dies. Then c is back, with its disk.
# The primary has run throughout. Right: the primary and most of the hosts are up, so commits go on, at the latest once the
# operator has vouched for those that the status names. CONTROL=1 has c come back before the other dies.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
c.stop()
time.sleep(8)
await_(lambda: primary_of(everyone), "there is a primary")
if CONTROL:
    c.start()
    await_(lambda: primary_of(everyone, 2), "c is back")
primary = primary_of([a, b]) or cannot("the primary has moved")
(b if primary is a else a).kill()
time.sleep(2)
if not CONTROL:
    c.start()
commits = lambda: any(command("put", host.db, "t", "k", "second", "--timeout", 1)[0] == 0 for host in (primary, c))
if comes_true(commits, 15):
    right("commits go on")
vouched = [primary.cluster("vouch", host.name) for host in (primary, c)]
if comes_true(commits, 10):
    right("commits go on after vouching")
wrong(f"no commit in 25 s; the status says {primary.status()['problems'][:1]}, and vouch says {[said for _, said in vouched]}")
END
