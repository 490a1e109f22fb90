#!/usr/bin/env bash
# A standby's whole folder is moved away, and it takes a new copy. Right: an old handle's read gives `incompatible`.
# CONTROL=1 moves the files instead.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
import wharf
a, b = everyone = hosts("ab")
set_up(everyone)
db = wharf.open(b.db, timeout=1)
b.stop()
if CONTROL:
    os.mkdir("old")
    for name in os.listdir("b"):
        os.rename("b/" + name, "old/" + name)
else:
    os.rename("b", "old")
    os.mkdir("b")
b.start()
await_(lambda: b.has("k", "first"), "b has a new copy")
try:
    db.snapshot()
except wharf.IncompatibleError as error:
    right(str(error))
except wharf.BusyError as error:
    wrong(str(error))
wrong("the old handle answered")
END
