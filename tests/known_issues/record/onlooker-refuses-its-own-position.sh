#!/usr/bin/env bash
# A reader without write access notes its snapshot's position while nobody has the database open. The service then opens the database,
# and has not committed yet. The reader starts again, and waits for a change after its position.
# Right: it waits, since the database gave that position out. CONTROL=1 leaves out the service.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
umask 022
mkdir data && "$wharf" put data/db t k v || cannot "no database can be made"
seen=$(as $alice python3 -c 'import wharf; print(wharf.open("data/db", read_only=True).snapshot().position())') || cannot "the reader cannot read"
if [[ ${CONTROL:-} != 1 ]]; then
  python3 -c 'import time, wharf; db = wharf.open("data/db"); open("opened", "w"); time.sleep(60)' &
  for _ in {1..300}; do [[ -e opened ]] && break; sleep 0.1; done
  [[ -e opened ]] || cannot "the service did not start"
  disown; service=$!; tidy() { kill -9 "$service"; }
fi
as $alice python3 - "$seen" <<'PYTHON' >said 2>&1
import sys, wharf
seen = int(sys.argv[1])
db = wharf.open("data/db", read_only=True)
now = db.snapshot().position()
try:
    print("the waits gave", db.wait_for_change(db.table("t"), seen, timeout=0.2), db.wait_for_commit(seen, timeout=0.2))
except wharf.InvalidArgumentError as error:
    print(f"the position went from {seen} to {now}, and the wait is refused: {str(error).split(': ', 1)[1]}")
    sys.exit(3)
PYTHON
case $? in 0) right "$(tail -1 said)" ;; 3) wrong "$(tail -1 said)" ;; *) cannot "$(tail -1 said)" ;; esac
