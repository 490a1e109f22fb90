#!/usr/bin/env bash
# The disk of an archive's folder is unmounted for three seconds and mounted again, beside a running archiver and a writer.
# Right: the latest commit can be restored, or the status exits with 1.
# CONTROL=1 leaves the disk mounted.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
((EUID == 0)) || cannot "run it as root"
mkdir disk backups && mount --bind disk backups 2>/dev/null || cannot "nothing can be mounted here"
tidy() { end_jobs; umount -l "$work/backups"; }
"$wharf" put db t k v || cannot "no database"
start_archiver db backups/port
has_caught_up db 20 || cannot "no first base"
commit_for() { for n in $(seq "$(($1 * 10))"); do "$wharf" put db t k "$n"; sleep 0.1; done; }
commit_for 2
[[ ${CONTROL:-} == 1 ]] || umount -l backups
commit_for 3
[[ ${CONTROL:-} == 1 ]] || mount --bind disk backups
commit_for 12
has_caught_up db 5 || right "the status shows a problem"
"$wharf" restore out.db --archive backups/port >said 2>&1 || wrong "the status exits with 0, but: $(cat said)"
right "the latest commit was restored"
