#!/usr/bin/env bash
# ext4 is full for users, and root's logs have gone on into the 5% that is reserved for root.
# Right: after the owner's try at an erase, root can erase though its logs have taken the rest. CONTROL=1 leaves out that try.
source "$(dirname "$0")/../lib.sh"
source "$here/reserve.bash"
write_roots_logs
[[ ${CONTROL:-} ]] || as "$alice" "$wharf" del disk/d/db t 00000001 2>/dev/null
sync -f disk
fill disk/syslog
said=$("$wharf" del disk/d/db t 00000002 2>&1) || wrong "$said"
right "root erased a row"
