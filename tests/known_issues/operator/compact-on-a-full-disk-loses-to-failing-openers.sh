#!/usr/bin/env bash
# A disk is full, and four workers keep failing to open their database, as under a supervisor that restarts them.
# Right: `wharf compact` waits its turn within its timeout, and works. CONTROL=1 leaves the workers out.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
mount_at disk -t tmpfs -o size=100m none
python3 -c '
import wharf
with wharf.open("disk/port.db") as db:
    for name in "ab": db.bulk_load(db.table(name), ((b"%06d" % n, b"." * 300) for n in range(10_000)))
    db.update(lambda txn: txn.drop_table(txn.find_table("a")))' || wrong "no database can be made"
cat /dev/zero >disk/other-file 2>/dev/null
if [[ ${CONTROL:-} != 1 ]]; then
  for _ in 1 2 3 4; do
    (while [[ ! -e stop ]] && ((SECONDS < 120)); do "$wharf" put disk/port.db b key value 2>/dev/null; done) &
  done
fi
failed=0
for _ in {1..20}; do
  out=$("$wharf" compact disk/port.db --rate 0 2>&1) || { failed=$((failed + 1)) && said=$out; }
done
touch stop
wait
((failed == 0)) && right "20 compactions worked"
wrong "$failed of 20 compactions failed: $said"
