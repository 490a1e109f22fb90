#!/usr/bin/env bash
# In the protocol's model, a standby is restored with its memory so quickly that its links are still alive.
# Right: no confirmed commit is lost. CONTROL=1 has it find them dead.
source "$(dirname "$0")/../lib.sh"
needs spin spin
fault=LINKS_OUTLIVE_RESTORE
[[ ${CONTROL:-} == 1 ]] && fault=0
OPTIMIZE=-O0 HASH_BITS=20 "$project/tests/cluster/model/check.sh" "$fault" 2 1 1 1 0 0 >said 2>&1
grep -q ' states$' said || cannot "$(tail -n 1 said)"
grep -q ': holds,' said && right "$(<said)"
wrong "$(<said)"
