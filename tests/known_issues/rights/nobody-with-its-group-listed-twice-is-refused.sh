#!/usr/bin/env bash
# A container's real user 65534 shares a database through its group, which is among its supplementary groups too.
# Right: it commits in a session that another user began. CONTROL=1 gives it no supplementary group.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"
source "$support/mounts.bash"
source "$support/admitted/common.bash"

{ "$wharf" put db t k v && chown $((first_id + 1000)):$((first_id + 65534)) db && chmod 660 db &&
  contained 0 /bin/true; } || cannot "the set-up failed"
python3 -c 'import os, time, wharf; db = wharf.open("db"); os.mkdir("open"); time.sleep(60)' &
appears open || cannot "the set-up hung"
groups=--clear-groups
triggered && groups=--groups=65534
said=$(contained 0 "$(command -v setpriv)" --reuid 65534 --regid 65534 $groups "$wharf" put db t k new 2>&1) || wrong "$(brief "$said")"
right "it committed"
