#!/usr/bin/env bash
# The file system has no access lists, and a sticky folder that all can write gives its files the team's group. Bob, who is not in the team, restores an old backup to a name there.
# Root restores a newer backup, which only the team may read, to that name, without --replace. Right: it is refused, or Bob cannot read the newer row. CONTROL=1 stays on a file system that has lists.
# shellcheck disable=SC1091,SC2015,SC2034,SC2154,SC2317
source "$(dirname "$0")/../lib.sh"
((EUID == 0)) || cannot "run as root, to have other users"
needs setpriv util-linux
umask 022
chmod 755 "$work"
bob=61002 team=61000
as_bob() { setpriv --reuid $bob --regid $bob --clear-groups "$@"; }
as_bob test -x "$work" || cannot "another user cannot enter $work"
cp "$wharf" . && chmod a+rx wharf
mkdir tmp
if [[ ${CONTROL:-} != 1 ]]; then
  mount -t ramfs ramfs tmp || cannot "there is no ramfs"
  tidy() { umount "$work/tmp"; }
fi
chgrp $team tmp && chmod 3777 tmp
./wharf put db t k old && as_bob sh -c './wharf backup db tmp/old && ./wharf restore tmp/new tmp/old' >/dev/null &&
  chgrp $team db && chmod 640 db && ./wharf put db t k TEAMS-SECRET && ./wharf backup db full >/dev/null || cannot "the set-up failed"
as_bob grep -sqa TEAMS-SECRET db full && cannot "Bob can read the source"
./wharf restore tmp/new full || right "the restore was refused"
as_bob grep -sqa TEAMS-SECRET tmp/new && wrong "Bob reads the team's row: the file is $(stat -c '%A, of user %u' tmp/new)"
right "Bob cannot read the team's row"
