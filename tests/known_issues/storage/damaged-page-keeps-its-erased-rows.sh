#!/usr/bin/env bash
# A row is erased, and then the page that held it, and still holds another, is damaged.
# Right: after `compact`, which may report the damage, the erased value is in no file. CONTROL=1 damages nothing.
source "$(dirname "$0")/../lib.sh"

must put db people Ada erased-secret
must put db people Bea living-row
must del db people Ada
grep -qa erased-secret db || cannot "the erase left nothing of the row"
if [[ ${CONTROL:-} != 1 ]]; then
  while IFS=: read -r offset _; do
    printf X | dd of=db bs=1 seek="$offset" conv=notrunc status=none
  done < <(grep -abo living-row db)
fi
"$wharf" compact db >said 2>&1
grep -qa erased-secret db* && wrong "the erased value is still there, and compact says: $(tail -n 1 said)"
right "no file has the erased value"
