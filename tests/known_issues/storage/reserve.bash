# shellcheck shell=bash
# Leaves alice's closed database at disk/d/db, on an ext4 that is full for all but root. Source this after lib.sh.
source "$support/disks.bash"
source "$support/users.bash"

# fill FILE [COMMAND-PREFIX...]
fill() { "${@:2}" python3 -c '
import os, sys
file, step = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), 1 << 26
while step >= 4096:
    try: os.posix_fallocate(file, os.fstat(file).st_size, step)
    except OSError: step //= 2' "$1"; sync -f disk; }
write_roots_logs() { fallocate -l 20M disk/syslog || cannot "root has no reserve"; }

new_disk disk ext4 600M
install -d -o "$alice" disk/d
as "$alice" python3 -c '
import wharf
with wharf.open("disk/d/db") as db: db.bulk_load(db.table("t"), ((b"%08d" % i, b"x" * 1000) for i in range(50000)))'
fill disk/d/other as "$alice"
