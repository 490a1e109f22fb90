#!/usr/bin/env bash
# etcd is sound, but overloaded or far away: each answer takes 1.2 s, well within the 7 s that etcd allows itself. The operator has given
# --failover-after 3. The primary's relay is killed.
# Right: a primary is elected, if later. CONTROL=1 has each answer take 0.6 s.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from etcds import *
from hosts import *
class Slow(Balancer):
    delay = 0
    def _pass(self, number, source, sink):
        class Late:
            shutdown = sink.shutdown
            def sendall(data):
                time.sleep(self.delay if data.startswith(b"HTTP/") else 0)
                sink.sendall(data)
        super()._pass(number, source, Late)
link = Slow(Member().start().ready().port)
a, b, c = everyone = hosts("abc")
set_up_quorum(everyone, f"http://127.0.0.1:{link.port}", options=("--failover-after", 3))
time.sleep(1)
link.delay, before = 0.6 if CONTROL else 1.2, link.accepted
primary_of(everyone).kill()
if not commits(everyone, 50):
    wrong(f"nobody is elected in 50 s, and two relays have made {link.accepted - before} connections to etcd: {problems_of(c)}")
right("another host was elected")
END
