#!/usr/bin/env bash
# The folder of a quorum's host a was once copied to another machine, as for a trial. A relay is started there with the same name and another key.
# Right: a wrong key or a repeated name is refused and changes nothing, so the real a runs on. CONTROL=1 gives the clone the right key.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
a.stop()
subprocess.run(["cp", "-a", "a", "clone"], check=True)
a.start()
await_(lambda: primary_of(everyone, 2), "the cluster is well")
must("cluster", "switch", a.db, "--to", "a")
with open("other-key", "w") as key:
    print(os.urandom(32).hex(), file=key)
start([RELAY, "clone/db", "--key", "key" if CONTROL else "other-key", "--name", "a", "--listen", f"127.0.0.1:{free_port()}"], "clone.said")
if comes_true(lambda: a.relay.poll() is not None, 6):
    wrong(f"the primary's relay ended with {a.relay.poll()}: {[line for line in a.said().splitlines() if line.startswith('wharf-relay')]}")
right("the primary's relay runs on")
END
