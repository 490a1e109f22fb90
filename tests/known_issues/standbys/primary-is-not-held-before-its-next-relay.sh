#!/usr/bin/env bash
# A primary is promoted with no relay, which leaves it with no note of its standbys, as an upgrade does. Then it is replaced.
# Right: it confirms nothing. CONTROL=1 runs its relay in between.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"

with_hosts <<'END'
from hosts import *
def promote(host): await_(lambda: host.cluster("promote", "--accept-loss")[0] == 0, "the promotion")
def judge(host):
    read, put = command("get", host.db, "t", "k", "--timeout", 1), command("put", host.db, "t", "k", "stray", "--timeout", 1)
    if read[0] == 0 or put[0] == 0: wrong(f"the replaced primary: get gave {read}, and put exited with {put[0]}")
    right("it neither answers nor confirms")
a, b = everyone = hosts("ab")
set_up(everyone)
b.kill()
a.kill()
promote(a)
if CONTROL:
    a.start()
    time.sleep(1)
    a.kill()
b.start()
promote(b)
must("put", b.db, "t", "k", "new")
judge(a)
END
