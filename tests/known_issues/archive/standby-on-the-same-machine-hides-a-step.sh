#!/usr/bin/env bash
# A primary and its standby run on one kernel, and both archive. The clock is 6 s behind for one commit, and both see it put right.
# Right: a restore to a time before that commit began lacks it, or is refused. CONTROL=1 stops the standby first.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
read -ra ports < <(WHARF=$wharf PROJECT=$project python3 -c 'import hosts; print(hosts.free_port(), hosts.free_port())')
host() {
  "${on[@]}" "$wharf-relay" "$1" --key key --name "host$2" --listen "127.0.0.1:${ports[$2]}" \
    --join "127.0.0.1:${ports[0]},127.0.0.1:${ports[1]}" --archive ar --archive-every 0.2s 2>>relay.said &
  sleep 2
}
must cluster init db --lagging --key-out key
clock -6; host db 0; mkdir b; host b/db 1; must get b/db t k
[[ ${CONTROL:-} == 1 ]] && { kill $!; wait $!; }
sleep 2; put wanted; when=$(date +@%s.%3N); sleep 1
put later; clock +0; put last
jobs -p | xargs kill; wait
expect_wanted "$when" right
