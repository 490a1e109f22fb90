#!/usr/bin/env bash
# Right: a backup replaces only the older backup that it has judged, and no database that is moved onto that name at the last moment.
# Trigger: the folder is on a file system that cannot exchange two names, here bindfs. CONTROL=1 uses the folder itself.
source "$(dirname "$0")/../lib.sh"
needs bindfs bindfs
needs strace strace
mkdir disk share
folder=disk
if [[ ! ${CONTROL:-} ]]; then
  bindfs disk share || cannot "FUSE cannot be mounted"
  tidy() { umount --lazy "$work/share"; }
  folder=share
fi
{ "$wharf" put db t k own && "$wharf" put disk/other t k moved && "$wharf" backup db $folder/target; } >/dev/null || cannot "no backup"
strace -qf -o trace -e trace=/^rename -e inject=/^rename:delay_enter=3s:when=1 "$wharf" backup db $folder/target >/dev/null 2>&1 &
for _ in {1..200}; do grep -qs rename trace && break; sleep 0.05; done
mv $folder/other $folder/target
wait $!
[[ $("$wharf" get disk/target t k 2>&1) == moved ]] || wrong "the moved database is gone"
right "the moved database was kept"
