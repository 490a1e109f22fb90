#!/usr/bin/env bash
# WORKERS (4000) gateway workers on four cores have the database open, and are then offered 15,000 commits a second.
# Right: 99% of the commits wait for under half a second. CONTROL=1 offers that to 48 workers.
source "$(dirname "$0")/../lib.sh"
: "${WORKERS:=4000}"
[[ ${CONTROL:-} == 1 ]] && WORKERS=48
[[ -x $project/build/bin/wharf-bench ]] || cannot "build the benchmarks first"
needs taskset util-linux
(($(</proc/sys/kernel/pid_max) - $(cut -d/ -f2 /proc/loadavg | cut -d' ' -f1) > 3 * WORKERS + 8000)) || cannot "too few process ids are free"
(($(awk '/^MemAvailable/ { print $2 }' /proc/meminfo) > WORKERS * 2000)) || cannot "too little memory is free"

cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:4], sep=",")')
timeout 300 taskset -c "$cores" "$project/build/bin/wharf-bench" gateway --dir data --gb 0.2 --seconds 5 --rate 15000 \
  --processes "$WORKERS" --report-seconds 0 --timeline seconds.csv >said 2>&1 || cannot "the run failed: $(tail -1 said)"
tails=$(awk -F, 'NR > 1 { printf " %.0f", $4 }' seconds.csv)
awk -F, 'NR > 1 && $4 >= 500 { exit 1 }' seconds.csv && right "the p99 of each second, in ms:$tails"
wrong "the p99 of each second, in ms:$tails"
