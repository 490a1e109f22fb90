#!/usr/bin/env bash
# A quorum's primary confirms a commit, and its relay is paused at once. A user who may only read takes a snapshot with at_least during
# a checkpoint, and reads after it. Right: the read succeeds. CONTROL=1 waits a second before the pause.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
((EUID == 0)) || cannot "it needs root"
needs cc gcc
chmod 755 . && umask 022
cc -shared -fPIC -o stop.so -xc - <<'C' || cannot "the shim does not compile"
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  if (unlink("stop-at-sync") == 0) raise(SIGSTOP);
  return syscall(SYS_fdatasync, file);
}
C
with_hosts <<'END'
from hosts import *
import wharf
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
writer = start([sys.executable, "-c", f"""
import os, signal, time, wharf
db = wharf.open("a/db")
table = db.table("t")
os.kill(os.getpid(), signal.SIGSTOP)
db.update(lambda txn: txn.put(table, b"k", b"second"))
time.sleep({CONTROL})
os.kill({a.relay.pid}, signal.SIGSTOP)
open("stop-at-sync", "w").close()
db.checkpoint()"""], "writer.said", env={**os.environ, "LD_PRELOAD": "./stop.so"})
has_stopped = lambda: os.WIFSTOPPED(os.waitpid(writer.pid, os.WUNTRACED)[1])
if not has_stopped():
    cannot("the writer did not start")
os.setgroups([])
os.setresgid(65534, 65534, 0)
os.setresuid(65534, 65534, 0)
try:
    db = wharf.open("a/db", read_only=True, local_reads=True)
    table = db.table("t")
    with db.snapshot("local") as first:
        seen = first.point()
finally:
    os.seteuid(0)
writer.send_signal(signal.SIGCONT)
if not has_stopped():
    cannot("the checkpoint did not stop")
os.seteuid(65534)
try:
    snapshot = db.snapshot(at_least=seen)
finally:
    os.seteuid(0)
writer.send_signal(signal.SIGCONT)
if writer.wait() != 0:
    cannot("the checkpoint failed")
try:
    db.snapshot(at_least=seen)
    right(f"it read {snapshot.get(table, b'k')}")
except wharf.SnapshotExpiredError as error:
    wrong(str(error))
END
