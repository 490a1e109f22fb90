#!/usr/bin/env bash
# An open is interrupted just as the last closer removes the side files. Right: one of the two removes the log.
# This replays a run of the simulator, so any change to its schedule can hide the bug.
source "$(dirname "$0")/../lib.sh"
simulator=${project:?}/build/bin/wharf-sim
[[ -x $simulator ]] || cannot "build the simulator"
said=$("$simulator" --seeds 8500233740 2>&1) && right "the run breaks no promise"
wrong "${said%%$'\n'*}"
