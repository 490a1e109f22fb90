#!/usr/bin/env bash
# In a Python service, one thread reads a row from a part of the log that is not cached, on a disk that takes 2 s for each block.
# Another thread only sends heartbeats. Right: as with os.read or sqlite3, the heartbeats go on.
source "$(dirname "$0")/../lib.sh"
images=/dev/shm
source "$support/disks.bash"
source "$here/common.bash"

limits=/sys/fs/cgroup/blkio
[[ -e $limits/blkio.throttle.read_iops_device ]] || cannot "this needs the blkio controller of cgroup v1"
new_disk disk ext4 128M
group=$limits/${work##*/}
mkdir "$group" || cannot "no control group can be made"
undo+=("rmdir $group")
saw=$(timeout 100 python3 - "$group" "$(<"/sys/block/${device##*/}/dev")" <<'PY'
import ctypes, mmap, os, sys, threading, time, wharf
group, device = sys.argv[1:]
def write(name, text):
    with open(f"{group}/{name}", "w") as file: file.write(text)
db = wharf.open("disk/db")
table = db.table("t")
with db.begin() as txn:
    for n in range(54000, 55000): txn.put(table, b"%08d" % n, os.urandom(200))
writer, db = db, wharf.open("disk/db")
for line in open("/proc/self/maps"):  # as when memory is short
    if line.endswith("/db-commits\n"):
        start, end = (int(address, 16) for address in line.split()[0].split("-"))
        ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)
os.posix_fadvise(os.open("disk/db-commits", os.O_RDONLY), 0, 0, os.POSIX_FADV_DONTNEED)
write("cgroup.procs", str(os.getpid()))
if os.environ["CONTROL"] != "1": write("blkio.throttle.read_bps_device", device + " 2048")
beats, going = [time.monotonic()], True
def beat():
    while going:
        time.sleep(0.01)
        beats.append(time.monotonic())
thread = threading.Thread(target=beat)
thread.start()
time.sleep(0.1)
began = time.monotonic()
with db.snapshot() as snap:
    assert snap.get(table, b"00054321")
took = time.monotonic() - began
write("blkio.throttle.read_bps_device", device + " 0")
time.sleep(0.1)
going = False
thread.join()
gap = max(later - earlier for earlier, later in zip(beats, beats[1:]))
print(f"the read took {took:.1f} s, and the other thread stood still for {gap:.1f} s")
sys.exit(gap > 1)
PY
) && right "$saw"
wrong "${saw:-the set-up failed or hung}"
