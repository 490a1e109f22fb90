#!/usr/bin/env bash
# A standby's database is named by a symbolic link to another disk. That disk is replaced by an empty one, and the relay starts as before.
# Right: it takes a copy, as `wharf put` makes a database through that link, or its refusal gives the true cause.
# CONTROL=1 names the link's target.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab")
set_up(everyone)
b.stop()
os.symlink("b/db", "link")
if not CONTROL:
    b.db = "link"
b.start()
await_(lambda: b.state() == "following", "the relay works through the link")
b.stop()
b.empty()
b.start()
if not comes_true(lambda: b.has("k", "first") or b.relay.poll() is not None, 15):
    wrong("b has no copy after 15 s")
if b.relay.poll() is None:
    right("b has a copy")
said = b.said().splitlines()[-1].replace(os.getcwd(), "")
(wrong if "Too many levels" in said else right)(f"the relay ends with {b.relay.poll()}: {said}")
END
