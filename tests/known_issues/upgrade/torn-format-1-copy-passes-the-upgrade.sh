#!/usr/bin/env bash
# A database of format 1 is copied in two ranges, as a parallel copier does, and the later range is read first. In between, one transaction
# moves money from the first account to the last. The copy is then upgraded.
# Right: the upgrade or `check` refuses it ("the file was copied during writes: corrupt"), or it holds one committed state.
# CONTROL=1: the ranges are read front to back.
source "$(dirname "$0")/../lib.sh"
source "$support/upgrade/releases.bash"
release "${RELEASE:-d3994ee}"
old_python -c '
import wharf
with wharf.open("db") as db:
    db.bulk_load(db.table("t"), ((b"%08d" % n, b"100") for n in range(50000)))' || wrong "the set-up failed"
half=$(($(stat -c %s db) / 8192))
front() { dd if=db of=copy bs=4096 count=$half conv=notrunc status=none; }
back() { dd if=db of=copy bs=4096 skip=$half seek=$half conv=notrunc status=none; }
order=(back front)
[[ ${CONTROL:-} == 1 ]] && order=(front back)
"${order[0]}"
old_python -c '
import wharf
with wharf.open("db") as db:
    t = db.table("t")
    db.update(lambda txn: (txn.put(t, b"00000000", b"000"), txn.put(t, b"00049999", b"200")))' || wrong "the transfer failed"
"${order[1]}"
said=$("$wharf" checkpoint copy 2>&1 && "$wharf" check copy 2>&1) || right "refused: $said"
first=$("$wharf" get copy t 00000000) last=$("$wharf" get copy t 00049999)
((10#$first + 10#$last == 200)) && right "it holds a committed state"
wrong "the upgrade and check pass it, and it has half a transaction: the accounts hold $first and $last"
