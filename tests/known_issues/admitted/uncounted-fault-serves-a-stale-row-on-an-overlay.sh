#!/usr/bin/env bash
# A snapshot is open on an overlay. Within 10 ms the write-back of the index in db-shm fails, the index is evicted, and it is faulted in again
# by a fault that has not been counted yet. Another thread's is counted an instant late, so here the parent makes it, by reading its child's memory.
# Right: the snapshot's next read has the last commit, or fails. CONTROL=1 leaves the fault to the reader itself.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$here/common.bash"

new_failing_disk
new_overlay
cat >parent.py <<'PY'
import os, subprocess, sys
child = subprocess.Popen([sys.executable, "reader.py", sys.argv[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
while address := child.stdout.read(32):
    with open(f"/proc/{child.pid}/mem", "rb", buffering=0) as memory:
        if os.environ["CONTROL"] != "1": os.pread(memory.fileno(), 256 << 10, int(address))
    child.stdin.write(b".")
sys.exit(child.wait())
PY
cat >reader.py <<'PY'
import array, ctypes, fcntl, os, sys, time, wharf
from evict import write_back
BEGIN, SIZE = 2 << 20, 2 << 20  # has the index's first buckets, and not the head
libc = ctypes.CDLL(None)
image = os.open("disk.img", os.O_RDONLY)
flags = array.array("l", [0])
fcntl.ioctl(image, 0x80086601, flags)  # FS_IOC_GETFLAGS
def refuse_writes(refuses): fcntl.ioctl(image, 0x40086602, array.array("l", [flags[0] | 0x10 * refuses]))
def read_after_eviction(snapshot, refuses):
    time.sleep(0.02)
    for _ in range(3): db.stats()  # asks the kernel, and again after any fault of its own
    refuse_writes(refuses)
    write_back(shm, BEGIN, SIZE)
    refuse_writes(False)
    libc.madvise(ctypes.c_void_p(index), ctypes.c_size_t(SIZE), 4)  # MADV_DONTNEED
    os.posix_fadvise(shm, BEGIN, SIZE, os.POSIX_FADV_DONTNEED)
    os.write(1, b"%d" % index)
    os.read(0, 1)
    return snapshot.get(table, b"key")

db = wharf.open("merged/db", read_only=True)
table = db.table("t")
shm = os.open("disk/upper/db-shm", os.O_RDONLY)
index = BEGIN + next(int(line.split("-")[0], 16) for line in open("/proc/self/maps")
                     if line.rstrip().endswith("-shm") and line.split()[1] == "rw-s" and int(line.split()[2], 16) == 0)
def put(*row):  # a fork would cause faults
    assert os.waitpid(os.posix_spawn(sys.argv[1], ["wharf", "put", "merged/db", *row], os.environ), 0)[1] == 0
for rehearsal in range(3):
    put("other", "key", str(rehearsal))
    with db.snapshot() as snapshot: read_after_eviction(snapshot, False)
put("t", "key", "new")
try:
    os._exit(3 if read_after_eviction(db.snapshot(), True) == b"old" else 0)
except wharf.Error:
    os._exit(0)
PY
for ((try = 1; try <= 10; try++)); do
  rm -f merged/db*
  "$wharf" put merged/db t key old || cannot "the set-up failed"
  PYTHONPATH+=:$here timeout 20 python3 parent.py "$wharf" 2>said
  status=$?
  mend
  ((status == 3)) && wrong "in try $try a read gave the row from before an acknowledged commit"
  ((status == 0)) || cannot "the set-up failed: $(brief "$(tail -n 1 said)")"
done
right "no read was stale in 10 tries"
