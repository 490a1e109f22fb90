#!/usr/bin/env bash
# The primary's relay is paused, and another host is elected. Right: `cluster run` ends its program after about 6 s. CONTROL=1 kills the relay instead.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
etcd = Etcd(); a, b, c = all_ = hosts("abc"); set_up(all_, etcd=etcd)
start([WHARF, "cluster", "run", a.db, "--", "sh", "-c", "echo $$ >pid; exec sleep 60"], "run"); time.sleep(1.5); pid = open("pid").read().strip()
a.relay.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP); t = time.time()
ended = comes_true(lambda: not os.path.exists("/proc/" + pid), 10)
(right if ended else wrong)(f"ended {ended} after {time.time() - t:.1f} s")
END
