#!/usr/bin/env bash
# ext4 is full for users, and root's logs have gone on into the 5% that is reserved for root.
# Right: the owner can open a closed database and erase a row. CONTROL=1 leaves out root's logs.
source "$(dirname "$0")/../lib.sh"
source "$here/reserve.bash"
[[ ${CONTROL:-} ]] || write_roots_logs
said=$(as "$alice" "$wharf" del disk/d/db t 00000001 2>&1) || wrong "$said"
right "the owner erased a row"
