#!/usr/bin/env bash
# A closed database is copied before a bulk load. A full backup overlaps the load. The copy is put back, and an increment goes to another folder.
# Right: the increment is refused, or restores on its base. With CONTROL=1 the full backup follows the load.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
mkdir full increments
python3 -c '
import wharf
with wharf.open("db") as db: db.table("new")' || cannot "no database"
"$wharf" put db t first v && cp db copy
timeout 100 python3 - "$wharf" <<'PY' || cannot "the load failed"
import os, subprocess, sys, wharf
def back_up(): subprocess.run([sys.argv[1], "backup", "db", "full/monday"], check=True, capture_output=True)
control = os.environ.get("CONTROL") == "1"
def rows():
    for n in range(40000):
        if n == 30000 and not control: back_up()
        yield b"%08d" % n, b"v" * 100
with wharf.open("db") as db: db.bulk_load(db.table("new"), rows())
if control: back_up()
PY
cp copy db
said=$("$wharf" backup db increments/tuesday --since full/monday 2>&1) || right "the increment was refused: $said"
said=$("$wharf" restore restored full/monday increments/tuesday 2>&1) && right "the increment restores"
wrong "the increment succeeded, and does not restore: $said"
