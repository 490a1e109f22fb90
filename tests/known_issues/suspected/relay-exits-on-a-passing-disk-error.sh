#!/usr/bin/env bash
# For 4 s a standby's disk fails every sync, while the primary commits. Right: once the disk works, the standby catches up by itself.
# Its relay is restarted meanwhile. With HOW=copy it is taking its first copy, and with HOW=running it is left alone, which shows it only now and then.
# CONTROL=1 leaves out the failure.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
source "$support/syncs.bash"
unset LD_PRELOAD
read -r a b < <(free_addresses)
start() { "$relay" $1/db --key key --name $1 --listen "${!1}" --join "$a,$b" 2>>$1.log & }
gets() { for _ in {1..100}; do [[ $("$wharf" get b/db t k --timeout 1 2>&1) == "$1" ]] && return; sleep 0.1; done; false; }
{ mkdir a b && "$wharf" put a/db t k old && "$wharf" cluster init a/db --lagging --key-out key; } &>said || cannot "$(<said)"
start a
[[ ${HOW:-} == copy && ${CONTROL:-} != 1 ]] && touch failing
LD_PRELOAD=$work/syncs.so start b
[[ ${HOW:-} == copy ]] || gets old || cannot "the standby took no copy"
[[ ${CONTROL:-} == 1 ]] || touch failing
[[ ${HOW:-restart} == restart ]] && { kill -9 $!; wait $! 2>/dev/null; LD_PRELOAD=$work/syncs.so start b; }
standby=$!
for n in {1..40}; do "$wharf" put a/db t k $n; sleep 0.1; done
rm -f failing
"$wharf" put a/db t k new || cannot "the primary takes no commit"
gets new && right "the standby caught up"
kill -0 $standby 2>/dev/null && wrong "the standby did not catch up: $(tail -n 1 b.log)"
wait $standby
wrong "the standby's relay exited with $?: $(tail -n 1 b.log | sed "s|$work/||g")"
