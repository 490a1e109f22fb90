#!/usr/bin/env bash
# A crowd of 2,000 processes on four cores overwrites rows of 8 KB for 30 s, with default options and no fault, which takes the log to its cap.
# Right: commits never stop for 5 s, and none gives `busy` after its 10 s. A few do in some runs, so a pass proves nothing.
# CONTROL=1 has 48 processes, which write more and faster. PROCS, CORES and BYTES change the load.
source "$(dirname "$0")/../lib.sh"
python3 - <<'PY'
import mmap, os, random, signal, struct, sys, time, wharf
setting = lambda name, usual: int(os.environ.get(name, usual))
procs, size = 48 if os.environ.get("CONTROL") else setting("PROCS", 2000), setting("BYTES", 8000)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:setting("CORES", 4)])
db, noise, now = wharf.open("db"), os.urandom(1 << 20), time.monotonic
rows, count_of_rows = db.table("rows"), 400_000_000 // size
db.bulk_load(rows, ((b"%08d" % row, noise[:size]) for row in range(count_of_rows)))
board, children = mmap.mmap(-1, 8 + 16 * procs), []  # the start, and each process's commits and refusals
get, put = lambda at: struct.unpack_from("d", board, 8 * at)[0], lambda at, value: struct.pack_into("d", board, 8 * at, value)
gate, opener = os.pipe()

def work(me):
    os.close(opener), random.seed(me), db.snapshot().close(), os.read(gate, 1)
    while now() < get(0) + 30:
        at = random.randrange(len(noise) - size)
        try:
            db.update(lambda txn: txn.put(rows, b"%08d" % random.randrange(count_of_rows), noise[at:at + size]))
            put(1 + 2 * me, get(1 + 2 * me) + 1)
        except wharf.BusyError:
            put(2 + 2 * me, get(2 + 2 * me) + 1)

for me in range(procs):
    if (child := os.fork()) == 0:
        try: work(me)
        finally: os._exit(0)
    children.append(child)
put(0, now()), os.close(opener)
gap = count = 0
moved = now()
while now() < get(0) + 30:  # the database's own count is the judge
    time.sleep(0.1)
    if (stats := db.stats())["commits"] != count: count, moved = stats["commits"], now()
    gap = max(gap, now() - moved)
for child in children: os.kill(child, signal.SIGKILL)
for child in children: os.waitpid(child, 0)
began = now()
db.checkpoint()
commits, busy = (int(sum(get(first + 2 * me) for me in range(procs))) for first in (1, 2))
print(f"{procs} processes: {commits} commits, {busy} busy, none for {gap:.1f} s, {stats['checkpoint_takeovers']} takeovers of the checkpoint,",
      f"log of {stats['log_file_bytes'] >> 20} MiB; a lone checkpoint then took {now() - began:.1f} s")
sys.exit(gap > 5 or busy > 0)
PY
