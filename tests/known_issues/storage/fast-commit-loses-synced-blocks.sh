#!/usr/bin/env bash
# On ext4 with fast_commit, a writer grows its database while the disk fails some writes now and then, and the power is cut.
# Right: after each cut, and e2fsck if the file system does not mount, the database is sound and has every confirmed row.
# It depends on chance. CONTROL=1: ext4 lacks that feature.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/power-cut.bash"
[[ ${CONTROL:-} ]] && kind=ext4 || kind=ext4-fast-commit
new_power_disk disk $kind 400
cat >writer.py <<'P'
import contextlib, os, wharf
confirmed = os.open("confirmed", os.O_WRONLY)
while True:
    with contextlib.suppress(wharf.Error), wharf.open("disk/db", segment_bytes=1 << 18, checkpoint_bytes=1 << 20) as db:
        table = db.table("t")
        def append(txn):
            count = int(txn.get(table, b"count", b"0")) + 1
            txn.put(table, b"%09d" % count, os.urandom(9000))
            txn.put(table, b"count", b"%d" % count)
            return count
        while True: os.pwrite(confirmed, b"%9d" % db.update(append), 0)
P
for ((cuts = 0; SECONDS < ${DURATION:-400}; ++cuts)); do
  if ((cuts % 10 == 0)); then
    rm -f disk/db* && must put disk/db t count 0
    echo 0 >confirmed
  fi
  python3 -W ignore writer.py &
  for _ in 1 2 3; do sleep "0.$((RANDOM % 3 + 1))"; fail_writes $((RANDOM % 30)); sleep 0.01; fail_writes 0; done
  sleep "0.0$((RANDOM % 10))"
  { cut_power $!; wait; } 2>/dev/null
  said=$("$wharf" check disk/db 2>&1) && said=$("$wharf" get disk/db t count 2>&1) || wrong "after $((cuts + 1)) cuts: ${said##*$'\n'}"
  ((said >= $(<confirmed))) || wrong "after $((cuts + 1)) cuts only $said of $(($(<confirmed))) confirmed rows are left"
done
right "nothing was lost in $cuts cuts"
