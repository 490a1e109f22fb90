#!/usr/bin/env bash
# A cluster's host is backed up, and restarts. Right: the next increment is small.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab")
fill(a.db, 8)
set_up(everyone)
must("backup", a.db, "full")
a.stop()
a.start()
must("backup", a.db, "increment", "--since", "full")
if os.path.getsize("increment") > os.path.getsize("full") / 2:
    wrong("the increment is about as large as the full backup")
right("the increment is small")
END
