#!/usr/bin/env bash
# A closed database has six tables in pages of 512 bytes, and was compacted once. The disk fills, and `wharf del` erases most of three tables.
# Right: `wharf compact` then succeeds. CONTROL=1 leaves the disk 4 MiB, which is still too little for the side files.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
mount_at disk -t tmpfs -o size=300m none
python3 -c '
import random, sys, wharf
page_bytes, rows, value_bytes = map(int, sys.argv[1:])
keys = list(range(rows))
random.Random(1).shuffle(keys)
with wharf.open("disk/db", page_bytes=page_bytes) as db:
    tables = [db.table("t%d" % i) for i in range(6)]
    for at in range(0, rows, 100):
        db.update(lambda txn: [txn.put(t, b"%07d" % k, random.randbytes(value_bytes)) for k in keys[at:at + 100] for t in tables])
' "${PAGE:-512}" "${ROWS:-3000}" "${VALUE:-300}" || cannot "no database"
"$wharf" compact disk/db >/dev/null || cannot "the first compaction failed"
cat /dev/zero >disk/filler 2>/dev/null
before=$(stat -c %s disk/db)
for table in t0 t2 t4; do
  said=$("$wharf" del disk/db "$table" --from 0001000 2>&1) || wrong "del: $said"
done
[[ ${CONTROL:-} == 1 ]] && truncate -s -4M disk/filler
said=$("$wharf" compact disk/db 2>&1) || wrong "compact: $said"
right "$before bytes became $(stat -c %s disk/db)"
