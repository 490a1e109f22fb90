#!/usr/bin/env bash
# A host's whole machine is put back to before the quorum, so that no mark is left, and a program starts before the relay.
# Right: it confirms no commit.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
must("put", a.db, "t", "k", "old")
shutil.copy(a.db, "image")
set_up(everyone, etcd=Etcd())
a.kill()
a.empty()
for mark in command("put", a.db, "t", "k", "stray")[1].split():
    if "/.wharf-" in mark:
        os.remove(mark)
shutil.copy("image", a.db)
if command("put", a.db, "t", "k", "stray", "--timeout", 1)[0] == 0:
    wrong("it confirmed a commit alone")
right("it confirms nothing")
END
