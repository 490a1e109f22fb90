# Two lagging hosts with one archive.
read -ra ports < <(WHARF=${wharf:?} PROJECT=${project:?} python3 -c 'import hosts; print(hosts.free_port(), hosts.free_port())')
declare -A relay
await() { for _ in {1..150}; do "$@" >said 2>&1 && return; sleep 0.1; done; cannot "never: $*"; }
host() { "$wharf-relay" "$1/db" --key key --name "$1" --listen "127.0.0.1:${ports[$2]}" --join "127.0.0.1:${ports[0]},127.0.0.1:${ports[1]}" --archive place --archive-every 0.3s 2>>"$1.said" & relay[$1]=$!; }
put() { await "$wharf" put "$1/db" t k "$2"; sleep 1; }
stop() { kill "${relay[$1]}"; wait "${relay[$1]}"; }
# A host that is promoted before its relay is up waits for a roll call.
has_relay() { [[ $("$wharf" cluster status "$1/db") == *"$1 at 127.0.0.1:"* ]]; }
tidy() { exec 2>/dev/null; }
mkdir a b; put a first; must cluster init a/db --lagging --key-out key; host a 0; host b 1; await "$wharf" get b/db t k; sleep 2
stop b
# Usage: fail_over STOP|CONT. Host a makes a commit that b lacks, and with STOP the archive too. It dies, and b is promoted and commits.
fail_over() {
  kill "-$1" "${relay[a]}"; put a a-only; kill -KILL "${relay[a]}"; wait "${relay[a]}" 2>/dev/null
  host b 1; await has_relay b; await "$wharf" cluster promote b/db --accept-loss; put b b1
}
