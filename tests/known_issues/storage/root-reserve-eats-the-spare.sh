#!/usr/bin/env bash
# ext4 is full for users, and root's logs have gone on into the 5% that is reserved for root.
# Right: after the owner's try at an erase, root can erase though its logs have taken the rest. CONTROL=1 leaves out that try.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/users.bash"
new_disk disk ext4 600M
install -d -o "$alice" disk/d
as "$alice" python3 -c '
import wharf
with wharf.open("disk/d/db") as db: db.bulk_load(db.table("t"), ((b"%08d" % i, b"x" * 1000) for i in range(50000)))'
fill() { "${@:2}" python3 -c '
import os, sys
file, step = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), 1 << 26
while step >= 4096:
    try: os.posix_fallocate(file, os.fstat(file).st_size, step)
    except OSError: step //= 2' "$1"; sync -f disk; }
fill disk/d/other as "$alice"
fallocate -l 20M disk/syslog || cannot "root has no reserve"
[[ ${CONTROL:-} ]] || as "$alice" "$wharf" del disk/d/db t 00000001 2>/dev/null
sync -f disk
fill disk/syslog
said=$("$wharf" del disk/d/db t 00000002 2>&1) || wrong "$said"
right "root erased a row"
