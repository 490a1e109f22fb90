#!/usr/bin/env bash
# Sixteen databases share a folder on ext4 with no journal. Each is opened, given a few commits and closed, again and again, and power is cut.
# Right: after e2fsck each opens with every confirmed commit, or Wharf refuses that file system.
# About one cut in 400 shows it, so a pass proves nothing. It goes on for DURATION seconds (default 800). CONTROL=1 gives the file system a journal.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/power-cut.bash"
[[ ${CONTROL:-} == 1 ]] && kind=ext4 || kind=ext4-no-journal
new_power_disk disk $kind 400
usable disk ext4
cat >load.py <<'PY'
import os, random, time, wharf
os.setsid()
for number in range(16):
    if os.fork() == 0:
        record, count, stop = os.open(f"confirmed-{number}", os.O_WRONLY | os.O_CREAT), 0, time.time() + 20
        while time.time() < stop:
            with wharf.open(f"disk/d/db{number}") as db:
                for _ in range(random.randint(1, 4)):
                    count += 1
                    db.update(lambda txn: txn.put(txn.create_table("t"), b"n", b"%d" % count))
                    os.pwrite(record, b"%d\n" % count, 0)
        os._exit(0)
os.wait()
PY
for ((cuts = 1; SECONDS < ${DURATION:-800}; cuts++)); do
  rm -rf disk/d disk/lost+found/* confirmed-* && mkdir disk/d && sync -f disk
  python3 load.py &
  load=$!
  disown
  timeout 10 sh -c 'until [ -s confirmed-6 ]; do sleep 0.01; done' || { kill -9 -- -$load; cannot "nothing was committed"; }
  sleep 0.$((RANDOM % 2 + 1))$((RANDOM % 10))
  cut_power -$load
  for number in {0..15}; do
    [[ -s confirmed-$number ]] || continue
    confirmed=$(<confirmed-$number)
    said=$("$wharf" get disk/d/db$number t n 2>&1) && ((said >= confirmed)) && continue
    wrong "after cut $cuts, a database with $confirmed confirmed commits gives: ${said//$work\//}"
  done
done
right "$((cuts - 1)) cuts lost nothing"
