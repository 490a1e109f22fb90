#!/usr/bin/env bash
# A compaction is paused just before its truncate, while rows are committed. It goes on, and is killed as that call returns. Later the disk fills up.
# Right: checkpoints, overwrites and erases go on (docs/checkpoints.md, "Room"). The shim only sends the signals. CONTROL=1 does not kill it.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
needs cc gcc
cat >signals.c <<'C'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int ftruncate(int fd, off_t size) {
  char link[32], name[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const ssize_t length = readlink(link, name, sizeof name);
  const int is_main = length >= 3 && memcmp(name + length - 3, "/db", 3) == 0;
  if (is_main) raise(SIGSTOP);
  const int result = syscall(SYS_ftruncate, fd, size);
  if (is_main && !(getenv("CONTROL") && atoi(getenv("CONTROL")))) raise(SIGKILL);
  return result;
}
C
cc -shared -fPIC -o signals.so signals.c || cannot "the shim does not compile"
mount_at disk -t tmpfs -o size=200m none
saw=$(WHARF=$wharf timeout 100 python3 - <<'PY'
import os, signal, subprocess, sys, warnings, wharf
warnings.simplefilter("ignore")
db = wharf.open("disk/db", timeout=2)
old, new = db.table("old"), db.table("new")
db.bulk_load(old, ((b"%06d" % n, b"." * 1000) for n in range(30000)))
db.checkpoint()
db.update(lambda txn: txn.drop_table(old))
compaction = subprocess.Popen([os.environ["WHARF"], "compact", "--rate=0", "disk/db"], stdout=subprocess.DEVNULL,
                              env=dict(os.environ, LD_PRELOAD=os.path.abspath("signals.so")))
if not os.WIFSTOPPED(os.waitpid(compaction.pid, os.WUNTRACED)[1]): sys.exit(77)
def put(first, byte): db.update(lambda txn: [txn.put(new, b"%06d" % n, byte * 900) for n in range(first, first + 100)])
rows = 0
try:
    while rows < 25000:
        put(rows, b"a")
        rows += 100
except wharf.BusyError: pass
compaction.send_signal(signal.SIGCONT)
compaction.wait()
subprocess.run("cat /dev/zero >disk/other-file", shell=True, stderr=subprocess.DEVNULL)
troubles = []
def attempt(name, work):
    try: work()
    except wharf.Error as error: troubles.append(f"{name} gives {type(error).__name__}")
attempt("a checkpoint", db.checkpoint)
attempt("overwriting", lambda: [put(first, b"%c" % (98 + lap)) for lap in range(20) for first in range(0, rows, 100)])
attempt("erasing", lambda: db.update(lambda txn: txn.erase_range(new)))
attempt("compacting", db.compact)
print(f"after {rows} rows were committed beside the compaction,", ", ".join(troubles) or "all goes on")
sys.exit(1 if troubles else 0)
PY
)
case $? in
  0) right "$saw" ;;
  1) [[ $saw ]] && wrong "$saw" ;;
esac
cannot "the set-up failed"
