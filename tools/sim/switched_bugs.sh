#!/usr/bin/env bash
# Switches on each bug that is planted in the engine, and shows how soon the simulator catches it.
#
#   scripts/mutants [--sim PROGRAM] [--jobs N] [--seeds N] [--from SEED] [--clean N] [--focus NAME] [BUG...]
#
# Without --focus, each bug is sought where tools/sim/aims.txt says, or else by the general search.
# Fails if a bug survives --seeds seeds, or if a run fails without it: the one that caught it, or one of the
# first --clean.
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
sim=$root/build/bin/wharf-sim
jobs=$(nproc)
seeds=20000
from=1
clean=0
chosen_focus=
while [[ ${1:-} == --* ]]; do
  case $1 in
    --sim) sim=$2 && shift ;;
    --jobs) jobs=$2 && shift ;;
    --seeds) seeds=$2 && shift ;;
    --from) from=$2 && shift ;;
    --focus) chosen_focus=$2 && shift ;;
    --clean) clean=$2 && shift ;;
    *) echo "mutants: unknown option $1" >&2 && exit 2 ;;
  esac
  shift
done

planted=0
caught=0

# Prints one row.
hunt() {
  local bug=$1 status=0 output verdict seed focus
  focus=${chosen_focus:-$(awk -v bug="$bug" '$1 == bug { print $2; exit }' "$root/tools/sim/aims.txt")}
  local search=("$sim" ${focus:+--focus "$focus"})
  planted=$((planted + 1))
  output=$("${search[@]}" --plant "$bug" --seeds "$from..$((from + seeds - 1))" --jobs "$jobs" 2>&1) || status=$?
  if ((status > 1)); then
    echo "$output" >&2
    exit 2
  fi
  seed=$(grep -m1 -oP 'replay: .* \K\d+' <<<"$output" || echo $((from + seeds - 1)))
  verdict=$(grep -m1 -oP 'VIOLATION: \K.{1,110}' <<<"$output" || true)
  if ((status == 0)); then
    verdict=SURVIVED
  elif ! "${search[@]}" --seeds "$seed" >/dev/null 2>&1; then
    verdict="SEED $seed FAILS WITHOUT THE BUG TOO: $verdict"
  elif ((clean > 0)) && ! output=$("${search[@]}" --seeds "$from..$((from + clean - 1))" --jobs "$jobs" 2>&1); then
    verdict="FAILS WITHOUT THE BUG: $output"
  else
    caught=$((caught + 1))
  fi
  printf '%-32s %-28s %5s  %s\n' "$bug" "${focus:--}" $((seed - from + 1)) "$verdict"
}

printf '%-32s %-28s %5s  %s\n' bug focus seeds 'caught as'
bugs=("$@")
(($#)) || mapfile -t bugs < <("$sim" --list-bugs)
for bug in "${bugs[@]}"; do hunt "$bug"; done
echo "$caught of $planted planted bugs caught"
((planted > 0 && caught == planted))
