#!/usr/bin/env bash
# Replays three runs of the simulator: the log passes its cap by 88 bytes, a standby has two pages that are neither free nor in use,
# and a commit times out waiting for a checkpoint. Right: none breaks a promise. Any change to the schedule can hide these.
source "$(dirname "$0")/../lib.sh"
simulator=${project:?}/build/bin/wharf-sim
[[ -x $simulator ]] || cannot "build the simulator"
for seed in 8800167730 8800066006 8800503197; do
  said=$("$simulator" --seeds "$seed" 2>&1) || wrong "${said%%$'\n'*}"
done
right "no run breaks a promise"
