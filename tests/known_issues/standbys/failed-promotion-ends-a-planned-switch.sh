#!/usr/bin/env bash
# A successor cannot write its record, as on a full disk, so its promotion fails. Right: once it can, the same command succeeds.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab")
set_up(everyone)
must("cluster", "demote", a.db, "--to", "b")
os.makedirs("b/.db-relay/host-new/in the way")
if b.cluster("promote")[0] == 0:
    cannot("the first promotion did not fail")
shutil.rmtree("b/.db-relay/host-new")
status, said = b.cluster("promote")
if status == 0:
    right("it is promoted")
wrong(said)
END
