#!/usr/bin/env bash
# The archive's folder is moved aside while `wharf archive base` writes to it.
# Right: the command fails, or else its base can be restored from one of the two folders. CONTROL=1 leaves the folder alone.
source "$(dirname "$0")/../lib.sh"
python3 -c "
import wharf, os
with wharf.open('db') as db: db.bulk_load(db.table('t'), ((b'%08d' % i, os.urandom(1000)) for i in range(150000)))" || cannot "the set-up failed"
for try in $(seq 6); do  # it depends on the moment: a part that is caught half-way makes it fail, rightly
  rm -rf ar ar.old new
  "$wharf" archive base db ar >said 2>&1 &
  while kill -0 $! 2>/dev/null && (($(find ar/pages -type f ! -name ".*" 2>/dev/null | wc -l) < 2)); do sleep 0.01; done
  [[ ${CONTROL:-} == 1 ]] || mv ar ar.old
  wait $! || continue
  "$wharf" restore new --archive ar.old &>/dev/null || error=$("$wharf" restore new --archive ar 2>&1) ||
    wrong "try $try exited with 0 ($(tail -1 said)), but neither folder restores: ${error: -160}"
done
right "each of 6 bases failed or could be restored"
