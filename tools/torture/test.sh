#!/bin/bash
# Quick checks of the engine under torture, and of the checker: test.sh BIN_DIR CASE
set -euo pipefail
bin=$1
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

# The machine may be busy with other tests, so only a lasting stall counts here.
torture() { "$bin/wharf-torture" --dir "$dir/db" --record "$dir/record" --processes 6 --stall-seconds 10 "$@"; }

# On a busy machine the faults can strike every opener, which tests nothing. Only such a run is repeated.
torture_until_committed() {
  for _ in {1..10}; do
    torture "$@" | tee "$dir/report" || return
    if grep -Eq '^totals:.* commits=[1-9]' "$dir/report"; then return 0; fi
  done
  echo "no run made a commit"
  return 2
}

# expect_broken PROMISE_PATTERN COMMAND...
expect_broken() {
  local pattern=$1 status=0
  shift
  "$@" >"$dir/output" || status=$?
  if [[ $status != 1 ]] || ! grep -E "^BROKEN +($pattern)" "$dir/output"; then
    cat "$dir/output"
    echo "expected a broken promise matching $pattern, and exit status 1 (got $status)"
    return 1
  fi
}

# doctor PROMISE_PATTERN FILE_GLOB AWK_PROGRAM: a passing record must fail once it is edited.
doctor() {
  rm -rf "$dir/doctored"
  cp -r "$dir/record" "$dir/doctored"
  for file in "$dir"/doctored/$2; do
    head -n "$(wc -l <"$file")" "$file" | awk "$3" >"$dir/edited" # whole lines only
    mv "$dir/edited" "$file"
  done
  expect_broken "$1" "$bin/wharf-torture-check" judge "$dir/doctored" --round 0
}

# Whether the record has the first client's calls, and a backup that was read back. Of all that is doctored,
# that comes last.
can_be_doctored() {
  grep -qs ^call "$dir/record/round-0/client-0-1" &&
    awk '$1 == "call" { kind = $3; rows = 0 }
         $1 == "read" && NF > 5 { rows = 1 }
         $1 == "return" && kind == "backup" && rows { found = 1 }
         END { exit !found }' "$dir"/record/round-0/client-*
}

# shellcheck disable=SC2016  # the single quotes hold awk programs
case $2 in
  default_geometry | tiny_geometry)
    torture_until_committed --geometry "${2%_geometry}" --seconds 2 --round-seconds 1 --faults-per-second 50
    ;;
  resumes_and_merges)
    # Killing the supervisor leaves a record like that of a power cut.
    "$bin/wharf-torture" --dir "$dir/db" --record "$dir/record" --processes 4 --seconds 60 --round-seconds 60 &
    until grep -qs durable "$dir"/record/round-0/client-*; do
      kill -0 $!
      sleep 0.1
    done
    kill -KILL $!
    torture --seconds 0.2
    "$bin/wharf-torture-check" merge "$dir/record/results.jsonl" "$dir/record/results.jsonl" |
      grep -E ' cuts=2 .* rounds_default=4 runs=2 '
    ;;
  catches_stale_cache)
    "$(dirname "$0")/../../scripts/mutants" --build "$bin/.." --make "$dir/wharf-torture" stale_private_cache
    ln -s "$(realpath "$bin/wharf-torture-check")" "$dir"
    bin=$dir
    # A stale page gives wrong reads, or is built on and spoils the tree.
    expect_broken 'reads-see-a-prefix|serializable|long-readers|reopening-yields' \
      torture_until_committed --seconds 20 --round-seconds 1
    ;;
  catches_lost_writes)
    torture --geometry tiny --seconds 0.5
    cp -r "$dir/db" "$dir/older"
    torture --geometry tiny --seconds 0.5
    rm -r "$dir/db"
    mv "$dir/older" "$dir/db"
    expect_broken 'reads-are-never-stale' torture --geometry tiny --seconds 0.5
    ;;
  catches_doctored_records)
    # A busy machine may need longer to get that far. Every run must pass.
    for seconds in 1 2 4 8 16; do
      rm -rf "$dir/db" "$dir/record"
      torture --seconds $seconds --round-seconds $seconds --faults-per-second 0 --keep
      if can_be_doctored; then break; fi
    done
    printf 'attempt ' >>"$dir/record/round-0/client-0-1" # as when a kill cuts a write short
    doctor acknowledged-commits-survive dump-1 '$1 != "receipt" || ++n % 2'
    doctor reopening-yields dump-1 '$1 != "row" || ++n != 5'
    doctor refused-means-never 'round-0/client-*' '$1 != "sent" && $1 != "durable"'
    doctor reads-see-a-prefix 'round-0/client-*' '$1 == "read" && NF == 5 { $5 = 7 } 1'
    doctor reads-are-never-stale 'round-0/client-*' '$1 == "attempt" { $3 = 1 } 1'
    # What begin saw is durable, unless its handle had deferred a commit, so later snapshots must hold it.
    doctor reads-are-never-stale 'round-0/client-*' \
      '$1 == "call" { kind = $3 } $1 == "attempt" && kind == "begin" { $3 = "9000000000000000000" } 1'
    doctor reads-see-a-prefix 'round-0/client-*' \
      '$1 == "call" { kind = $3 } $1 == "read" && kind == "backup" && NF > 5 { NF -= 2 } 1'
    doctor one-commit-order 'round-0/client-*' '$1 == "ordered" { $2 = "9000000000000000000" } 1'
    doctor transactions-see-their-own 'round-0/client-*' '$1 == "echo" { $3 = 7 } 1'
    doctor 'only-overlap-conflicts' 'round-0/client-*' '$1 == "return" { $1 = "fail"; $3 = "conflict" } 1'
    doctor exclusive-runs-alone 'round-0/client-*' '$3 == "begin" { $3 = "exclusive" } 1'
    doctor errors-have-a-cause 'round-0/client-*' '$1 == "return" { $1 = "fail"; $3 = "busy" } 1'
    doctor errors-have-a-cause 'round-0/client-*' '$1 != "keeps"; $1 == "return" && !done++ { at = $2
      print "call", at, "compact"; print "awaits", at "0"; print "fail", at "00", "busy but for the pages held" }'
    doctor log-stays-under 'round-0/client-*' '1; END { print "log 2 1 0 0" }'
    # One more call that never comes back, in a round that goes on for a long time after it.
    hang='1; $1 == "call" { last = $2 } END { print "call", last, "update"; print "return", last "0" }'
    doctor dead-holders 'round-0/client-0-1' "$hang"
    doctor nobody-starves 'round-0/client-0-1' "$hang"
    # No such process ran: a real one may have held an exclusive transaction, which would excuse the wait.
    printf 'stop 1 99 somewhere\n' >>"$dir/record/round-0/faults"
    doctor nobody-waits-for-the-paused 'round-0/client-0-1' "$hang"
    ;;
  *)
    echo "no such case: $2" >&2
    exit 2
    ;;
esac
