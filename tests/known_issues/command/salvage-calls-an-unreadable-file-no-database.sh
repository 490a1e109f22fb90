#!/usr/bin/env bash
# The disk gives an I/O error for every read of a sound database, as during an outage, and the operator runs `wharf salvage`.
# Right: exit code 5 or 3, and the message names the cause. Code 6 and "holds no page of a Wharf database" tell the
# operator to give up on the file. CONTROL=1 lets the reads work.
source "$(dirname "$0")/../lib.sh"
needs strace strace
"$wharf" put db ships Aurora "berth 4" || cannot "the set-up failed"
[[ ${CONTROL:-} == 1 ]] && fault=() || fault=(-e "inject=pread64,preadv2:error=EIO")
strace -f -o trace -P "$(realpath db)" -e trace=pread64,preadv2 "${fault[@]}" "$wharf" salvage db new >/dev/null 2>said
status=$?
grep -q pread trace || cannot "strace does not work here"
((status != 6)) || wrong "exit code 6: $(<said)"
right "exit code $status"
