#!/usr/bin/env bash
# A backup is taken, release 0.7.1 founds a cluster, and this one leaves it. Right: the chain goes on.
# CONTROL=1 lets this release found it.
source "$(dirname "$0")/../lib.sh"
source "$support/upgrade/releases.bash"
release 77cc94c6
founder=$old/bin/wharf
[[ ${CONTROL:-} == 1 ]] && founder=$wharf
must put db t k 1; must backup db full
wharf=$founder must cluster init db --lagging --key-out key
wharf=$founder must put db t k 2
must cluster leave db; must put db t k 3
"$wharf" backup db inc --since full >said 2>&1 || wrong "$(<said)"
must restore out full inc; right "the chain goes on"
