#!/usr/bin/env bash
# The clock is put back by an hour, a commit and a base follow, and two hours later the archive is pruned to a minute.
# Right: a pruned time from before that commit is refused. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
unshare -rm true || cannot "no user namespaces"
start_archiver; put wanted; when=$(now)
wrong_clock -1h; put later; stop_archiver
"${on[@]}" "$wharf" archive base db ar || cannot "no base"
# The host has restarted meanwhile.
clock +1h
after_a_restart "$wharf-relay" db --archive ar --archive-every 0.2s 2>>relay.said &
sleep 1; put last; stop_archiver
"${on[@]}" "$wharf" archive prune ar --since "$(date -d '+59 min' +@%s)" || cannot "no pruning"
expect_wanted "$when" right
