#!/usr/bin/env bash
# a is lost, and b is promoted and forgets it. b is lost before c has followed it, and c is promoted.
# Right: b confirms nothing as it returns. CONTROL=1 lets c follow b first.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone)
for host in (a, c): host.kill()
b.promote()
must("cluster", "remove", b.db, "a")
if CONTROL:
    c.start()
    await_(lambda: b.is_well(1), "c follows")
    c.kill()
b.kill()
c.promote()
judge_replaced(b)
END
