#!/usr/bin/env bash
# A file system has neither access lists nor extended attributes. A user who is not in the main file's group commits to it,
# in a folder that the group may write too, and is killed. Right: that user opens it again, and finds the row.
# CONTROL=1 uses a file system that has both.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$support/disks.bash"

mount_at disk -t "$(triggered && echo ramfs || echo tmpfs)" none
{ chmod 755 . && "$wharf" put disk/db t k old && chown 61101:61102 disk disk/db && chmod 660 disk/db && chmod 775 disk; } || cannot "the set-up failed"
as_user() { python3 -c "import os, wharf; os.chdir('disk'); os.setgroups([]); os.setgid(61101); os.setuid(61101); $1" 2>&1 | tail -n 1; }
as_user 'db = wharf.open("db"); t = db.table("t"); db.update(lambda txn: txn.put(t, b"k", b"new")); os._exit(0)'
saw=$(as_user 'db = wharf.open("db"); print(db.snapshot().get(db.table("t"), b"k").decode())')
[[ $saw == new ]] && right "the row is there"
wrong "$(brief "$saw" 300)"
