#!/usr/bin/env bash
# An S3 server takes uploads steadily at 100 kB a second, and is never silent for more than 0.1 s. The database's base is 3 MB.
# Right: only 10 s of silence ends a request, so the first base is whole after about 30 s.
# CONTROL=1 lets the server take 1 MB a second.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
head -c 3000000 /dev/urandom | "$wharf" put db t k --stdin || cannot "no database"
[[ ${CONTROL:-} == 1 ]] && rate=1000000 || rate=100000
echo "{\"read_rate\": $rate}" >s3.mood
start_s3 s3; start_archiver db s3://backups/port --endpoint "$endpoint"
has_caught_up db 75 && right "the base is whole after $SECONDS s"
kill -9 $archiver; wait $archiver 2>/dev/null
wrong "no base after 75 s, since each attempt is given up while the server still reads it:" $("$wharf" archive status db 2>&1)
