#!/usr/bin/env bash
# ext4 turns read-only after an error, beside three writers. The operator reads the rows, and then mends the file system.
# Right: each read fails or is final, so a commit that was read is still there afterwards.
# CONTROL=1: the writers are killed, and the file system stays sound.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
if [[ ! ${OWN_MOUNTS:-} ]]; then # or a copy of the mount elsewhere could outlive the umount
  cd "$project" && rm -r "$work" && OWN_MOUNTS=1 exec unshare --mount bash "$here/${0##*/}"
fi
new_disk disk ext4 400M
mount -o remount,errors=remount-ro disk
cat >writer.py <<'PY'
import itertools, os, sys, wharf
try:
    db = wharf.open("disk/db")
    table, acknowledged = db.table(sys.argv[1]), os.open("acked-" + sys.argv[1], os.O_WRONLY | os.O_CREAT)
    for n in itertools.count(1):
        db.update(lambda txn: (txn.put(table, b"n", b"%d" % n), txn.put(table, b"%d" % n, b"." * 3000)))
        os.pwrite(acknowledged, b"%d" % n, 0)
finally:
    os._exit(0)
PY
for ((round = 1; SECONDS < ${LIMIT:-120}; round++)); do
  rm -f disk/db* acked-*
  for name in a b c; do timeout 20 python3 writer.py $name & done
  for _ in {1..2000}; do [[ -s acked-a ]] && break; sleep 0.005; done
  if [[ ${CONTROL:-} == 1 ]]; then
    for job in $(jobs -p); do kill "$job"; done
  else
    echo "a test" >"/sys/fs/ext4/${device##*/}/trigger_fs_error" || cannot "ext4 takes no test error here"
  fi
  wait
  for name in a b c; do "$wharf" get disk/db $name n >"read-$name" 2>/dev/null; done
  umount disk || cannot "it cannot be unmounted"
  e2fsck -fy "$device" >/dev/null 2>&1
  mount -o errors=remount-ro "$device" disk || cannot "it cannot be mounted again"
  for name in a b c; do
    # Acknowledged commits are not judged: at such an error, ext4 can lose a plain program's write whose sync succeeded.
    [[ -s read-$name && -s acked-$name ]] || continue
    (($(<"read-$name") > $(<"acked-$name"))) || continue
    now=$("$wharf" get disk/db $name n 2>&1)
    [[ $now == "$(<"read-$name")" ]] ||
      wrong "round $round: the read-only disk showed commit $(<"read-$name"), and the mended one shows $now. The last that was acknowledged is $(<"acked-$name")"
  done
done
right "each read was final in $((round - 1)) rounds"
