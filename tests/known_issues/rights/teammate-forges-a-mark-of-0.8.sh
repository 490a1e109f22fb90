#!/usr/bin/env bash
# Bob may write one file of Alice's. He fills it like a mark of release 0.8, and links it under the name of the mark for a path in her private folder.
# Right: Alice creates a database at that path. CONTROL=1 makes a copy, which is his own.
source "$(dirname "$0")/../lib.sh"
source "$support/users.bash"

mkdir -m 700 private && chown $alice private && mkdir -m 1777 sticky && mv private sticky/ || cannot "the set-up failed"
db=$(pwd -P)/sticky/private/db
# The mark's name follows from the path alone. An open shows which one it looks for.
needs strace strace
mark=$(strace -f -s 200 -e trace=statx "$wharf" put "$db" t k v 2>&1 | grep -om 1 '\.wharf-quorum-[0-9]*') || cannot "no mark was looked for"
rm "$db" && install -m 664 -o $alice -g $team /dev/null sticky/minutes || cannot "the set-up failed"
[[ ${CONTROL:-} == 1 ]] && place="cp" || place="ln"
as $bob sh -c "printf 12345678 >sticky/minutes && $place sticky/minutes sticky/$mark" || cannot "the file could not be placed"
said=$(as $alice "$wharf" put "$db" t k v 2>&1) || wrong "$said"
right "Alice created her database"
