#!/usr/bin/env bash
# A database is archived to two S3 servers, as on site and off site, with the same bucket and prefix at each. One archiver dies.
# Right: `archive status` shows that archive's growing lag, and exits with 1.
# CONTROL=1 gives the second server's bucket another name.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
[[ ${CONTROL:-} == 1 ]] && far_place=s3://offsite/port || far_place=s3://backups/port
"$wharf" put db t k 1 || cannot "no database"
start_s3 near; start_archiver db s3://backups/port --endpoint "$endpoint" --archive-every 200ms
start_s3 far; start_archiver db $far_place --endpoint "$endpoint" --archive-every 200ms
for _ in $(seq 100); do "$wharf" archive verify $far_place --endpoint "$endpoint" >/dev/null 2>&1 && break; sleep 0.1; done
kill -0 $archiver 2>/dev/null || right "the second archiver was refused: $(tail -1 archiver.log)"
has_caught_up db 20 || cannot "no first base"
kill -9 $archiver; wait $archiver 2>/dev/null
"$wharf" put db t k 2
sleep 13
"$wharf" archive status db >said 2>&1 && wrong "13 s after an archiver died the status exits with 0:" $(cat said)
right "the status shows the dead archiver"
