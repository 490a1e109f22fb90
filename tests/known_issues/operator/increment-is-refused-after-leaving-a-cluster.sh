#!/usr/bin/env bash
# A database gets a full backup, joins a cluster and leaves it. Right: an increment on that backup succeeds.
# CONTROL=1 leaves out the cluster.
source "$(dirname "$0")/../lib.sh"
must put db t k one
must backup db full
if [[ ${CONTROL:-} != 1 ]]; then
  must cluster init db --key-out key --lagging
  must cluster leave db
fi
must put db t k two
"$wharf" backup db next --since full >said 2>&1 || wrong "$(<said)"
right "the chain goes on"
