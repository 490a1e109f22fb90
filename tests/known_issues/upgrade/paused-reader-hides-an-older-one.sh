#!/usr/bin/env bash
# A reader of this release has a file of 0.1.0 open, and is paused. So is a reader of 0.1.0 with no write access, in its open; the lock
# that it then holds stands in for it. Right: the upgrade is refused, or that reader would go on to serve old rows for ever.
# CONTROL=1 lets the reader of this release run.
fixtures=$PWD/tests/fixtures/format-1-small.tar.xz
source "$(dirname "$0")/../lib.sh"

tar -xf "$fixtures" --no-same-owner || cannot "the set-up failed"
cp format-1-small/crashed.db db
cp format-1-small/crashed.db-log db-log
chmod u+w db db-log
python3 - <<'PY'
import atexit, fcntl, os, signal, struct, subprocess, sys, wharf
ours = subprocess.Popen([sys.executable, "-uc", "import wharf; db = wharf.open('db', read_only=True); print(); input()"],
                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
atexit.register(ours.kill)
assert ours.stdout.readline()
if os.environ.get("CONTROL") != "1": ours.send_signal(signal.SIGSTOP)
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
