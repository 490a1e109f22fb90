#!/usr/bin/env bash
# `cluster run` waits on a standby. As the guide says for one that has parted or is damaged, its relay is stopped, its files are moved away, and
# the relay is started again. That host later becomes the primary.
# Right: the program starts, or the command ends with an error so that it is started anew. CONTROL=1 moves nothing away.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
import glob
a, b = everyone = hosts("ab")
set_up(everyone)
run = start([WHARF, "cluster", "run", b.db, "--", "touch", "ran"], "run.said")
time.sleep(2)
b.stop()
os.mkdir("aside")
for name in [] if CONTROL else glob.glob("b/db*"):
    shutil.move(name, "aside")
b.start()
await_(lambda: b.state() == "following" and b.has("k", "first"), "b follows again")
must("cluster", "demote", a.db)
await_(lambda: b.cluster("promote", "--accept-loss")[0] == 0, "the promotion")
if not comes_true(lambda: os.path.exists("ran") or run.poll() not in (None, 0), 15):
    wrong("b has been the primary for 15 s, and the command still waits and has said nothing")
right("the program ran" if os.path.exists("ran") else "the command ended with an error")
END
