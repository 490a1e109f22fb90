#!/usr/bin/env bash
# One byte of the log goes bad in a record that the service has no need to read again. Three seconds later it commits more, and is killed.
# Right: those later commits are refused, or kept.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after '
commit("first")
if triggered: spoil("first")
time.sleep(3)
for n in range(20): commit("later %02d" % n)'
expect_all_kept 1
