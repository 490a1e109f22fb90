#!/bin/bash
# The owner restores over a team's database from a rootless container that does not map the team's group. "The new file keeps
# the target's rights" (operations.md), or the restore must say that it cannot. CONTROL=1: no container.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
install -d -o $alice -g $team -m 2770 d && install -o $alice -g $team -m 660 /dev/null d/db
as $alice "$wharf" put d/db t k v && as $alice "$wharf" backup d/db d/bak >/dev/null && as $alice unshare -r true || cannot "no user namespaces"
[[ ${CONTROL:-} ]] && inside= || inside="unshare -r"
said=$(as $alice $inside "$wharf" restore d/db d/bak --replace --keep-rights 2>&1) || right "it was refused: $said"
as $bob "$wharf" get d/db t k >/dev/null && right "the team can still read it"
wrong "the file is now $(stat -c '%a %u:%g' d/db), and the restore said only: $said"
