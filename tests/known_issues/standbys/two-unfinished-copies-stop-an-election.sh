#!/usr/bin/env bash
# In the simulator, one standby's undo meets damage, the other's disk fails as it installs a copy, and all three hosts then
# lose power. Right: commits go on once the faults stop. A seed belongs to one version of the source, so a pass proves no cure.
source "$(dirname "$0")/../lib.sh"
simulator=$project/build/bin/wharf-sim
[[ -x $simulator ]] || cannot "build wharf-sim first"
"$simulator" --seeds 9600339236 >said 2>&1
case $? in
  0) right "the seed breaks no promise" ;;
  1) wrong "$(grep -m 1 '^VIOLATION' said)" ;;
  *) cannot "$(tail -n 1 said)" ;;
esac
