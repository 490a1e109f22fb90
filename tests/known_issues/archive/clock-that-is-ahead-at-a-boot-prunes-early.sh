#!/usr/bin/env bash
# A host restarts with its clock 30 days ahead, and prunes to 7 days. Right: a commit of a few seconds ago can still be restored.
# CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
unshare -rm true || cannot "no user namespaces"
start_archiver; put wanted; when=$(now); put later; stop_archiver; must archive base db ar
wrong_clock +30d
(after_a_restart "$wharf" archive prune ar --keep 7d) || cannot "no pruning under another boot's id"
expect_wanted "$when" wrong
