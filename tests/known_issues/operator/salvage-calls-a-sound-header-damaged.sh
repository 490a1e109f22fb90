#!/usr/bin/env bash
# A program compacts a small database and crashes. Only the main file and the log are kept, as is allowed. Nothing is damaged.
# Right: salvage reports no loss. CONTROL=1 keeps -shm.
# shellcheck disable=SC2015,SC2034,SC2154
source "$(dirname "$0")/../lib.sh"
"$wharf" put db t k v && python3 -c 'import os, wharf; db = wharf.open("db"); db.compact(); os._exit(0)' || cannot "the set-up failed"
[[ ${CONTROL:-} == 1 ]] || rm db-shm
said=$("$wharf" salvage db rescued 2>&1) && right "no loss is reported"
wrong "status $?: $(head -n 1 <<<"$said")"
