#!/usr/bin/env bash
# A lagging primary restarts while a new standby takes its first copy. Right: it takes commits again by itself.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = hosts("ab")
fill(a.db, 12)
must("cluster", "init", a.db, "--key-out", "key", "--lagging")
a.start("--copy-rate", "200kB")
b.start()
await_(lambda: any(each["state"] == "copying" for each in a.status()["standbys"]), "b takes a copy")
a.stop()
a.start()
if comes_true(lambda: command("put", a.db, "t", "k", "v", "--timeout", 1)[0] == 0, 10):
    right("commits go on")
wrong(f"no commit in 10 s: {a.status()['problems']}")
END
