#!/usr/bin/env bash
# A quorum is given the three members of an etcd. The first one's machine is rebuilt, and its etcd comes up empty, as a cluster of its own.
# The other two go on, with a leader and the record. Later the standbys' relays are restarted one at a time, and the primary's is killed.
# Right: etcd has lost nothing and is up, so the relays use the members that have the record, and elect a primary.
# CONTROL=1 leaves the first member down.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from etcds import *
from hosts import *
members = started([Member(name) for name in ("e1", "e2", "e3")])
a, b, c = everyone = hosts("abc")
set_up_quorum(everyone, ",".join(member.url for member in members))
members[0].kill()
shutil.rmtree("e1")
if not CONTROL:
    members[0].start().ready()
await_(lambda: all("/wharf/" in member.ctl("get", "--prefix", "--keys-only", "/wharf/")[1] for member in members[1:]), "two members have the record")
for host in (b, c):
    host.stop()
    host.start()
    if not comes_true(lambda: primary_of(everyone, 2) and host.state() in ("following", "primary"), 25):
        wrong(f"two members of three have the record, but a restarted relay has not come back in 25 s: {problems_of(host)}")
primary_of(everyone).kill()
if not commits(everyone, 20):
    wrong(f"nobody is elected in 20 s: {problems_of(c)}")
right("the relays came back, and another host was elected")
END
