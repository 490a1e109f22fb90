#!/usr/bin/env bash
# A quorum reaches etcd over https, through a balancer or firewall that forgets its open connections and sends no reset. New connections work
# at once. Later the primary's relay is killed.
# Right: the others make new connections and elect a primary, as they do over http.
# CONTROL=1 uses http.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from etcds import *
from hosts import *
scheme = "http" if CONTROL else "https"
options = [] if CONTROL else make_certificates()
balancer = Balancer(Member(scheme=scheme).start().ready().port)
a, b, c = everyone = hosts("abc")
set_up_quorum(everyone, f"{scheme}://127.0.0.1:{balancer.port}", *options)
time.sleep(1)
balancer.lose_connections()
time.sleep(10)
primary_of(everyone).kill()
if not commits(everyone, 30):
    wrong(f"40 s after the connections went dead, the relays have made {balancer.accepted - balancer.lost} new ones, "
          f"and nobody has been elected for 30 s: {problems_of(c)}")
right("another host was elected")
END
