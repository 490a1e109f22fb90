#!/usr/bin/env bash
# A user who may only read asks a replaced lagging primary, which holds everyone else.
# Right: busy, or the new row.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
((EUID == 0)) || cannot "run as root"
umask 022
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab")
os.chmod(".", 0o755)
shutil.copy(WHARF, "wharf")
set_up(everyone)
a.stop()
b.promote()
must("put", b.db, "t", "k", "new")
read = subprocess.run("setpriv --reuid 61001 --regid 61001 --clear-groups ./wharf get a/db t k --timeout 1".split(), capture_output=True, text=True)
if read.stdout.strip() == "first": wrong("the onlooker was given the old row")
right("it gives no old row") if read.returncode in (0, 4) else cannot(read.stderr)
END
