#!/usr/bin/env bash
# The runs behind docs/performance.md of 0.9.0. OLD and NEW name the two wharf-bench programs, and W a folder for the data.
# Usage: steps.sh load-large | large SEED | load-small | limit CASE | sql | feed | gets | plot
set -u
here=$(cd "$(dirname "$0")" && pwd)
LARGE=${LARGE:-40} SMALL=${SMALL:-10} PLOT=${PLOT:-2} SEED=${SEED:-9301} STASH=${STASH:-/dev/shm/pristine}
measure() {
  rm -f "$W/log"
  "$here/../../../scripts/measure-limits" "$W" "$@" --faults --log "$W/log" 2>&1 >/dev/null | tail -c 400
  python3 "$here/show.py" <"$W/log"
}
short() { measure "$@" --gb "$SMALL" --warm-up "${WARM:-4}" --seconds "${TIMED:-6}" --seed "$SEED"; }
load() { "$1" gateway --dir "$W/$2" --gb "$3" --seconds 0.5 "${@:4}" 2>&1 | grep -E 'Loaded|failure|wharf-bench:'; }

case $1 in
load-large) load "$OLD" wharf "$LARGE" && cp -r "$W/wharf" "$STASH" ;;
# The disk holds one such file, and 0.7.3 cannot open it once 0.9.0 has committed. So each begins with the same bytes put back.
large)
  contender=${3:-old}
  [[ $contender == old ]] && program=$OLD || program=$NEW
  python3 "$here/restore.py" "$STASH" "$W/wharf"
  load "$program" wharf "$LARGE"
  options=(--gb "$LARGE" --rounds 1 --seed "$2" --with "$contender=$program")
  measure free/25000 --warm-up "${WARM:-15}" --seconds "${TIMED:-60}" "${options[@]}"
  measure free/0 free/0/200 --warm-up "${WARM:-5}" --seconds "${TIMED:-10}" "${options[@]}"
  ;;
load-small)
  load "$OLD" old "$SMALL" &
  load "$NEW" wharf "$SMALL" &
  load "$NEW" wharf-sql "$SMALL" --engine wharf-sql &
  load "$NEW" many "$SMALL" --engine wharf-sql --tune many &
  load "$NEW" fresh "$PLOT" &
  load "$NEW" lmdb "$PLOT" --engine lmdb &
  wait
  sync
  ;;
limit) short "$2" --with "old=$OLD,FOLDER=old" "new=$NEW" ;;
limit-new) short "$2" --with "new=$NEW" ;;
sql)
  many=$NEW,FOLDER=many,--engine=wharf-sql,--tune=many
  short "$2" --with "default=$NEW,--engine=wharf-sql" "many=$many" "orm=$many,--tune=orm"
  ;;
gets)
  for seed in 1 2 3; do for readers in 1 32; do for engine in wharf lmdb; do
    "$NEW" reads --dir "$W/${engine/wharf/fresh}" --gb "$PLOT" --engine $engine --readers $readers --seconds "${TIMED:-4}" \
      --seed $((SEED + seed)) --json 2>/dev/null | tail -1
  done; done; done | python3 "$here/show.py"
  ;;
plot) measure free/0 --gb "$PLOT" --warm-up 4 --seconds 5 --seed 9101 --with "new=$NEW,FOLDER=fresh" ;;
feed)
  for seed in 1 2 3; do
    "$NEW" gateway --dir "$W/wharf" --gb "$SMALL" --pause "${WARM:-3}" --situation 'command@0:true' \
      --situation "feed@${TIMED:-4}" --seed $((SEED + seed)) --json 2>/dev/null | tail -1
  done | python3 "$here/show.py"
  ;;
esac
