#!/usr/bin/env bash
# Two archivers share a place. S3 fails while the one at work prunes. That one is then paused for a moment, so the other takes over,
# and S3 works again.
# Right: once nothing fails, the status exits with 0.
# CONTROL=1 leaves out the pause.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
start_s3 s3; place=(s3://backups/port --endpoint "$endpoint" --archive-keep 16s)
export AWS_MAX_ATTEMPTS=2
"$wharf" put db t k v || cannot "no database"
start_archiver db "${place[@]}"; first=$archiver
has_caught_up db 20 || cannot "no first base"
start_counting db
sleep 1.5
start_archiver db "${place[@]}"; second=$archiver
sleep 2; kill -STOP $second; sleep 3
echo '{"refuses": "prefix=port%2Fhold"}' >s3.mood
until grep -q 503 archiver.log; do ((SECONDS < 40)) || cannot "nothing failed"; sleep 0.1; done
sleep 1.5
[[ ${CONTROL:-} == 1 ]] || kill -STOP $first
rm s3.mood; sleep 3; kill -CONT $second; sleep 3; kill -CONT $first
sleep 20
failing=0
for _ in $(seq 20); do "$wharf" archive status db >/dev/null 2>&1 || failing=$((failing + 1)); sleep 0.17; done
((failing == 0)) || wrong "over 20 s after the last error, the status exited with 1 in $failing of 20 calls"
right "the status is sound again"
