#!/usr/bin/env bash
# A reader of this release has a file of 0.1.0 open. A reader of 0.1.0 with no write access is paused in its open; the lock that
# it then holds stands in for it. Right: the upgrade is refused, or that reader would go on to serve old rows for ever.
# CONTROL=1 has no reader of this release.
fixtures=$PWD/tests/fixtures/format-1-small.tar.xz
source "$(dirname "$0")/../lib.sh"

tar -xf "$fixtures" --no-same-owner || cannot "the set-up failed"
cp format-1-small/crashed.db db
cp format-1-small/crashed.db-log db-log
chmod u+w db db-log
python3 - <<'PY'
import fcntl, os, struct, sys, wharf
ours = None if os.environ.get("CONTROL") == "1" else wharf.open("db", read_only=True)
frozen_byte = (1 << 61) + 1
fcntl.fcntl(os.open("db", os.O_RDONLY), fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, frozen_byte, 1, 0))
try: wharf.open("db", timeout=3).close()
except wharf.IncompatibleError: sys.exit(0)
sys.exit(3)
PY
case $? in
  0) right "the upgrade was refused" ;;
  3) wrong "the file was upgraded under a reader of 0.1.0" ;;
  *) cannot "the set-up failed" ;;
esac
