#!/usr/bin/env bash
# A primary is promoted with no relay, which leaves it with no note of its standbys, as an upgrade does. Then it is replaced.
# Right: it confirms nothing. CONTROL=1 runs its relay in between.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab")
set_up(everyone)
b.kill()
a.kill()
a.promote()
if CONTROL:
    a.start()
    time.sleep(1)
    a.kill()
b.start()
b.promote()
judge_replaced(a)
END
