#!/usr/bin/env bash
# A private empty file is made for a database named db-journal, and an open of db renames it. A restore then makes that database.
# Right: it is as private as that file, though the backup is not. CONTROL=1 does not open db.
source "$(dirname "$0")/../lib.sh"

umask 022
chmod 755 .
must put source t k v
must backup source backup
install -m 600 /dev/null db-journal
[[ ${CONTROL:-} ]] || must put db t k v
must restore db-journal backup
mode=$(stat -c %a db-journal)
[[ $mode == 600 ]] || wrong "it has the mode $mode"
right "it has the mode 600"
