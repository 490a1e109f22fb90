#!/usr/bin/env bash
# An S3 server, or a proxy before it, sends chunked answers that end with a trailer. libcurl gives trailers to the header callback.
# Right: a whole answer is taken.
# CONTROL=1 sends no trailer.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
start_s3 s3; place=(s3://backups/port --endpoint "$endpoint")
"$wharf" put db t k v && "$wharf" archive base db "${place[@]}" >/dev/null 2>&1 || cannot "no base"
[[ ${CONTROL:-} == 1 ]] || echo '{"trailer": true}' >s3.mood
"$wharf" restore out.db --archive "${place[@]}" >said 2>&1 || wrong "$(cat said)"
right "it was restored"
