#!/usr/bin/env bash
# a fails and b is promoted. b is lost in turn, and a is promoted again.
# Right: b confirms nothing as it returns. CONTROL=1 lets a follow b first.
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
a.kill()
promote(b)
if CONTROL:
    a.start()
    await_(lambda: b.is_well(1), "a follows")
    a.kill()
b.kill()
a.start()
promote(a)
must("put", a.db, "t", "k", "new")
judge(b)
END
