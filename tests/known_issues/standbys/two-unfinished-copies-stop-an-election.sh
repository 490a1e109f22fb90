#!/usr/bin/env bash
# In the simulator, one standby's undo meets damage, the other's disk fails as it installs a copy, and all three hosts then
# lose power. Right: commits go on once the faults stop.
source "$(dirname "$0")/../lib.sh"
source "$support/seed.bash"
judge_seed 9600339236
