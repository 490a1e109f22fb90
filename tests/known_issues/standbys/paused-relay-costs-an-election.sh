#!/usr/bin/env bash
# A quorum's primary's relay is paused for 3 s, and woken. Right: no election follows. CONTROL=1 leaves out the pause.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
time.sleep(3)
epoch = a.status()["epoch"]
if not CONTROL:
    a.relay.send_signal(signal.SIGSTOP)
time.sleep(3)
must("put", a.db, "t", "k", "during")
a.relay.send_signal(signal.SIGCONT)
time.sleep(3)
if a.status()["epoch"] != epoch:
    wrong(f"the epoch rose after the pause, and a is {a.state()}")
right("no election")
END
