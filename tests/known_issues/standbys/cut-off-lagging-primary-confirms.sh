#!/usr/bin/env bash
# A lagging standby is promoted while the primary has no relay, but a program there keeps the database open.
# Right: it confirms no commit.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
import wharf
a, b = everyone = hosts("ab")
set_up(everyone)
program = wharf.open(a.db)
a.kill()
b.promote()
judge_replaced(a)
END
