#!/usr/bin/env bash
# A seed means one run, whatever ran before it and whether or not it is traced; so shards add up exactly.
set -euo pipefail
sim=$1
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

counters() { grep -E '^ +[0-9]+  [a-z]'; }

"$sim" --seeds 1..12 --trace --counters | counters >"$work/whole"
for shard in 0 1 2; do "$sim" --seeds 1..12 --shard "$shard/3" --report "$work/$shard.json" >/dev/null; done
"$sim" --merge "$work"/*.json | counters >"$work/merged"
grep -q ' steps$' "$work/whole"
diff "$work/whole" "$work/merged"
