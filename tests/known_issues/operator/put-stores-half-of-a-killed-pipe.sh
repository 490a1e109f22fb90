#!/usr/bin/env bash
# The program that feeds a value to `wharf put` is killed half-way. Right: the old value or the whole new one is stored.
# CONTROL=1 lets that program finish.
source "$(dirname "$0")/../lib.sh"
"$wharf" put db t k old || cannot "the set-up failed"
bash -c 'printf half; [[ ${CONTROL:-} == 1 ]] || kill -9 $$; printf " and half"' | "$wharf" put db t k --stdin
value=$("$wharf" get db t k)
[[ $value == old || $value == "half and half" ]] || wrong "the value is '$value'"
right "the value is '$value'"
