#!/usr/bin/env bash
# A read-only handle that does nothing is all that holds a database. The log is deleted, and 4 s later that process is killed.
# Right: the commits are kept. With CONTROL=1 the handle may write.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after '
holder = wharf.open("db", read_only=triggered)
for n in range(20): commit("%02d" % n)
db.close()
time.sleep(0.1)
os.remove("db-wal")
time.sleep(4)'
expect_all_kept 0
