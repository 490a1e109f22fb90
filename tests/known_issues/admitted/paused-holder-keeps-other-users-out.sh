#!/usr/bin/env bash
# The only process that has the database open is paused. Another user, who may write the file, opens it too.
# Right: that user commits. CONTROL=1 pauses nobody.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$here/common.bash"

{ "$wharf" put db t k v && chmod 777 . && chmod 666 db; } || cannot "the set-up failed"
python3 -c 'import os, time, wharf; db = wharf.open("db"); os.mkdir("opened"); time.sleep(60)' &
appears opened || cannot "the set-up hung"
! triggered || { kill -STOP $! && pauses $!; } || cannot "it was not paused"
said=$(as "$bob" "$wharf" put db t k new --timeout 2 2>&1) || wrong "$(brief "$said")"
right "the other user committed"
