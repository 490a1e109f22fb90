#!/usr/bin/env bash
# Right: a copy for tests that archives to the live database's place does not pass for the latest, or a restore is refused.
# Trigger: its archiver cannot see the live database, as on another host, and the live one's archiver does not run. CONTROL=1 lets it see that.
source "$(dirname "$0")/../lib.sh"
[[ -x $wharf-relay ]] || cannot "build wharf-relay first"
mkdir live
{ "$wharf" put live/db t k live && "$wharf" archive base live/db place && "$wharf" restore copy --archive place; } >/dev/null || cannot "no copy"
[[ ${CONTROL:-} ]] || mv live unseen
{ "$wharf" put copy t k test && "$wharf" archive base copy place && "$wharf" put copy t k test && "$wharf" archive base copy place; } >/dev/null ||
  right "the copy is refused"
"$wharf" restore out --archive place >said 2>&1 || right "$(<said)"
[[ $("$wharf" get out t k) == live ]] || wrong "the restore has the copy's rows"
right "the restore has the live rows"
