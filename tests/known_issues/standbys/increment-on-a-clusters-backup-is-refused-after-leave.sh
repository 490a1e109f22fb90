#!/usr/bin/env bash
# The newest backup was taken while in the cluster. Right: after `cluster leave` the chain goes on. CONTROL=1 does not leave.
source "$(dirname "$0")/../lib.sh"
must put db t k 1; must cluster init db --lagging --key-out key
"$wharf-relay" db --key key --listen "127.0.0.1:$(WHARF=$wharf python3 -c 'import hosts; print(hosts.free_port())')" 2>relay.said &
must put db t k 2; must backup db full
[[ ${CONTROL:-} == 1 ]] || { kill $!; wait $!; must cluster leave db; }
must put db t k 3
"$wharf" backup db inc --since full >said 2>&1 || wrong "$(<said)"
must restore out full inc; right "the chain goes on"
