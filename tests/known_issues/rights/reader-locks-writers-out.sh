#!/usr/bin/env bash
# A user who may only read a closed database takes a shared lock on all of its main file, as a copying tool may.
# Right: the owner still commits. CONTROL=1 takes no lock.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$support/admitted/common.bash"

{ "$wharf" put db t k v && chmod 644 db && mkdir -m 777 signs; } || cannot "the set-up failed"
python3 - "$bob" <<'PYTHON' &
import fcntl, os, sys, time
os.setuid(int(sys.argv[1]))
file = open("db")
if os.environ["CONTROL"] != "1":
    fcntl.lockf(file, fcntl.LOCK_SH)
os.mkdir("signs/locked")
time.sleep(60)
PYTHON
appears signs/locked || cannot "the set-up hung"
said=$("$wharf" put db t k new --timeout 2 2>&1) || wrong "$(brief "$said")"
right "the owner committed"
