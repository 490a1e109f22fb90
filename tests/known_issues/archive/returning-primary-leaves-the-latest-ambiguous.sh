#!/usr/bin/env bash
# Two hosts with lagging standbys share an archive. The primary dies with a commit that nobody else has, and the standby is promoted.
# The old one's relay returns, and is refused as parted. The new primary commits again.
# Right: a restore with no --until gives the new primary's rows. With CONTROL=1 the old one never returns.
source "$(dirname "$0")/../lib.sh"
[[ -x $wharf-relay ]] || cannot "build wharf-relay first"
port=${PORT:-$((10000 + $$ % 5000 * 2))}
await() {
  for _ in {1..300}; do "$@" >said 2>&1 && return; sleep 0.1; done
  cannot "this never came true: $*"
}
has() { [[ $("$wharf" get "$1" t k) == "$2" ]]; }
archived() { "$wharf" archive status "$1" >status && grep -F "$("$wharf" point "$1")" status; }
host() {
  "$wharf-relay" "$1/db" --key key --name "$1" --listen "127.0.0.1:$2" --join "127.0.0.1:$port,127.0.0.1:$((port + 1))" \
    --archive place 2>>"$1.said" &
}
tidy() { exec 2>/dev/null; }

mkdir a b
await "$wharf" put a/db t k first
await "$wharf" cluster init a/db --lagging --key-out key
host a $port && a=$!
host b $((port + 1)) && b=$!
await has b/db first
await archived a/db
kill "$a" "$b" && wait
await "$wharf" put a/db t k "given up"
host b $((port + 1))
await "$wharf" cluster promote b/db --accept-loss
await archived b/db
if [[ ${CONTROL:-} != 1 ]]; then
  host a $port
  await grep parted a.said
  kill $! && wait $!
fi
await "$wharf" put b/db t k newest
await archived b/db
"$wharf" restore out --archive place >said 2>&1 || wrong "$(<said)"
has out newest && right "it has the new primary's rows"
wrong "it has other rows"
