#!/usr/bin/env bash
# A lagging primary is replaced, and loses its relay's directory. A retired host stays in its --join. It is promoted again, lists no
# problem, and restarts. Right: it takes writes, at the latest after a `remove` of that host. CONTROL=1 keeps the directory.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, retired = everyone = hosts("abc")
set_up(everyone)
a.kill()
retired.stop()
b.promote()
if not CONTROL:
    shutil.rmtree("a/.db-relay")
a.start()
await_(lambda: b.is_well(1), "a follows b")
must("cluster", "demote", b.db)
a.promote()
a.cluster("remove", "c")
await_(lambda: a.is_well(1), "a lists no problem")
a.stop()
a.start()
time.sleep(2)
said = a.cluster("remove", "c")[1]
if not comes_true(lambda: command("put", a.db, "t", "k", "later", "--timeout", 1)[0] == 0, 8):
    wrong("it takes no writes, and remove says: " + said)
right("it takes writes")
END
