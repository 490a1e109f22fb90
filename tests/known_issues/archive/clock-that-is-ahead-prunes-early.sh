#!/usr/bin/env bash
# A host with `--archive-keep 7d` starts with its clock 30 days ahead, commits, and prunes.
# Right: a commit of a few seconds ago can still be restored. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
must put db t k first
archive_puts +0 wanted
must restore proof --archive ar
point=$(grep -oE '[0-9]+@[0-9a-f]+' said)
archive_puts +0 later
archive_puts +30d one two three
archive_puts +30d # an archiver prunes as it starts
"$wharf" restore copy --archive ar --until "$point" || wrong "a commit of a few seconds ago was pruned"
right "that commit is still there"
