#!/usr/bin/env bash
# The series of runs behind docs/performance.md. docs/benchmarks.md lists them, with their lengths.
# Usage, from the repository's root: [PARAMETER=VALUE...] tools/bench/series.sh DIR SERIES...
set -uo pipefail

: "${LARGE_GB:=40}" "${MEDIUM_GB:=10}" "${SMALL_GB:=2}" "${CEILING_GB:=16}" "${MEMORY_GB:=8}"
: "${RATE:=25000}" "${REPEATS:=3}"
: "${RUN_S:=65}"         # a run with no situation
: "${REPORT_S:=60}"      # the life of a report's snapshot
: "${HOLD_S:=60}"        # how long workers are stopped, frozen or throttled
: "${BRIEF_S:=10}"       # other situations and single operations
: "${PAUSE_S:=5}"        # before and after each situation
: "${FAULTS_S:=600}" "${SNAPSHOT_S:=3600}" "${CROWD_S:=900}"
: "${RATES:=30000 40000 50000 60000}"
: "${PEERS:=lmdb sqlite bdb rocksdb}"
: "${SHAPES:=read-mostly delete-heavy long-keys mixed-sizes many-tables bursts}"
: "${BASELINE:=}"        # the build/bin of the tag `baseline`

all_series=(steady saturated rates faults steps groups situations slow-takeovers snapshot snapshot-killed crowds
  memory reads peers peers-large lmdb-reads loads shapes baseline file-systems operations backup interfaces)
data=$(realpath -m "${1:-}")
for series in "${@:2}"; do [[ " ${all_series[*]} " == *" $series "* ]] || set --; done
if (($# < 2)); then
  echo "Usage: $0 DIR SERIES..., where SERIES is one of: ${all_series[*]}" >&2
  exit 2
fi
mkdir -p "$data"
export PATH=${PROGRAMS:-$PWD/build/bin}:$PATH RESULTS=$data/results.jsonl
failures=0

# Usage: measure FOLDER GB SUBCOMMAND...; reports a failed run with its last words, and goes on.
measure() {
  # shellcheck disable=SC2086  # a command and its arguments, or nothing
  ${PREFIX:-} scripts/measure "$data/$1" "${@:2}" 2>"$data/last.stderr" && return
  echo "FAILED with status $?: $(tail -n 1 "$data/last.stderr")"
  failures=$((failures + 1))
}
gateway() { measure "$1" "$2" gateway --report-seconds "$REPORT_S" "${@:3}"; }
large() { gateway "wharf-$LARGE_GB" "$LARGE_GB" "$@"; }
medium() { gateway "wharf-$MEDIUM_GB" "$MEDIUM_GB" "$@"; }
# Plays situations in one run on the large data.
play() { large --rate "$RATE" --pause "$PAUSE_S" "${@/#/--situation=}"; }
ceiling() { measure ceiling "$CEILING_GB" ceiling secs=$((RUN_S < 60 ? RUN_S : 60)) "$@"; }
remove() { for folder; do rm -rf "${data:?}/$folder"; done; }
# Runs the commands REPEATS times, each time starting one further on.
rotate() {
  local commands=("$@") round turn
  for ((round = 0; round < REPEATS; ++round)); do
    for ((turn = 0; turn < $#; ++turn)); do eval "${commands[(round + turn) % $#]}"; done
  done
}

steady() { rotate "large --seconds $RUN_S --rate $RATE" "ceiling rate=$RATE"; }
saturated() { rotate "large --seconds $RUN_S" "ceiling rate=0"; }
# For the highest rate that keeps p99 within 10 ms.
rates() { for rate in $RATES; do rotate "large --seconds $RUN_S --rate $rate"; done; }

# Paused, dead and slow processes

faults() { rotate "large --rate $RATE --seconds $FAULTS_S --faults --timeline '$data'/faults-\$round.csv"; }

steps() {
  # A reset comes round only now and then, and the writes of the next checkpoint follow it.
  local roles=checkpoint.before_reset,commit.before_order,commit.after_order,flush.before_sync,read.mid_copy
  roles+=,checkpoint.before_write
  rotate "play stopped-at-step@$HOLD_S:$roles killed-at-step@0:$roles"
}

# The throttled workers' queues take a while to drain, so they go last.
groups() { rotate "play half-stopped@$HOLD_S frozen@$HOLD_S throttled@$HOLD_S"; }

situations() {
  local brief=("slow-code@$BRIEF_S" "many-keys@$BRIEF_S" "many-bytes@$BRIEF_S" exclusive-killed@2
    exclusive-killed-with-child@2 exclusive-killed-in-namespace@2)
  rotate "play ${brief[*]}" \
    "large --rate $RATE --timeout 1 --pause 1 --situation=exclusive-stopped@2.5" \
    "large --pause 0 --situation=hot-key@$BRIEF_S" \
    "measure wharf-$LARGE_GB $LARGE_GB idle --seconds $BRIEF_S"
}

slow-takeovers() {
  local two_cores
  two_cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
  rotate "large --seconds $BRIEF_S --sync-ms 20" \
    "printf 'on two cores: '; PREFIX='taskset -c $two_cores' gateway wharf-$SMALL_GB $SMALL_GB --seconds $BRIEF_S --processes 200"
}

# The pauses outlast the usual report, so that they show the writers and the space without the snapshot.
hold() {
  large --rate "$RATE" --pause $((2 * REPORT_S)) --timeline "$data/$1.csv" --situation="$1@$SNAPSHOT_S"
}
snapshot() { hold held-snapshot; }
snapshot-killed() { hold held-snapshot-killed; }

# Speed

crowds() {
  rotate "large --seconds $RUN_S "{"--processes 200","--deferred 8","--processes 1000","--sync-ms 2"} \
    "ceiling procs=1000 rate=$RATE"
  large --seconds "$CROWD_S" --processes 1000 --rate "$RATE"
}

memory() { rotate "large --seconds $RUN_S --rate $RATE --memory-gb $MEMORY_GB"; }

# Usage: single_operations ENGINE GB
single_operations() {
  local run="measure $1-$2 $2" engine="--engine $1"
  rotate "$run reads $engine --seconds $BRIEF_S --readers "{1,32}{," --uniform"} "$run scans $engine" \
    "$run "{single-writer,open-commit-close}" $engine --seconds $BRIEF_S"
}

reads() {
  single_operations wharf "$LARGE_GB"
  rotate "play $(echo reads@"$BRIEF_S":{1,32}{,\,uniform}) open-commit-close@$BRIEF_S"
}

lmdb-reads() {
  single_operations wharf "$SMALL_GB"
  single_operations lmdb "$SMALL_GB"
  remove "lmdb-$SMALL_GB"
}

loads() {
  local run="measure scratch $SMALL_GB"
  rotate "$run load"{," --random"," --value-bytes 1000000"}" --engine "{wharf,lmdb}
  $run turnover
  remove scratch
}

shapes() {
  for shape in $SHAPES; do
    rotate "measure scratch $SMALL_GB shape --shape $shape --seconds $BRIEF_S --engine "{wharf,lmdb}
  done
  remove scratch
}

# Usage: peer ENGINE GB [OPTION...]. RocksDB may replay stale records from a recycled log, so it loads afresh.
peer() {
  gateway "$1-$2" "$2" --seconds "$RUN_S" --engine "$1" "${@:3}"
  if [[ $1 == rocksdb ]]; then remove "$1-$2"; fi
}
# The settings that may be a peer's best, the likeliest first.
settings_of() {
  case $1 in
    sqlite) settings=("" "--tune mmap") ;;
    bdb) settings=("--tune late-sync") ;;
    *) settings=("") ;;
  esac
}

peers() {
  for engine in $PEERS; do
    settings_of "$engine"
    rotate "${settings[@]/#/peer $engine $MEDIUM_GB }" "medium --seconds $RUN_S"
    remove "$engine-$MEDIUM_GB"
  done
}

peers-large() {
  for engine in $PEERS; do
    settings_of "$engine"
    eval "peer $engine $LARGE_GB ${settings[0]}"
    if [[ $engine == lmdb ]]; then REPEATS=1 single_operations lmdb "$LARGE_GB"; fi
    remove "$engine-$LARGE_GB"
  done
}

baseline() {
  local old="printf 'baseline '; PROGRAMS=${BASELINE:?name the build/bin of the baseline} gateway baseline $MEDIUM_GB"
  rotate {"$old",medium}" --seconds $RUN_S"
  rotate {"$old",medium}" --seconds $RUN_S --rate $RATE"
  remove baseline
}

# Usage: on_image MKFS [OPTION...]. The loop device passes writes and syncs straight to the disk below it.
on_image() {
  local image=$data/image device
  mkdir -p "$data/mounted"
  if truncate -s "$(awk "BEGIN { print int($MEDIUM_GB * 1500) + 4000 }")M" "$image" && "$@" "$image" &&
    device=$(losetup --find --show --direct-io=on "$image"); then
    if mount "$device" "$data/mounted"; then
      echo "on $1:"
      rotate "gateway mounted/wharf $MEDIUM_GB --seconds $RUN_S"{," --rate $RATE"}
      umount "$data/mounted"
    else
      failures=$((failures + 1))
    fi
    losetup --detach "$device"
  else
    failures=$((failures + 1))
  fi
  rm -f "$image"
  rmdir "$data/mounted"
}
file-systems() {
  on_image mkfs.ext4 -q -O has_journal -E lazy_itable_init=0,lazy_journal_init=0
  on_image mkfs.xfs -q
}

# Operations, beside the gateway. A command with a time is run over and over for that long.

# Prints JSON Lines of 300-byte values. Usage: rows TABLE COUNT
rows() { seq -f '%08.0f' "$2" | sed "s/.*/{\"table\":\"$1\",\"key\":\"&\",\"value\":\"$(printf %0300d 0)\"}/"; }

# shellcheck disable=SC2016  # the commands' own shell expands these
operations() {
  export DB=$data/operations/gateway.db TO=$data/scratch
  local count round
  count=$(awk "BEGIN { print int($SMALL_GB * 500000) }")
  local once=(
    'wharf backup "$DB" "$TO/full"' 'wharf backup "$DB" "$TO/increment" --since "$TO/full"'
    'wharf verify "$TO/full" "$TO/increment"' 'wharf restore "$TO/restored" "$TO/full" "$TO/increment"'
    'wharf check "$DB"' 'wharf salvage "$DB" "$TO/salvaged"' 'wharf dump "$DB" | wc -c'
    'wharf load "$DB" --bulk <"$TO/junk"' 'wharf load "$DB" <"$TO/kept"' 'wharf drop "$DB" junk'
    'wharf compact "$DB"' 'wharf checkpoint "$DB"' 'wharf top "$DB" --limit 2 | wc -l'
    'wharf watch "$DB" events --limit 1000 | wc -l' 'wharf-wake-time "$DB"')
  local repeated=(
    'wharf stat "$DB" --json | wc -c' 'wharf tables "$DB" | wc -l' 'wharf put "$DB" kept key value'
    'wharf get "$DB" kept key' 'wharf scan "$DB" containers --limit 1000 | wc -l'
    'wharf put "$DB" kept key value && wharf del "$DB" kept key')
  local commands=("${once[@]/#/command@0:}" "${repeated[@]/#/command@2:}")
  for ((round = 0; round < REPEATS; ++round)); do
    mkdir -p "$TO"
    rows junk "$count" >"$TO/junk"
    rows kept $((count / 10)) >"$TO/kept"
    sync --file-system "$TO"
    gateway operations "$SMALL_GB" --rate "$RATE" --pause "$PAUSE_S" "${commands[@]/#/--situation=}"
    remove operations scratch
  done
}

# shellcheck disable=SC2016
backup() {
  export DB=$data/wharf-$LARGE_GB/gateway.db
  play 'command@0:wharf backup "$DB" - | wharf verify -'
}

interfaces() {
  printf 'drop-in '
  LD_LIBRARY_PATH=build/lmdb gateway drop-in "$SMALL_GB" --engine lmdb --seconds "$BRIEF_S"
  remove drop-in
  /usr/bin/python3 tools/interfaces/speed.py build --folder "$data" --rounds "$REPEATS" &&
    PYTHONPATH=build/python /usr/bin/python3 tools/interfaces/gateway.py --folder "$data" --seconds 15 ||
    failures=$((failures + 1))
}

for series in "${@:2}"; do
  began=$SECONDS
  echo "== $series"
  "$series"
  echo "== $series took $((SECONDS - began)) s"
done
((failures == 0)) || echo "FAILED: $failures runs"
((failures == 0))
