#!/usr/bin/env bash
# In the simulator, a compaction runs under faults. Right: it gives up waiting for pages only if someone holds them.
source "$(dirname "$0")/../lib.sh"
source "$support/seed.bash"
judge_seed 9700674199
