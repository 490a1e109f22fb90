#!/usr/bin/env bash
# A database is copied, and is then used after two restarts, for which a change of rights and faketime stand. A backup has to finish a killed drop in its own memory.
# The copy is put back and written to, and an increment is asked for by the number that this backup printed, in a directory that does not hold it.
# Right: the increment is refused, or restores. With CONTROL=1 it is asked for by the backup's name.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
needs faketime faketime
mkdir live archive
"${wharf:?}" put live/db t first v && cp -r live copy || exit 77
for day in 1 2; do
  sleep 0.1 && chmod 600 live/db && faketime "+$day days" "$wharf" put live/db t "lost$day" v || exit 77
done
number=$(timeout 90 python3 -c '
from histories import back_up_beside_a_killed_drop
print(back_up_beside_a_killed_drop("archive/full", can_commit=False)["next_since"])') || cannot "${number#not tried: }"
cp copy/db live/db && "$wharf" put live/db t later v || exit 77
base=(--since-position "$number")
[[ ${CONTROL:-} == 1 ]] && base=(--since archive/full)
said=$("$wharf" backup live/db next "${base[@]}" 2>&1) || right "refused: $said"
said=$("$wharf" verify archive/full next 2>&1) || wrong "the increment succeeded, but $said"
right "the increment restores"
