#!/usr/bin/env bash
# The same random calls get the same answers from LMDB and from the drop-in. Usage: DROP_IN_FOLDER TRACE_PROGRAM
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

for seed in $(seq 20); do
  mkdir "$work/real" "$work/wharf"
  "$2" "$seed" "$work/real" >"$work/real.txt"
  LD_LIBRARY_PATH=$1 "$2" "$seed" "$work/wharf" >"$work/wharf.txt"
  [[ $(head -1 "$work/real.txt") != *Wharf* && $(head -1 "$work/wharf.txt") == *Wharf* ]]
  diff --unified=6 --ignore-matching-lines='^LMDB' "$work/real.txt" "$work/wharf.txt" | head -40
  rm -r "$work/real" "$work/wharf"
done

# The drop-in passes every call on, if the environment is in LMDB's format.
for seed in 1 2 3 4; do
  for name in real wharf; do
    mkdir "$work/$name"
    printf 'VERSION=3\nHEADER=END\nDATA=END\n' | mdb_load "$work/$name"
  done
  "$2" "$seed" "$work/real" >"$work/real.txt"
  LD_LIBRARY_PATH=$1 "$2" "$seed" "$work/wharf" >"$work/wharf.txt"
  diff --unified=6 --ignore-matching-lines='^LMDB' "$work/real.txt" "$work/wharf.txt" | head -40
  mdb_stat "$work/wharf" >/dev/null
  rm -r "$work/real" "$work/wharf"
done
