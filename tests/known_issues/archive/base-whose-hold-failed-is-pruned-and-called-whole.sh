#!/usr/bin/env bash
# S3 answers 503 while a base writes its hold, and then works again. Before the base ends, the archive is pruned with --keep 7d.
# Right: a base that is reported as taken is whole.
# CONTROL=1 leaves out the 503s.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
start_s3 s3; place=(s3://backups/port --endpoint "$endpoint")
head -c 90000000 /dev/urandom | "$wharf" put db t k --stdin || cannot "no database"
[[ ${CONTROL:-} == 1 ]] && refuses= || refuses=', "refuses": "^PUT.*/hold/"'
echo "{\"read_rate\": 2000000$refuses}" >s3.mood
"$wharf" archive base db "${place[@]}" >said 2>&1 &
base=$!
while [[ -n $refuses && ! -s said ]] && ((SECONDS < 30)); do sleep 0.1; done
echo '{"read_rate": 2000000}' >s3.new && mv s3.new s3.mood
sleep 7
"$wharf" archive prune "${place[@]}" --keep 7d >/dev/null 2>&1
wait $base || right "the base failed: $(tail -1 said)"
"$wharf" archive status db >/dev/null 2>&1; code=$?
"$wharf" restore out.db --archive "${place[@]}" >restored 2>&1 || wrong "it said \"$(tail -1 said)\", and the status exits with $code, but: $(cat restored)"
right "the base is whole"
