#!/usr/bin/env bash
# A cluster's relay archives to S3 with short-lived credentials from a file. It starts, as after a reboot, while that file is not yet there.
# Right: a relay that serves a cluster never exits for the archive, so it serves and keeps trying.
# CONTROL=1 writes the file first.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
start_s3 s3
unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
export AWS_SHARED_CREDENTIALS_FILE=$work/credentials
renew() { printf '[default]\naws_access_key_id = made-up\naws_secret_access_key = made-up-secret\n' >credentials; }
read -r address _ < <(free_addresses)
"$wharf" put db t k v && "$wharf" cluster init db --lagging --key-out key >/dev/null 2>&1 || cannot "no cluster"
[[ ${CONTROL:-} != 1 ]] || renew
start_archiver db s3://backups/port --endpoint "$endpoint" --key key --listen "$address"
sleep 4
kill -0 $archiver 2>/dev/null || { grep -q credentials archiver.log && wrong "the relay ended: $(tail -1 archiver.log)"; cannot "$(tail -1 archiver.log)"; }
renew
has_caught_up db 30 || wrong "it did not archive once it had credentials"
right "the relay served, and then archived"
