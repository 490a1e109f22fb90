#!/usr/bin/env bash
# Searches every state of failover.pml. A search with no mistake must hold, and one with a mistake must not.
#   check.sh quick | all                                          the searches of that name in searches.txt
#   check.sh MISTAKE EPOCHS COMMITS LOSSES MEMORY CHANGES CLIENTS     one search; MISTAKE is 0 for none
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
  7:*) ;;
  *) sed -n '2,5s/^# //p' "$0" >&2; exit 2 ;;
esac

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
spin -DBUG="$1" -DEPOCHS="$2" -DCOMMITS="$3" -DLOSSES="$4" -DMEMORY="$5" -DCHANGES="$6" -DCLIENTS="$7" \
  -a "$here/failover.pml"
# HC4 keeps a hash of each state, at a tiny risk of missing one.
gcc "${OPTIMIZE:--O2}" -w -DSAFETY -DNOREDUCE -DHC4 -DMEMLIM=3500 -o pan pan.c
./pan -m100000 -w"${HASH_BITS:-25}" >out
broken=$(sed -n 's/^pan:1: assertion violated \([a-z_]\+\) .*/\1/p' out)
if [[ -z $broken ]] && { ! grep -q 'errors: 0' out || grep -qE 'not completed|too small' out; }; then
  echo "$*: the search did not finish" >&2
  cat out >&2
  exit 1
fi
printf '%-24s epochs %s, commits %s, losses %s, memory %s, changes %s, clients %s: %s, %s states\n' "$@" \
  "${broken:-holds}" "$(awk '/states, stored/ { print $1 }' out)"
if [[ $1 == 0 ]]; then [[ -z $broken ]]; else [[ -n $broken ]]; fi
