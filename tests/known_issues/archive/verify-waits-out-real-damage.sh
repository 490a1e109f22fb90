#!/usr/bin/env bash
# An archiver takes a base each second and prunes. A log object in its period is damaged, and each read of a folder takes 20 ms.
# Right: `archive verify` reports it, with 3. CONTROL=1 stops the archiver first.
source "$(dirname "$0")/../lib.sh"
needs strace strace
tidy() { exec 2>/dev/null; }
python3 -c '
import os, time, wharf
db = wharf.open("db"); t = db.table("t")
for n in range(1200): db.update(lambda x: x.put(t, b"k", os.urandom(100))); time.sleep(0.1)' &
sleep 1; "$wharf-relay" db --archive ar --archive-every 0.2s --base-every 1s --archive-keep 32s 2>relay.said &
sleep 38; [[ ${CONTROL:-} == 1 ]] && { kill $!; wait $!; }
logs=(ar/log/*/*)
printf XXXXXXXX | dd of="${logs[-1]}" bs=1 seek=60 conv=notrunc status=none || cannot "no log object"
began=$SECONDS
timeout 60 strace -f -o trace --seccomp-bpf -e trace=getdents64 -e inject=getdents64:delay_exit=20000 "$wharf" archive verify ar >said 2>&1
status=$?
((status == 3)) && right "it reported damage after $((SECONDS - began)) s"
wrong "it exited with $status after $((SECONDS - began)) s"
