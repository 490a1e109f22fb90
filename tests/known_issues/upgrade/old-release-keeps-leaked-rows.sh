#!/usr/bin/env bash
# A table whose top page is damaged is dropped. Then 0.2.0 makes a backup and compacts.
# Right: each fails, or leaves none of the dropped rows. CONTROL=1 has no damage. The page is found by trial.
source "$(dirname "$0")/../lib.sh"
source "$here/releases.bash"
release 386f9cf
old=$old/bin/wharf

timeout 120 python3 - <<'PY' || cannot "the set-up failed"
import glob, os, shutil, sys, warnings, wharf
warnings.simplefilter("ignore")
def rows(name, numbers): return [(b"%06d" % n, b"<%s %06d>" % (name, n) + b"." * 100) for n in numbers]
def flip(path, at):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, at)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), at)
def is_lost(db, table):
    lost = 0
    for key in b"000000", b"999999":
        try:
            with db.snapshot() as snap: snap.get(table, key)
        except wharf.Error: lost += 1
    return lost == 2
def top_of(table):
    data = open("db", "rb").read()
    for at in range(4096, len(data), 4096):
        if b"....." in data[at:at + 4096] or not any(data[at:at + 4096]): continue
        for name in glob.glob("trial*"): os.remove(name)
        shutil.copy("db", "trial")
        flip("trial", at + 2000)
        try:
            with wharf.open("trial", read_only=True) as db:
                if is_lost(db, table) and not is_lost(db, other): return at + 2000
        except wharf.Error: pass
    sys.exit(77)
def drop():
    with wharf.open("db") as db: db.update(lambda txn: txn.drop_table(staging))

with wharf.open("db") as db:
    staging, other = db.table("staging"), db.table("other")
    db.bulk_load(staging, rows(b"staging", range(2000)))
if os.environ.get("CONTROL") != "1": flip("db", top_of(staging))
drop()
PY
count() { grep -ao '<staging' "$1" | wc -l; }
in_backup=0 in_file=0
"$old" backup db backup >/dev/null 2>&1 && in_backup=$(count backup)
"$old" compact db >/dev/null 2>&1 && in_file=$(count db)
saw="of 2000 dropped rows, $in_backup are in 0.2.0's backup, and $in_file in the file after its compaction"
((in_backup + in_file == 0)) && right "$saw"
wrong "$saw"
