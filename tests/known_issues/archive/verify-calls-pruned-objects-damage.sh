#!/usr/bin/env bash
# `wharf archive verify` reads a sound archive on S3, which takes a while. Meanwhile the archive is pruned, as --archive-keep does each hour.
# Right: verify exits with 3 only for damage.
# CONTROL=1 prunes nothing.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
start_s3 s3; place=(s3://backups/port --endpoint "$endpoint")
for n in 1 2 3 4 5 6; do "$wharf" put db t k $n && "$wharf" archive base db "${place[@]}" >/dev/null 2>&1 || cannot "no base"; done
echo '{"delays": {"^GET.*/pages/": 8}}' >s3.mood
"$wharf" archive verify "${place[@]}" >said 2>&1 &
verifier=$!
sleep 1.5; rm s3.mood
[[ ${CONTROL:-} == 1 ]] || "$wharf" archive prune "${place[@]}" --keep 1s >/dev/null 2>&1 || cannot "the pruning failed"
wait $verifier; code=$?
"$wharf" archive verify "${place[@]}" >/dev/null 2>&1 || wrong "the archive is not sound"
((code != 3)) || wrong "verify exits with 3 on a sound archive, with $(grep -c DAMAGE said) lines like this: $(grep -m1 DAMAGE said)"
right "verify reports no damage"
