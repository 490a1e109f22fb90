#!/usr/bin/env bash
# One byte is flipped in each of an archive's objects in turn. Right: `archive verify` reads everything, so it fails each time.
# HOW=remove removes each part of the base in turn instead. CONTROL=1 spares head/ and database/.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
python3 -c '
import os, wharf
with wharf.open("db") as db: db.bulk_load(db.table("t"), ((b"%06d" % n, os.urandom(1000)) for n in range(40_000)))' || cannot "no database"
start_archiver db place
has_caught_up db 20 && "$wharf" put db t k 1 && has_caught_up db 20 || cannot "the archiver does not work"
stop_archiver
{ "$wharf" archive base db place && "$wharf" archive verify place; } &>said || cannot "$(<said)"
passed=() tried=0
for object in $(cd place && find * -type f -size +0); do
  [[ ${CONTROL:-} == 1 && $object =~ ^(head|database)/ || ${HOW:-} == remove && $object =~ ^(head|database|log|base)/ ]] && continue
  cp -p "place/$object" kept
  if [[ ${HOW:-} == remove ]]; then rm "place/$object"; else python3 -c '
import sys
data = bytearray(open(sys.argv[1], "rb").read()); data[len(data) // 2] ^= 1; open(sys.argv[1], "wb").write(data)' "place/$object"; fi
  ((++tried))
  "$wharf" archive verify place &>/dev/null && passed+=("$object")
  cp -p kept "place/$object"
done
((${#passed[@]})) && wrong "of $tried harmed objects, verify exited with 0 for ${passed[*]}"
right "verify failed for each of $tried harmed objects"
