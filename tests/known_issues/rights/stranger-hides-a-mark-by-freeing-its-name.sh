#!/usr/bin/env bash
# A stranger holds the name of a host's mark in /var/tmp, for which the status fails. The relay stops, the host's files are lost,
# and he gives the name up. Right: no database is created there. CONTROL=1 has him keep it.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$support/admitted/common.bash"

[[ ! -e /var/lib/wharf ]] || cannot "/var/lib/wharf would keep the mark"
cp -L "$project/build/bin/wharf-relay" product/ || cannot "build wharf-relay first"
install -d -o $alice -m 700 yard
port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
marks() { grep -lsF "$work/" /var/tmp/.wharf-host-*; }
# It runs until it has its mark.
run_relay() {
  setpriv --reuid $alice --regid $alice --clear-groups "$wharf-relay" yard/db --key yard/key --listen "127.0.0.1:$port" 2>>said &
  for _ in {1..100}; do marks | xargs -r stat -c %u | grep -qx $alice && break || sleep 0.1; done
  kill $! && wait $!
}

as $alice "$wharf" cluster init yard/db --lagging --key-out yard/key >said 2>&1 || cannot "$(<said)"
run_relay
name=$(marks) || cannot "the relay left no mark"
chown $bob:$bob "$name"
run_relay
find yard -mindepth 1 -delete
[[ ${CONTROL:-} == 1 ]] || rm "$name"
said=$(as $alice "$wharf" put yard/db t k v 2>&1) && wrong "a new database took the host's place"
right "$(brief "$said")"
