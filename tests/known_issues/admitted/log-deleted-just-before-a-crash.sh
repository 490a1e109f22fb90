#!/usr/bin/env bash
# The log is deleted, and the service is killed at once. Right: its commits are kept. CONTROL=1 waits 4 s before the kill.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after '
for n in range(20): commit("%02d" % n)
os.remove("db-commits")
if not triggered: time.sleep(4)'
expect_all_kept 0
