#!/usr/bin/env bash
# An archive gets only bases. After a bad day, its database is restored in place and goes on. A backup of the bad day is
# then restored under another name, is never written, and gets a base in that archive.
# Right: a restore gives the live rows, or is refused. CONTROL=1 takes no such base.
source "$(dirname "$0")/../lib.sh"
commit() { for _ in $(seq "$1"); do must put db t k "$2"; done; }
commit 1 good
must archive base db place
good=$("$wharf" point db)
commit 40 bad
must archive base db place
commit 5 bad
must backup db bad.bak
must restore db --replace --archive place --until "$good"
commit 5 live
must archive base db place
must restore audit bad.bak
[[ ${CONTROL:-} == 1 ]] || must archive base audit place
"$wharf" restore out --archive place >said 2>&1 || right "$(<said)"
[[ $("$wharf" get out t k) == live ]] || wrong "the restore gives the bad day"
right "the restore gives the live rows"
