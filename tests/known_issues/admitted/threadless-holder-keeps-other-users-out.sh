#!/usr/bin/env bash
# The only process that has the database open can start no thread. Another user, who may write the file, opens it too.
# Right: that user reads the row. CONTROL=1 lets the first process start threads.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

((EUID == 0)) || cannot "this needs root"
{ "$wharf" put db t k v && chmod 777 . && chmod 666 db; } || cannot "the set-up failed"
python3 - <<'PYTHON' &
import os, resource, time, wharf
os.setgid(61101), os.setuid(61101)
if os.environ["CONTROL"] != "1":
    resource.setrlimit(resource.RLIMIT_NPROC, (0, 0))
db = wharf.open("db")
os.mkdir("opened")
time.sleep(60)
PYTHON
appears opened || cannot "the set-up hung"
saw=$(python3 - <<'PYTHON' 2>&1 | tail -n 1
import os, wharf
os.setgid(61102), os.setuid(61102)
with wharf.open("db", timeout=2) as db:
    print(db.snapshot().get(db.table("t"), b"k").decode())
PYTHON
)
[[ $saw == v ]] && right "the other user read the row"
wrong "$(brief "$saw" 300)"
