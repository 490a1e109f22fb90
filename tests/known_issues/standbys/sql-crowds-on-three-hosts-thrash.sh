#!/usr/bin/env bash
# The gateway runs in SQL on three hosts that all write, with 47 writers on each and then with 200.
# Right: the crowd makes at least half as many commits. With CONTROL=1 it has 50 on each. It needs a quiet machine.
source "$(dirname "$0")/../lib.sh"
needs etcd etcd-server
[[ -x $project/build/bin/wharf-bench ]] || cannot "build wharf-bench first"
crowd=600
[[ ${CONTROL:-} == 1 ]] && crowd=150
rate_of() {
  "$project/build/bin/wharf-bench" gateway --dir "data-$1" --gb 0.05 --engine wharf-sql --tune many --processes "$1" --seconds 10 \
    --pause 1 --report-seconds 0 --situation "standbys@7:quorum,trip=1,everywhere" 2>said | awk '$1 == "during.commits_per_s" { print int($2) }'
}
few=$(rate_of 142)
many=$(rate_of $((crowd + 1)))
[[ -n $few && -n $many ]] || cannot "$(tail -n 1 said)"
((2 * many >= few)) && right "$crowd writers made $many commits/s, and 141 made $few"
wrong "$crowd writers made $many commits/s, and 141 made $few"
