#!/usr/bin/env bash
# A script moves each of many databases with `wharf dump A | wharf load B`. One of them has no tables left.
# Right: what `dump` writes with exit code 0, `load` takes. CONTROL=1 keeps the table.
source "$(dirname "$0")/../lib.sh"
"$wharf" put db t k v && { [[ ${CONTROL:-} == 1 ]] || "$wharf" drop db t; } || cannot "the set-up failed"
"$wharf" dump db >all.dump 2>said || right "the dump was refused: $(<said)"
"$wharf" load new all.dump 2>said || wrong "dump exited with 0, and load with $?: $(<said)"
right "it was loaded"
