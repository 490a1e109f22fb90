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
await_(lambda: b.cluster("promote", "--accept-loss")[0] == 0, "b is promoted")
if command("put", a.db, "t", "k", "stray", "--timeout", 1)[0] == 0:
    wrong("the replaced primary confirmed a commit")
right("it confirms nothing")
END
