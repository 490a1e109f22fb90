#!/usr/bin/env bash
# Searches every state of failover.pml, lagging.pml, counting.pml or lease.pml. A search with no mistake must hold, and one with a mistake must not.
#   check.sh quick | all                                          the searches of that name in searches.txt
#   check.sh MISTAKE Terms COMMITS LOSSES MEMORY CHANGES CLIENTS     one search; MISTAKE is 0 for none
#   check.sh MISTAKE PROMOTIONS COMMITS LOSSES CLOCKS             the same of lagging.pml
#   check.sh MISTAKE HOSTS VOTERS UNNOTICED                       the same of counting.pml
#   check.sh MISTAKE LEASE WAIT                                   the same of lease.pml
# JOBS says how many run at once. One may take 3.5 GB.
set -euo pipefail
here=$(dirname "$(realpath "$0")")

case $#:${1:-} in
  1:quick)
    sed -n 's/^quick *//p' "$here/searches.txt" | OPTIMIZE=-O0 HASH_BITS=20 xargs -L1 -P"${JOBS:-1}" "$0"
    exit ;;
  1:all)
    sed -nE 's/^(quick|all) +//p' "$here/searches.txt" | xargs -L1 -P"${JOBS:-2}" "$0"
    exit ;;
  7:*) model=failover names=(BUG EPOCHS COMMITS LOSSES MEMORY CHANGES CLIENTS) ;;
  5:*) model=lagging names=(BUG PROMOTIONS COMMITS LOSSES CLOCKS) ;;
  4:*) model=counting names=(BUG HOSTS VOTERS UNNOTICED) ;;
  3:*) model=lease names=(BUG LEASE WAIT) ;;
  *) sed -n '2,8s/^# //p' "$0" >&2; exit 2 ;;
esac

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
settings=()
for ((i = 1; i <= $#; i++)); do settings+=("${names[i - 1]}=${!i}"); done
spin "${settings[@]/#/-D}" -a "$here/$model.pml"
# HC4 keeps a hash of each state, at a tiny risk of missing one.
gcc "${OPTIMIZE:--O2}" -w -DSAFETY -DNOREDUCE -DHC4 -DMEMLIM=3500 -o pan pan.c
./pan -m100000 -w"${HASH_BITS:-25}" >out
broken=$(sed -n 's/^pan:1: assertion violated \([a-z_]\+\) .*/\1/p' out)
if [[ -z $broken ]] && { ! grep -q 'errors: 0' out || grep -qE 'not completed|too small' out; }; then
  echo "$*: the search did not finish" >&2
  cat out >&2
  exit 1
fi
echo "$model ${settings[*]}: ${broken:-holds}, $(awk '/states, stored/ { print $1 }' out) states"
if [[ $1 == 0 ]]; then [[ -z $broken ]]; else [[ -n $broken ]]; fi
