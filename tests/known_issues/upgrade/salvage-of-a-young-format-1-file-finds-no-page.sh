#!/usr/bin/env bash
# A database of 0.1.0 with pages of 1 KiB crashes before its first checkpoint, and the main file's first 4 KiB are lost. The log is whole.
# Right: salvage rescues the rows. CONTROL=1 loses only the header's 512 bytes.
# shellcheck disable=SC2015,SC2034,SC2154
source "$(dirname "$0")/../lib.sh"
source "$support/upgrade/releases.bash"
release 6de8f10
old_python -c '
import os, wharf
db = wharf.open("db", page_bytes=1024)
table = db.table("t")
for n in range(50): db.update(lambda txn: txn.put(table, b"%06d" % n, b"v" * 100))
os._exit(0)' || cannot "the set-up failed"
dd if=/dev/zero of=db bs=512 count="$([[ ${CONTROL:-} == 1 ]] && echo 1 || echo 8)" conv=notrunc status=none
said=$("$wharf" salvage db rescued 2>&1)
[[ -e rescued && $("$wharf" scan rescued t --count) == 50 ]] && right "all rows were rescued"
wrong "no row was rescued: ${said//$work/}"
