#!/usr/bin/env bash
# Both copies of the last confirmed flush are damaged, and both notes of the log's end are gone, as after a power cut within 2 s.
# Right: the open is refused, or has every row. CONTROL=1 leaves the header's note.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after '
for n in range(19): commit("%02d" % n)
main = os.open("db", os.O_RDWR)
note = os.pread(main, 16, 48)
commit("19")
with open("db-commits", "r+b") as log: os.pwrite(log.fileno(), log.read().replace(b"<19>", b"<##>"), 0)
os.remove("db-note")
if triggered: os.pwrite(main, note, 48)'
"$wharf" scan db t >/dev/null 2>&1 || right "the open was refused"
expect_all_kept 0
