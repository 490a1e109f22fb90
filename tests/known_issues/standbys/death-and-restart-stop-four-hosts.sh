#!/usr/bin/env bash
# Of a quorum's four hosts a standby dies, and the primary's relay is restarted 15 s later. Right: commits go on.
# CONTROL=1 has five hosts.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
import os, time
from hosts import *
*living, dead = everyone = hosts("abcde" if os.environ.get("CONTROL") == "1" else "abcd")
set_up(everyone, etcd=Etcd())
commits = lambda: any(command("put", host.db, "t", "k", "v", "--timeout", 1)[0] == 0 for host in living)
dead.kill()
time.sleep(15)
await_(commits, "a commit after the death")
living[0].stop()
living[0].start()
if comes_true(commits, 25):
    right("commits go on")
wrong("no commit in 25 s")
END
