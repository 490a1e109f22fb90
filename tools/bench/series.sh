#!/usr/bin/env bash
# The series of short runs in docs/performance.md.
# Usage, from the repository's root: tools/bench/series.sh DIR SERIES...
# RATE is the open loop's rate, and BASELINE names the build/bin of the tag `baseline`.
set -uo pipefail
data=$1
rate=${RATE:-25000} small_gb=${SMALL_GB:-2} large_gb=${LARGE_GB:-10}
wharf=build/bin/wharf
mkdir -p "$data"

# Prints a failed run's last words, and goes on with the series.
measure() {
  timeout 200 scripts/measure "$data/$1" "${@:2}" 2>"$data/$1.stderr" || tail -n 2 "$data/$1.stderr"
}
gateway() { measure large "$large_gb" gateway "$@"; }
situation() { gateway --rate "$rate" --seconds $(($1 + 3)) --situation-at 1.5 --situation-seconds "$1" --situation "${@:2}"; }

# Prints the Unix time at which a shell command began, its length, and the end of its output.
timed() {
  local begin=$EPOCHREALTIME output status
  output=$(timeout 100 bash -o pipefail -c "$2" 2>&1)
  status=$?
  last_output=$output
  printf '%s: at %s, %s ms, status %s: %s\n' "$1" "${begin%.*}" \
    $(((${EPOCHREALTIME/./} - ${begin/./}) / 1000)) "$status" "$(tail -c "${3:-120}" <<<"$output")"
}

baseline() {
  for _ in 1 2 3; do
    for offered in 0 25000; do
      printf 'baseline '
      PROGRAMS=$BASELINE measure baseline "$large_gb" gateway --seconds 15 --rate "$offered"
      gateway --seconds 15 --rate "$offered"
      measure ceiling 16 ceiling secs=10 rate="$offered"
      sync
    done
  done
}

peers() {
  measure small "$small_gb" gateway --seconds 8
  measure lmdb "$small_gb" gateway --seconds 8 --engine lmdb
  printf 'drop-in '
  LD_LIBRARY_PATH=build/lmdb measure drop-in "$small_gb" gateway --seconds 8 --engine lmdb
  measure sqlite "$small_gb" gateway --seconds 8 --engine sqlite
  measure sqlite "$small_gb" gateway --seconds 8 --engine sqlite --tune mmap
  measure rocksdb "$small_gb" gateway --seconds 8 --engine rocksdb
  measure bdb "$small_gb" gateway --seconds 8 --engine bdb --tune late-sync
}

crowds() {
  measure small "$small_gb" gateway --seconds 6 --processes 200
  measure small "$small_gb" gateway --seconds 6 --processes 1000
  measure small "$small_gb" gateway --seconds 6 --processes 1000 --rate 25000
  measure small "$small_gb" gateway --seconds 6 --deferred 8
}

faults() { gateway --rate "$rate" --seconds 120 --faults --timeline "$data/faults.csv"; }

steps() {
  for step in commit.{before,after}_order flush.before_sync checkpoint.before_{write,reset} read.mid_copy; do
    situation 10 stopped-at-step --step "$step"
    situation "$([[ $step == checkpoint.* ]] && echo 7 || echo 1)" killed-at-step --step "$step"
  done
}

situations() {
  for name in half-stopped slow-code many-keys many-bytes; do situation 8 "$name"; done
  situation 2 exclusive-killed
  situation 2 exclusive-killed-with-child
  situation 3 exclusive-stopped --timeout 1
  situation 60 held-snapshot --seconds 20
  gateway --seconds 5 --situation hot-key --situation-at 0
  gateway --seconds 5 --sync-ms 20
  printf 'two cores '
  taskset -c 0,1 scripts/measure "$data/small" "$small_gb" gateway --seconds 5 --processes 200 2>/dev/null
}

operations() {
  local file=$data/large/gateway.db
  echo "gateway: at $EPOCHSECONDS"
  gateway --rate "$rate" --seconds 135 --timeline "$data/operations.csv" &
  sleep 15
  timed backup "$wharf backup $file - | $wharf verify -" 200
  local position
  position=$(grep -oP -m 1 'since-position \K[0-9]+' <<<"$last_output")
  timed increment "$wharf backup $file - --since-position $position | $wharf verify -"
  timed stat "$wharf stat $file --json >/dev/null"
  timed tables "$wharf tables $file >/dev/null"
  timed checkpoint "$wharf checkpoint $file"
  timed wake "build/bin/wharf-wake-time $file" 300
  timed check "$wharf check $file"
  wait
}

rows() {
  seq -f '%08.0f' "$2" | sed "s/.*/{\"table\":\"$1\",\"key\":\"&\",\"value\":\"$(printf %0300d 0)\"}/"
}

maintenance() {
  local file=$data/small/gateway.db scratch=$data/scratch
  mkdir -p "$scratch"
  timed backup "$wharf backup $file $scratch/backup"
  timed restore "$wharf restore $scratch/restored $scratch/backup"
  timed salvage "$wharf salvage $file $scratch/salvaged"
  timed dump "$wharf dump $file >/dev/null"
  rm -r "$scratch"
  measure small "$small_gb" gateway --rate "$rate" --seconds 25 --report-seconds 5 &
  sleep 1
  rows junk 1500000 | $wharf load "$file" --bulk
  rows keep 300000 | $wharf load "$file" --bulk
  $wharf drop "$file" junk
  timed compact "$wharf compact $file"
  wait
}

interfaces() {
  timeout 100 /usr/bin/python3 tools/interfaces/speed.py build --folder "$data" --rounds 3
  PYTHONPATH=build/python timeout 80 /usr/bin/python3 tools/interfaces/gateway.py --folder "$data" --seconds 15
}

for series in "${@:2}"; do "$series"; done
