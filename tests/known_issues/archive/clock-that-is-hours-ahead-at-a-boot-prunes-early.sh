#!/usr/bin/env bash
# A host restarts with its clock 12 hours ahead, and prunes to 6 hours. Right: a commit of a few seconds ago can still be restored.
# CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
start_archiver; put wanted; when=$(now); put later; stop_archiver; must archive base db ar
cat /proc/sys/kernel/random/uuid >boot
wrong_clock +12h
unshare -rm true || cannot "no user namespaces"
unshare -rm sh -c 'mount --bind boot /proc/sys/kernel/random/boot_id && exec "$@"' - "${on[@]}" "$wharf" archive prune ar --keep 6h ||
  cannot "no pruning under another boot's id"
expect_wanted "$when" wrong
