#!/usr/bin/env bash
# Plants each mistake of this folder in a copy of the sources, and shows the first seed that catches it.
# Only a loss or a wrong answer counts, so a node's checks of its own invariants are turned off. A seed at which the cluster merely stops, or refuses a node, is passed over.
# A mistake that needs a rarer order of events than seeds reach has a line `Test: NAME`, and that test of protocol_test.cpp must fail.
# Fails if a patch no longer applies, if a mistake survives, or if that seed fails without it too.
#   plant.sh [NAME...]     by default all; JOBS, SEEDS and CXX may be set
#   plant.sh --check       only checks that the patches apply
set -euo pipefail
here=$(dirname "$(realpath "$0")")
cd "$here/../../.."
apply=(patch --quiet --strip=1 --fuzz=0 --force --no-backup-if-mismatch --input)

if [[ ${1:-} == --check ]]; then
  for file in "$here"/*.patch; do
    "${apply[@]}" "$file" --dry-run || { echo "$file no longer applies"; exit 1; }
  done
  exit
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/sound"
cp -r --parents cluster/protocol tests/cluster/{sim,stand_in.*,protocol_test.cpp,refusals.h} tests/support/random.h "$work/sound"
cd "$work/sound"
sed -i 's/if (!holds) throw/if (false) throw/' cluster/protocol/invariants.cpp
grep -q 'if (false) throw' cluster/protocol/invariants.cpp
world=(cluster/protocol/*.cpp tests/cluster/stand_in.cpp tests/cluster/sim/{run,world}.cpp)
sources=("${world[@]}" tests/cluster/sim/main.cpp tests/cluster/protocol_test.cpp)
cat >build.ninja <<END
rule compile
  command = ${CXX:-g++} -std=c++20 -O2 -w -Icluster -Itests -Itests/cluster -MMD -MF \$out.d -c \$in -o \$out
  depfile = \$out.d
rule link
  command = ${CXX:-g++} \$in -o \$out \$libraries
$(for source in "${sources[@]}"; do echo "build $source.o: compile $source"; done)
build sim: link ${world[*]/%/.o} tests/cluster/sim/main.cpp.o
build chosen: link ${world[*]/%/.o} tests/cluster/protocol_test.cpp.o
  libraries = -lgtest_main -lgmock -lgtest -pthread
END
ninja --quiet -j"${JOBS:-2}"

hunt() {
  local name=$1 found='' seed=0 test
  cp -a "$work/sound" "$work/$name"
  cd "$work/$name"
  "${apply[@]}" "$here/$name.patch"
  test=$(sed -n 's/^Test: //p' "$here/$name.patch")
  if [[ -n $test ]]; then
    ninja --quiet -j1 chosen
    if ./chosen --gtest_filter="$test" >/dev/null || ! ../sound/chosen --gtest_filter="$test" >/dev/null; then
      printf '%-26s NOT CAUGHT BY %s\n' "$name" "$test"
    else
      printf '%-26s test %s\n' "$name" "$test"
      touch caught
    fi
    return
  fi
  ninja --quiet -j1 sim
  until [[ -z $seed || $found =~ was\ (lost|stale|acknowledged|denied) ]]; do
    found=$(./sim $((seed + 1)) "${SEEDS:-20000}" || true)
    seed=$(sed -n 's/^VIOLATION at seed \([0-9]*\).*/\1/p' <<<"$found")
  done
  if [[ -z $seed ]]; then
    printf '%-26s NOT CAUGHT\n' "$name"
  elif ! ../sound/sim "$seed" "$seed" >/dev/null; then
    printf '%-26s SEED %s FAILS WITHOUT IT\n' "$name" "$seed"
  else
    printf '%-26s %.120s\n' "$name" "${found#VIOLATION at }"
    touch caught
  fi
}

(($#)) || set -- "$here"/*.patch
for file in "$@"; do
  while (($(jobs -rp | wc -l) >= ${JOBS:-2})); do wait -n || true; done
  hunt "$(basename "$file" .patch)" &
done
wait
caught=$(find "$work" -name caught | wc -l)
echo "$caught of $# mistakes were caught"
((caught == $#))
