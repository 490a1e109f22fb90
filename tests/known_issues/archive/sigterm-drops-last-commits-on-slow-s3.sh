#!/usr/bin/env bash
# 16 MB are committed, and the archiver gets SIGTERM. Its S3 server is sound, and takes uploads at 1 MB a second.
# Right: the archiver stores the last commits, and then exits.
# CONTROL=1 lets the server take 100 MB a second.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
"$wharf" put db t k old || cannot "no database"
[[ ${CONTROL:-} == 1 ]] && rate=100000000 || rate=1000000
echo "{\"read_rate\": $rate}" >s3.mood
start_s3 s3; start_archiver db s3://backups/port --endpoint "$endpoint"
has_caught_up db 20 || cannot "no first base"
head -c 16000000 /dev/urandom | "$wharf" put db t scan --stdin && "$wharf" put db t k new || cannot "no commit"
stop_archiver; code=$?
sleep 8 # for uploads that were given up, and may still land
rm s3.mood
"$wharf" restore out.db --archive s3://backups/port --endpoint "$endpoint" >said 2>&1 || wrong "the restore failed: $(cat said)"
[[ $("$wharf" get out.db t k) == new ]] || wrong "the archive lacks the last commits; the archiver exited with $code: $(tail -1 archiver.log)"
right "the archive has the last commit"
