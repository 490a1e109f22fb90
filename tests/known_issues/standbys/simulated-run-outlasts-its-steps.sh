#!/usr/bin/env bash
# A simulated cluster runs under faults. Right: it ends within the simulator's limit on steps.
# A change of the engine can give this seed another path, so a pass proves no fix.
source "$(dirname "$0")/../lib.sh"
"$project/build/bin/wharf-sim" --focus standbys --seeds 256 >said 2>&1 && right "the run ends"
grep -q '^VIOLATION' said || cannot "$(tail -n 1 said)"
wrong "$(grep '^VIOLATION' said)"
