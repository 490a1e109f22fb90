#!/usr/bin/env bash
# In a sticky folder, the relay's user owns neither that nor the database. Another user writes to the replaced primary.
# Right: busy. CONTROL=1 leaves out the sticky bit.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
((EUID == 0)) || cannot "run as root"
with_hosts <<'END'
from hosts import *
def promote(host): await_(lambda: host.cluster("promote", "--accept-loss")[0] == 0, "the promotion")
a, b = everyone = hosts("ab")
os.chmod(".", 0o755)
shutil.copy(WHARF, "wharf")
os.chown("a", 0, 61000)
os.chmod("a", 0o2770 if CONTROL else 0o3770)
must("put", a.db, "t", "k", "0")
os.chmod(a.db, 0o660)
set_up(everyone)
a.kill()
os.chown("a/.db-relay", 61002, 61000)
promote(b)
status = os.system("setpriv --reuid 61001 --regid 61001 --groups 61000 ./wharf put a/db t k stray --timeout 1") >> 8
if status == 0: wrong("the replaced primary confirmed a commit")
right("busy") if status == 4 else cannot(f"status {status}")
END
