#!/usr/bin/env bash
# A host starts in about 1970, and gets its date a second after its archiver has started. It restarts about once a period.
# Right: old bases are pruned. CONTROL=1 starts with a right clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
unshare -rm true || cannot "no user namespaces"
for boot in {1..7}; do
  ((boot == 1)) || wrong_clock "-$((EPOCHSECONDS / 86400 - 20))d"
  after_a_restart "$wharf-relay" db --archive ar --archive-every 0.2s --base-every 1s --archive-keep 6s 2>>relay.said &
  sleep 1; clock +0
  for i in {1..5}; do put "$i"; done
  stop_archiver
done
bases=(ar/base/*)
((${#bases[@]} <= 10)) && right "${#bases[@]} bases are left"
wrong "${#bases[@]} bases are left after $SECONDS s, with a period of 6 s"
