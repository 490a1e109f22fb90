#!/usr/bin/env bash
# An operator puts a table of records back from a dump while a program runs. `wharf load` says to drop it first, so that is done.
# Right ("each call follows the definition as its transaction sees it"): the program's next call finds the record.
# CONTROL=1 has the program make its Records object again.
source "$(dirname "$0")/../lib.sh"
said=$(python3 - "$wharf" 2>errors <<'PY'
import os, subprocess, sys, wharf
db = wharf.open("port.db")
ships = wharf.Records(db, "ships", "id integer primary key, name text")
db.update(lambda txn: ships.insert(txn, id=1, name="Aurora"))
subprocess.run([sys.argv[1], "dump", "port.db"], stdout=open("dump", "w"), check=True)
subprocess.run([sys.executable, "-c", "import wharf; db = wharf.open('port.db'); db.update(wharf.Records(db, 'ships').drop)"], check=True)
subprocess.run([sys.argv[1], "load", "port.db", "dump"], check=True)
if os.environ.get("CONTROL") == "1":
    ships = wharf.Records(db, "ships")
try:
    print("it reads", ships.get(db.snapshot(), 1)["name"])
except wharf.Error as error:
    print("every call now fails:", str(error).split(": ", 1)[1])
    sys.exit(3)
PY
)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the set-up failed: $(tail -1 errors)" ;;
esac
