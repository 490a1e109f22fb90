#!/usr/bin/env bash
# An old primary returns and steps down. The operator ends the cluster, restores that host's last commit in place, and archives it.
# 0.7.1 then gives those rows as the latest. CONTROL=1 commits once first.
source "$(dirname "$0")/../lib.sh"
read -ra ports < <(WHARF=$wharf PROJECT=$project python3 -c 'import hosts; print(hosts.free_port(), hosts.free_port())')
declare -A relay
await() { for _ in {1..150}; do "$@" >said 2>&1 && return; sleep 0.1; done; cannot "never: $*"; }
host() { "$wharf-relay" "$1/db" --key key --name "$1" --listen "127.0.0.1:${ports[$2]}" --join "127.0.0.1:${ports[0]},127.0.0.1:${ports[1]}" --archive place --archive-every 0.3s 2>>"$1.said" & relay[$1]=$!; }
put() { await "$wharf" put "$1/db" t k "$2"; sleep 1; }
stop() { kill "${relay[$1]}"; wait "${relay[$1]}"; }
tidy() { exec 2>/dev/null; }
mkdir a b; put a first; must cluster init a/db --lagging --key-out key; host a 0; host b 1; await "$wharf" get b/db t k; sleep 2
stop b; put a a-only; stop a
host b 1; await "$wharf" cluster promote b/db --accept-loss; put b b1
host a 0; await grep parted a.said; sleep 2; stop b; stop a
must restore a/db --replace --archive place --until "$("$wharf" point a/db --local)"
"$wharf-relay" a/db --archive place --archive-every 0.3s 2>>a.said & sleep 3
[[ ${CONTROL:-} == 1 ]] && put a a-only
"$wharf" restore out --archive place >said 2>&1 || wrong "$(<said)"
[[ $("$wharf" get out t k) == a-only ]] && right "it has the live rows"
wrong "it has other rows"
