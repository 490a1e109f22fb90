#!/usr/bin/env bash
# An archive on ext4 with no journal is pruned, and loses power again and again, for DURATION seconds (default 300).
# Right: verify finds no damage. It depends on chance, so a pass proves nothing. CONTROL=1 does not prune.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/power-cut.bash"
[[ ${CONTROL:-} == 1 ]] && keep=1h || keep=6s
new_power_disk disk ext4-no-journal 700
python3 -c 'import wharf; db = wharf.open("db", segment_bytes=1 << 19); db.table("t"); db.close()'
cat >load.py <<'PY'
import os, time, wharf
db = wharf.open("db", checkpoint_bytes=1 << 20)
table, stop = db.table("t"), time.time() + 20
def count(txn):
    n = int(txn.get(table, b"n", b"0")) + 1
    txn.put(table, b"n", b"%d" % n)
    txn.put(table, b"k%d" % (n % 999), os.urandom(900))
while time.time() < stop:
    db.update(count)
    time.sleep(0.003)
PY
start_archiver() {
  "$wharf-relay" db --archive disk/place --archive-every 100ms --base-every 2s --archive-keep $keep --keep-log 80MB 2>>said &
  archiver=$!
}
start_archiver
point=$("$wharf" point db) tries=0
until status=$("$wharf" archive status db 2>&1) && [[ $status == *"$point"* ]]; do
  ((++tries < 100)) || cannot "the archive did not start: $status"
  sleep 0.1
done
kill $archiver
wait $archiver
for ((cuts = 1; SECONDS < ${DURATION:-300}; cuts++)); do
  start_archiver
  python3 load.py &
  load=$!
  sleep $((RANDOM % 2)).$((RANDOM % 10))
  "$wharf" backup db disk/backup >/dev/null 2>&1 || wrong "before cut $cuts, a backup failed"
  sum=$(md5sum <disk/backup)
  { cut_power $archiver $load; wait $archiver $load; } 2>/dev/null
  [[ $sum == "$(md5sum <disk/backup)" ]] || wrong "cut $cuts took a finished backup"
  said=$("$wharf" archive verify disk/place 2>&1)
  (($? == 3)) && wrong "after cut $cuts: $(grep -m 1 DAMAGE <<<"$said" | sed 's/.*: /an object /')"
done
right "$((cuts - 1)) cuts left no damage"
