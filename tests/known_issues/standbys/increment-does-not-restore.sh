#!/usr/bin/env bash
# In the simulator, a quorum's hosts are backed up under faults. Right: every increment that was made restores.
source "$(dirname "$0")/../lib.sh"
source "$support/seed.bash"
judge_seed 9700984530
