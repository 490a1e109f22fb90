#!/usr/bin/env bash
# A replaced lagging primary's files are moved to another place, without the hidden ones.
# Right: they confirm nothing. CONTROL=1 moves the relay's directory too.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab")
set_up(everyone)
a.kill()
b.promote()
moved = Host("moved")
for name in os.listdir("a"):
    if name.startswith("db") or (CONTROL and name == ".db-relay"): os.rename("a/" + name, "moved/" + name)
judge_replaced(moved)
END
