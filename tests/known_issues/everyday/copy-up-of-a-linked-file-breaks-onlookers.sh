#!/bin/bash
# A database in a container's image has a second hard link. A handle on a read-only mount is open when the first writer comes.
# Right: it goes on reading. CONTROL=1: the file has been copied up before.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
new_disk disk ext4 300M
mkdir disk/lower
must put disk/lower/db t k old
ln disk/lower/db disk/lower/twin
new_overlay
mount_at seen --bind -o ro merged
[[ ${CONTROL:-} ]] && touch merged/db
said=$(timeout 60 python3 - "$wharf" 2>&1 <<'END'
import subprocess, sys, wharf
db = wharf.open("seen/db", read_only=True)
t = db.table("t")
subprocess.run([sys.argv[1], "put", "merged/db", "t", "k", "new"], check=True)
print(db.snapshot().get(t, b"k").decode())
END
)
[[ $said == new ]] && right "it read the new row"
wrong "$(tail -n 1 <<<"$said")"
