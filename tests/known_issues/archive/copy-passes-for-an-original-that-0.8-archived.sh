#!/usr/bin/env bash
# Right: a copy for tests that archives to the live database's place from the same host does not pass for the latest, or a restore is refused.
# Trigger: release 0.8.0 was the last to archive the live database. CONTROL=1 has this build do that.
# OLD_BUILD names a build folder of 0.8.0, which is otherwise built from the history.
source "$(dirname "$0")/../lib.sh"
source "$support/upgrade/releases.bash"
[[ -x $wharf-relay ]] || cannot "build wharf-relay first"

old=${OLD_BUILD:-}
[[ ${CONTROL:-} == 1 ]] && old=$project/build
[[ $old ]] || release 6b809a8c
{ "$old/bin/wharf" put db t k live && "$old/bin/wharf" archive base db place; } >said 2>&1 || cannot "$(<said)"
must restore copy --archive place
{ "$wharf" put copy t k test && "$wharf" archive base copy place && "$wharf" put copy t k test && "$wharf" archive base copy place; } >/dev/null ||
  right "the copy is refused"
"$wharf" restore out --archive place >said 2>&1 || right "$(<said)"
[[ $("$wharf" get out t k) == live ]] || wrong "the restore has the copy's rows"
right "the restore has the live rows"
