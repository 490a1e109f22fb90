#!/usr/bin/env bash
# `wharf load --bulk` has read a dump of 30,000 tables of one row each (1 MB), and gets SIGTERM before its commit. A bad last line or
# a full disk takes the same path.
# Right: the abandoned load's pages are freed at once and the command ends. It may use 20 s of processor time for
# that, where a plain load of the same dump takes about one. CONTROL=1 leaves out --bulk.
source "$(dirname "$0")/../lib.sh"
[[ ${CONTROL:-} == 1 ]] && flag=() || flag=(--bulk)
mkfifo input
"$wharf" load db "${flag[@]}" <input 2>said &
loader=$!
exec 3>input
seq -f '{"table":"t%06g","key":"k","value":"v"}' 30000 >&3 || right "refused: $(<said)"
used() { awk -v tick="$(getconf CLK_TCK)" '$3 != "Z" { print int(($14 + $15) / tick) }' "/proc/$loader/stat" 2>/dev/null; }
before=$(used)
kill -TERM $loader
while now=$(used) && [[ $now ]]; do
  ((now - before < 20)) || wrong "it has used $((now - before)) s of processor time since SIGTERM, and is still running"
  ((SECONDS < 85)) || cannot "the machine is too busy"
  sleep 0.5
done
right "it ended: $(<said)"
