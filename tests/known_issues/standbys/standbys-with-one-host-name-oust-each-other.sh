#!/usr/bin/env bash
# Without etcd. Two standbys were made from one machine's image, so both have its host name. With the guide's `--listen 0.0.0.0:PORT`
# they then have one name and one address, which --address stands for here.
# Right: the repeated name is logged and shown, and the first standby keeps its link. CONTROL=1 gives the second the name alone.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, twin = hosts("abc")
a.join = b.join = [a.address]
set_up([a, b])
twin.relay = start([RELAY, twin.db, "--key", "key", "--listen", twin.address, "--join", a.address, "--name", "b",
                    "--address", twin.address if CONTROL else b.address], "c.said")
time.sleep(2)
states = [(time.sleep(0.1), b.state())[1] for look in range(40)]
is_told = "name" in twin.said() or "name" in a.said()
if not is_told or "away" in states:
    wrong(f"the first standby had no link in {states.count('away')} of 40 looks, the cause is {'' if is_told else 'not '}logged, "
          f"and the primary lists {len(a.status()['standbys'])} standby")
right("the second is refused for its name, and the first keeps its link")
END
