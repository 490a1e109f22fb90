#!/usr/bin/env bash
# ext4 turns read-only after an error while a service is between writing a commit to the log and syncing it, as a busy one often is.
# The service dies. The operator wants a backup before running fsck. strace only lengthens that moment.
# Right: a read gives the last acknowledged row, and the backup works.
# CONTROL=1: the service is idle when the error comes.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
needs strace strace
new_disk disk ext4 300M
mount -o remount,errors=remount-ro disk
cat >service.py <<'PY'
import os, time, wharf
db = wharf.open("disk/db")
table = db.table("t")
for n in range(50):
    db.update(lambda txn: txn.put(table, b"%d" % n, b"v" * 300))
time.sleep(2)
open("ready", "w").close()
while not os.path.exists("go"): time.sleep(0.01)
try:
    if os.environ.get("CONTROL"): time.sleep(2)
    else: db.update(lambda txn: txn.put(table, b"last", b"v" * 300))
finally:
    os._exit(0)
PY
python3 service.py &
service=$!
until [[ -e ready ]]; do kill -0 $service 2>/dev/null || cannot "the service failed"; sleep 0.05; done
strace -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=1500000 -p $service 2>traced &
for _ in {1..100}; do grep -qs attached traced && break; sleep 0.05; done
grep -q attached traced || cannot "strace cannot attach"
touch go
sleep 0.5
echo "a test" >"/sys/fs/ext4/${device##*/}/trigger_fs_error" || cannot "ext4 takes no test error here"
wait
touch disk/probe 2>/dev/null && cannot "the file system stayed writable"

for _ in 1 2 3; do
  timeout 10 "$wharf" get disk/db t 49 >value 2>>log && [[ $(<value) == vvv* ]] && timeout 10 "$wharf" backup disk/db backup >/dev/null 2>>log &&
    right "the last row was read, and the backup was made"
done
timeout 10 "$wharf" salvage disk/db saved >/dev/null 2>&1
wrong "three tries: $(uniq log | sed "s|$work/||" | tr '\n' ' ')Salvage saves $("$wharf" scan saved t 2>/dev/null | wc -l) rows"
