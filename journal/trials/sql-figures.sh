#!/usr/bin/env bash
# The figures of sql-refusals.md. Run it in a built checkout, with sqlref built from sqlref-desk-and-mix.patch.
# Usage: sql-figures.sh SQLREF
set -u
sqlref=$1 data=$PWD/figures.data

show() { python3 -c "import json, sys; j = json.loads(sys.stdin.readlines()[-1]); print('$1', $2)"; rm -rf "$data"; }
app() { # sqlite, default or many; the workload; its options
  local side=$1 settings=()
  shift
  mkdir "$data"
  [[ $side == sqlite ]] && set -- "$@" --begin immediate || settings=("LD_LIBRARY_PATH=$PWD/build/sqlite/rows")
  [[ $side == many ]] && settings+=(MANY=1)
  env "${settings[@]}" "$sqlref" --paths "$data/db" --seconds 3 --workload "$@" |
    show "$side $*" "round(j['commits_per_s']), 'failed', j['failed'], j['verified']"
}
bench() { build/bin/wharf-bench "$@" --dir "$data" --json 2>/dev/null; }

for side in sqlite default many; do app $side shop; app $side shop --think-us 1000; app $side desk; done
app default mix --seed 26
app many mix --seed 26
for tune in orm "orm --tune many"; do
  # shellcheck disable=SC2086
  bench gateway --engine wharf-sql --gb 0.1 --seconds 3 --tune $tune | show "$tune" "j['commits_per_s'], j['refusals']"
done
bench sql-alone --gb 0.05 --seconds 2 | show alone "[(k, v['time']['ratio']) for k, v in j.items() if type(v) is dict]"
