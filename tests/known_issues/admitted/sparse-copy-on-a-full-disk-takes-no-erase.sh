#!/usr/bin/env bash
# A closed database is copied with holes for its zeros, and the disk then fills up. Right: a row can be erased.
# CONTROL=1 copies it without holes.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$support/disks.bash"

mount_at disk -t tmpfs -o size=32M none
"$wharf" put db t k v || cannot "the set-up failed"
cp --sparse="$(triggered && echo always || echo never)" db disk/db
cat /dev/zero >disk/filler 2>/dev/null
said=$("$wharf" del disk/db t k 2>&1) && right "the row was erased"
wrong "$(brief "$said")"
