#!/usr/bin/env bash
# Alice has a private database in a sticky folder. Bob, who has no rights to it, leaves what looks like SQLite's log beside it.
# Right: she still commits. CONTROL=1 leaves Bob out.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"

{ mkdir -m 1777 tmp && as $alice "$wharf" put tmp/db t k old && chmod 600 tmp/db; } || cannot "the set-up failed"
[[ ${CONTROL:-} == 1 ]] || as $bob bash -c 'umask 22; printf "\x37\x7f\x06\x82%4096s" "" >tmp/db-wal'
said=$(as $alice "$wharf" put tmp/db t k new 2>&1) || wrong "$said"
right "she commits"
