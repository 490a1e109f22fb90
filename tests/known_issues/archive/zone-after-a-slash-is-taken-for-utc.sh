#!/usr/bin/env bash
# A restore is given a time whose zone follows a slash, as in '14:02/Asia/Tokyo' or '14:02/CET'.
# Right: it is read in that zone, or refused.
# CONTROL=1 writes a blank for the slash.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
[[ -e /usr/share/zoneinfo/Asia/Tokyo ]] || cannot "install tzdata"
[[ ${CONTROL:-} == 1 ]] && joint=' ' || joint=/
"$wharf" put db t k v || cannot "no database"
start_archiver db place --archive-every 100ms
has_caught_up db 20 || cannot "no first base"
sleep 0.1; moment="$(date -u '+%F %T.%3N')${joint}Asia/Tokyo"; sleep 0.1
stop_archiver
"$wharf" restore out.db --archive place --until "$moment" >said 2>&1 && wrong "$moment was nine hours before the database existed, but: $(cat said)"
right "it was not taken for UTC"
