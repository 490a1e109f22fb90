#!/usr/bin/env bash
# Uses the command as a person would. Usage: test.sh WHARF PART FAULTS, where FAULTS is built from test_faults.cpp
set -euo pipefail
command_path=$(realpath "$1")
faults=$(realpath "$3")
fixtures=$(realpath "$(dirname "$0")/../tests/fixtures")
scratch=$(mktemp -d)
trap 'jobs -p | xargs --no-run-if-empty kill; rm -rf "$scratch"' EXIT
cd "$scratch"

wharf() { "$command_path" "$@"; }

fail() {
  echo "line ${BASH_LINENO[-3]}: $*" >&2
  exit 1
}

prints() {
  local expected=$1 actual
  shift
  actual=$("$@")
  [[ $actual == "$expected" ]] || fail "$* printed \"$actual\", not \"$expected\""
}

# Usage: exits CODE TEXT COMMAND..., where TEXT is part of what the command says.
exits() {
  local expected=$1 text=$2 code=0
  shift 2
  "$@" >said 2>&1 || code=$?
  [[ $code == "$expected" ]] || fail "$* exited with $code, not $expected: $(cat said)"
  grep -qF -- "$text" said || fail "$* did not say \"$text\": $(cat said)"
}

until_file_has() {
  for _ in {1..6000}; do
    if grep -qF -- "$2" "$1"; then return; fi
    sleep 0.01
  done
  fail "$1 never held \"$2\""
}

numbered_rows() {
  seq -f '%06g' "$2" | sed "s/.*/{\"table\":\"$1\",\"key\":\"&\",\"value\":\"& $(printf '%0100d' 0)\"}/"
}

awkward_database() {
  wharf put "$1" ships Aurora 'berth 4'
  wharf put "$1" ships 'back\slash' ''
  wharf put "$1" 'kai plätze' --hex 00ff0a 0d0a5c80
  wharf put "$1" empty x y
  wharf del "$1" empty x
  head -c 100000 /dev/urandom | wharf put "$1" ships photo --stdin
}

spare=$((2816 << 10)) # what a closed database of a few megabytes keeps for its log

# The database is closed, and has neither free pages nor room for its side files.
test_full() {
  mkdir disk
  unshare --map-root-user --mount mount -t tmpfs none disk || exit 77
  numbered_rows old 40000 >rows
  # shellcheck disable=SC2016
  unshare --map-root-user --mount sh -ec '
    mount -t tmpfs -o size=80m none disk
    "$0" load disk/db <rows
    "$0" put disk/db ships Aurora "berth 4"
    "$0" put disk/db ships Borealis "berth 5"
    cat /dev/zero >disk/other || cp disk/db before
    "$0" del disk/db ships Aurora
    "$0" drop disk/db old
    "$0" compact disk/db --rate 0
    cp disk/db after' "$command_path"
  (($(stat -c %s after) - spare < ($(stat -c %s before) - spare) / 2)) || fail "the file is still long"
  prints Borealis wharf scan after ships --keys
  exits 1 'old' wharf scan after old
}

# Each close leaves room for the next erase. A file of format 1 has none, and says that the disk is full.
test_still_full() {
  mkdir disk
  unshare --map-root-user --mount mount -t tmpfs none disk || exit 77
  for row in {0..9}; do printf '{"table":"t","key":"%06d","value":"%300000s"}\n' "$row" .; done >rows
  # shellcheck disable=SC2016
  unshare --map-root-user --mount sh -ec '
    mount -t tmpfs -o size=120m none disk
    tar -xf "$1" -C disk --no-same-owner
    "$0" load disk/db --bulk <rows
    "$0" del disk/db t 000000
    "$0" del disk/db t 000005
    "$0" compact disk/db --rate 0
    cat /dev/zero >disk/other || "$0" del disk/db t --from 000001 --to 000003
    cat /dev/zero >>disk/other || timeout 100 "$0" compact disk/db --rate 0 --timeout 1000
    cp disk/db after
    cat /dev/zero >>disk/other || "$0" compact disk/format-1-small/closed.db || echo $? >status' \
    "$command_path" "$fixtures/format-1-small.tar.xz"
  prints 5 cat status
  prints 000003 wharf scan after t --keys --limit 1
}

# It has had no commit, and has no free page.
test_restored_and_full() {
  mkdir disk
  unshare --map-root-user --mount mount -t tmpfs none disk || exit 77
  { numbered_rows old 5000 && numbered_rows t 5000; } | wharf load source --bulk
  wharf backup source backup
  # shellcheck disable=SC2016
  unshare --map-root-user --mount sh -ec '
    mount -t tmpfs -o size=80m none disk
    "$0" restore disk/db backup
    cat /dev/zero >disk/other || "$0" del disk/db t 000001
    cat /dev/zero >>disk/other || "$0" drop disk/db old
    cat /dev/zero >>disk/other || "$0" compact disk/db --rate 0
    cp disk/db after' "$command_path"
  prints t wharf tables after
  prints 4999 wharf scan after t --count
}

# Short sessions follow each other closely, and each needs the space that the last one had.
test_failing_openers() {
  mkdir disk
  unshare --map-root-user --mount mount -t tmpfs none disk || exit 77
  numbered_rows t 2000 >rows
  # shellcheck disable=SC2016
  unshare --map-root-user --mount sh -ec '
    mount -t tmpfs -o size=80m none disk
    "$0" load disk/db <rows
    cat /dev/zero >disk/other || touch running
    trap "rm -f running; wait" EXIT
    for _ in 1 2 3 4; do
      while [ -e running ]; do "$0" put disk/db t key value 2>/dev/null || :; done &
    done
    for row in $(seq -f %06g 30); do "$0" del disk/db t "$row" --timeout 200; done
    "$0" compact disk/db --rate 0 --timeout 200
    rm running
    wait
    "$0" del disk/db t key
    cp disk/db after' "$command_path"
  prints 1970 wharf scan after t --count
}

test_rows() {
  for reader in 'tables db' 'get db t k' 'scan db t' 'dump db' 'stat db' 'check db' 'watch db' 'backup db b'; do
    # shellcheck disable=SC2086
    exits 1 'no such database' wharf $reader
  done
  prints said ls

  for key in b a ab c; do wharf put db t $key "value $key"; done
  prints 'value ab' wharf get db t ab
  exits 1 'no key "zz"' wharf get db t zz
  exits 1 'no table "other"' wharf get db other a
  prints t wharf tables db
  prints $'a\tvalue a\nab\tvalue ab' wharf scan db t --prefix a
  prints $'b\nab' wharf scan db t --to c --reverse --limit 2 --keys
  wharf del db t b
  wharf del db t --prefix a
  prints 1 wharf scan db t --count

  wharf put db t --hex 00ff 0a5c
  prints 0a5c wharf get db t --hex 00FF
  prints $'\\00\\ff\t\\0a\\\\' wharf scan db t --limit 1
  exits 2 'hex digits' wharf put db t --hex 0 00
  exits 2 'no command "gte"' wharf gte db t a
  exits 2 'Usage: wharf scan [OPTIONS] DB TABLE' wharf scan db t a
  exits 2 'the path is empty' wharf put '' t a b
  exits 2 '"-1" is not a whole number' wharf scan db t --limit -1
  exits 2 '"5s" is not a number of seconds' wharf get db t a --timeout 5s
  exits 2 '--from is after --to' wharf del db t --from z --to a
  echo 'These are notes, and no backup.' >notes
  exits 6 'is not a Wharf backup' wharf verify notes
  wharf put db t '' ''
  prints '' wharf get db t ''
  wharf put db '' k v
  rows=$(wharf dump db --format jsonl)
  for option in --prefix --from --to; do exits 2 "$option is empty" wharf del db t $option ''; done
  exits 2 '--from is empty' wharf del db t --hex --from '' --to ff
  exits 2 'KEY is empty' wharf del db t ''
  exits 2 'TABLE is empty' wharf del db '' k
  exits 2 'TABLE is empty' wharf drop db ''
  exits 2 'the path is empty' wharf backup db b --since ''
  prints "$rows" wharf dump db --format jsonl
  wharf drop db '' --allow-empty
  wharf del db t '' --allow-empty
  exits 1 'no key' wharf get db t ''
  for odd in '[a,b]' '{}' get 'a b' '"q"'; do
    wharf put db t "$odd" "$odd"
    prints "$odd" wharf get db t "$odd"
  done
  wharf put db t -- -low -0.4m
  prints -0.4m wharf get db t -- -low
  head -c 70000 /dev/urandom >photo
  wharf put db t picture --stdin <photo
  wharf get db t picture --raw | cmp - photo
  wharf drop db t
  prints '' wharf tables db

  exits 2 'is required' wharf get db
  exits 0 'Exit codes' wharf --help
  for name in tables get put del scan drop dump load stat top watch backup verify restore check salvage compact \
    checkpoint; do
    exits 0 "wharf $name " grep -A 9 ^Examples <(wharf "$name" --help)
  done
  exits 6 'not a Wharf database' wharf put photo t k v
}

test_words() {
  for key in a b c; do wharf put db t $key v; done
  exits 2 '--from is empty' wharf del db t --from= --to=b
  exits 2 '--to is empty' wharf del db t --to= --from=b
  exits 2 '--prefix is empty' wharf del db t --prefix= --timeout=1
  exits 2 '--from has no value' wharf del db t --from --to=b
  exits 2 '--from has no value' wharf del db t --from -x
  prints 3 wharf scan db t --count
  prints a wharf scan db t --from= --to=b --keys
  prints a wharf scan db t --from=--to --to b --keys
  prints a wharf scan db t --from -1 --to b --keys

  for odd in '[a]' '[[aa]]' '[]' '{}' ++ %% a= ''; do
    wharf put db odd "$odd" "$odd"
    prints "$odd"$'\t'"$odd" wharf scan db odd --from="$odd" --limit 1
    [[ $odd ]] || continue
    wharf backup db "$odd"
    exits 0 "$odd: ok" wharf verify "$odd"
    wharf restore "$odd.db" "$odd"
  done
  wharf put db t -- --from= --to=
  prints --to= wharf get db t -- --from=

  local controls=$'\xc2\x9b2J\xc2\xa9'
  wharf put shown "$controls" "$controls" $'\x7f'
  prints '\c2\9b2J©' wharf tables shown
  prints $'\\c2\\9b2J©\t\\7f' wharf scan shown "$controls"
  prints '{"table":"\u009b2J©","key":"\u009b2J©","value":"\u007f"}' wharf dump shown -f jsonl
  exits 1 '\1b[2J: there is no such database' wharf tables $'\e[2J'
}

with_faults() { ASAN_OPTIONS=${ASAN_OPTIONS:-}:verify_asan_link_order=0 LD_PRELOAD=$faults "$command_path" "$@"; }

test_stops() {
  wharf put db t k old
  exits 130 interrupted with_faults put db t k --stdin <<<half
  exits 130 interrupted with_faults load db <<<'{"table":"t","key":"k","value":"half"}'
  prints old wharf get db t k
  exits 5 'cannot sync' with_faults dump db
  exits 5 'cannot sync' with_faults backup db -

  mkfifo pipe
  # Lines of 64 bytes, so that a full pipe would end with a whole one.
  seq -f '{"table":"a","key":"%08g","value":"waiting for inspection"}' 5000 | wharf load long
  for signal in TERM KILL; do
    "$command_path" dump long -f jsonl >pipe &
    exec 3<pipe
    read -r -u 3
    until_file_has /proc/$!/status sleeping
    kill -$signal $!
    wait $! || true
    exits 2 'Nothing was loaded' wharf load copy <&3
  done

  exits 5 'cannot write' sh -c "ulimit -f 100; '$command_path' dump long -f jsonl >part"
  exits 2 'Nothing was loaded' wharf load copy <part

  wharf put long b k 'the second table'
  printf X | dd of=long bs=1 seek="$(grep -abo 'the second table' long | tail -1 | cut -d: -f1)" conv=notrunc status=none
  for format in lmdb jsonl; do
    exits 3 long sh -c "'$command_path' dump long -f $format >part"
    exits 2 'Nothing was loaded' wharf load copy <part
  done
  prints '' wharf tables copy

  wharf backup db full
  exits 0 'restored' sh -c "'$command_path' restore new full >/dev/full"
}

test_transfer() {
  awkward_database db
  wharf dump db --format jsonl >expected
  for options in 'lmdb' 'jsonl' 'lmdb --bulk' 'jsonl --bulk'; do
    read -r format bulk <<<"$options"
    wharf dump db --format "$format" | sed 's/$/\r/' | wharf load "copy $options" ${bulk:+"$bulk"}
    wharf dump "copy $options" --format jsonl | cmp - expected
  done

  { numbered_rows new 5000 && echo '{"table":"ships","key":"Aurora","value":null}'; } >bad
  exits 2 'line 5001: "value" is null' wharf load db <bad
  exits 2 'line 5001' wharf load db --bulk <bad
  wharf dump db | sed 's/^database=/&new /; $d' >short
  exits 2 'cut short' wharf load db <short
  wharf dump db | sed '0,/^ 00ff0a/s// 00fg0a/' >bad
  local line
  line=$(grep -n 00fg0a bad | cut -d: -f1)
  exits 2 "line $line: expected pairs" wharf load db <bad
  printf '{"table":"new","key":"%03000d","value":""}\n' 0 >bad
  exits 2 'line 1: ' wharf load db <bad
  wharf dump db | sed 's/^database=/&new /' >in-sections
  wharf dump db -f jsonl | sed 's/^{"table":"/&new /' >in-lines
  for whole in in-sections in-lines; do
    for ((line = 1; line < $(wc -l <$whole); ++line)); do
      exits 2 'cut short' wharf load db < <(head -n $line $whole)
    done
  done
  exits 2 'cut short' wharf load db --bulk < <(head -n 2 in-lines)
  exits 2 'cut short' wharf load db < <(head -n 2 in-lines && cat expected)
  wharf dump db --format jsonl | cmp - expected
  exits 0 ok wharf check db

  sort -r expected | wharf load sorted
  wharf dump sorted --format jsonl | cmp - expected
  grep Aurora expected | wharf load filtered
  head -n 1 expected | sed 's/ *$//' | wharf load filtered
  sed '/^DATA=END/q' in-sections | sed '/^mapsize=/s/ $//' | wharf load filtered
  prints $'empty\nnew empty\nships' wharf tables filtered

  echo '{"key":"k","value":"v"}' >bare
  exits 2 'use --table' wharf load db <bare
  wharf load db --table given <bare
  prints v wharf get db given k
  wharf dump db | tr '\n' '\r' | wharf load returns
  cmp <(wharf dump returns -f jsonl) <(wharf dump db -f jsonl)
  exits 2 'carriage return' wharf load db < <(wharf dump db | sed '1{N;s/\n/\r/}')
  exits 2 'blanks were added' wharf load db < <(wharf dump db | sed 's/$/ /')
  exits 5 'No space left' sh -c "'$command_path' dump db >/dev/full"

  # Both outputs are one terminal, as under `ssh -t`, and its reader is slow enough for a progress bar to be due.
  numbered_rows t 20000 | wharf load large
  script -qec "'$command_path' dump large" /dev/null </dev/null | { head -c 1 && sleep 0.3 && cat; } >saved
  exits 0 'stored 20000 rows' wharf load through-terminal saved
}

test_columns() {
  printf 'name,port,note\nAurora,Malmö,"says ""hi"", twice"\nBorealis,,"two\nlines"\n' >clean.csv
  exits 0 'stored 2 rows in table "ships"' wharf load db clean.csv --table ships --key name
  prints '{"name":"Aurora","port":"Malmö","note":"says \"hi\", twice"}' wharf get db ships Aurora
  wharf load db - --table notes --key Name --value NOTE <clean.csv
  prints $'two\nlines' wharf get db notes Borealis

  # As people really save it.
  { printf '\xef\xbb\xbf' && sed '3!s/$/\r/' clean.csv; } >marked
  iconv -f utf-8 -t utf-16 clean.csv >wide
  sed '1,3{s/,/;/;s/,/;/}' clean.csv >semicolons
  sed '1,3{s/,/\t/;s/,/\t/}' clean.csv >tabbed
  { printf 'Ships in port,,\n\n' && cat clean.csv && printf ',,\n\n'; } >titled
  sed '3!s/$/,/' clean.csv | head -c -1 >spare-column
  sed '1,3{s/,/, /2;s/,/, /}' clean.csv >spaced
  iconv -f utf-8 -t utf-32 clean.csv >wider
  for file in spaced marked wide wider semicolons tabbed titled spare-column; do
    wharf load db $file --table $file --key name
    cmp <(wharf scan db $file) <(wharf scan db ships)
  done
  iconv -f utf-8 -t windows-1252 clean.csv >latin
  exits 2 'line 2: it is not UTF-8' wharf load db latin --table latin --key name
  wharf load db latin --table latin --key name --encoding windows-1252 --bulk
  cmp <(wharf scan db latin) <(wharf scan db ships)
  wharf load db marked --table overruled --key name --encoding windows-1252
  cmp <(wharf scan db overruled) <(wharf scan db ships)

  # Headings that were wrapped in their cells, before the key's and after it.
  printf '"Weight\n(kg)",id\r\n5,1\r\n' | wharf load db --table wrapped --key id
  prints '{"Weight\n(kg)":"5","id":"1"}' wharf get db wrapped 1
  printf '"Sorted by\nid\nalone";\r\nid;"Weight,\n\nnet"\r\n2;5\r\n' | wharf load db --table wrapped --key id
  prints '{"id":"2","Weight,\n\nnet":"5"}' wharf get db wrapped 2

  refused() { exits 2 "$1" wharf load db --table refused --key id "${@:3}" < <(printf %b "$2"); }
  refused 'line 3: the row has 3 fields, but the header has 2' 'id,v\n1,a\n2,b,c\n'
  refused 'line 3: this key has several values' 'id,v\n1,a\n1,b\n'
  refused 'the row from line 2 has a quote that is never closed' 'id,v\n1,"a\n2,b\n'
  refused 'the header from line 1 has a quote that is not closed' '"v\nw,id\na,1\n'
  exits 2 'line 1000: the header from line 1' wharf load db --table refused --key id < <(echo '"' && yes)
  refused 'line 2: the row has nothing under "id"' 'id,v\n,a\n'
  refused 'line 3: the header appears again' 'id,v\n1,a\nid,v\n'
  refused 'line 3: the header appears again' '\xef\xbb\xbfid,v\n1,a\n\xef\xbb\xbfid,v\n'
  refused 'line 2: this looks like the header' 'ID\nid\tv\n1\ta\n'
  printf 'id,"last, first"\n1, a\n' | wharf load db --table unspaced --key id --value 'last, first'
  cmp <(wharf scan db unspaced) <(printf '1\t a\n')
  for bytes in '\xed\xa0\x80' '\xc0\x80' '\xf4\x90\x80\x80' '\xe2\x82'; do
    refused 'line 2: it is not UTF-8' "id,v\n1,$bytes\n"
  done
  refused 'line 4: this key has several values' 'id,v\n2,a\n1,b\n1,c\n'
  refused 'two columns are called "v"' 'id,v,v\n1,a,b\n'
  refused 'a header with the column "id"' 'name,v\n1,a\n'
  refused 'the columns are id, v' 'id,v\n1,a\n' --value w
  exits 1 refused wharf scan db refused

  awkward_database awkward
  wharf scan awkward 'kai plätze' | wharf load db --table scanned --format scan
  prints $'00ff0a\t0d0a5c80' wharf scan db scanned --hex
  wharf put awkward marked --hex efbbbf61 62
  wharf scan awkward marked | wharf load db --table marked-key --format scan
  prints $'efbbbf61\t62' wharf scan db marked-key --hex
  wharf sql awkward 'select cast(key as text) as k, cast(value as text) as v from marked' --format csv | wharf load db -t marked-row --key k --value v
  prints $'efbbbf61\t62' wharf scan db marked-row --hex
}

test_objects() {
  local first='{"id":7,"weight":1.50,"tags":["a",null]}' second='{"id":"b","weight":12345678901234567890123}'
  printf '%s\n' "$first" "$second" | wharf load db --table lines --key id
  printf '[%s,\n%s]\n' "$first" "$second" | wharf load db --table array --key id
  for table in lines array; do prints $'7\t'"$first"$'\nb\t'"$second" wharf scan db $table; done
  printf '[\n  {\n    "id": 7,\n    "weight": 1.50\n  }\n]' | wharf load db --table pretty --key id --value weight
  prints 1.50 wharf get db pretty 7
  printf '{"id": 1,\n "size": {"tons": 5}\n}\n{"id": 2, "size": {"tons": 6}\n}\n' | wharf load db -t folded --key id --value size
  prints $'1\t{"tons":5}\n2\t{"tons":6}' wharf scan db folded
  printf '\xef\xbb\xbf{"id":%s}\r\n' 1 2 | wharf load db -t joined --key id
  prints $'1\t{"id":1}\n2\t{"id":2}' wharf scan db joined
  wharf load db <<<'{"table":"rows","key":1,"value":{ "a b": [ 1e3 ] }}'
  prints '{"a b":[1e3]}' wharf get db rows 1

  exits 2 'line 2: the object has no member "id"' wharf load db -t refused --key id <<<$'{"id":1}\n{"name":2}'
  exits 2 'appears twice' wharf load db -t refused --key id <<<'{"id":1,"id":2}'
  exits 2 'cut short' wharf load db -t refused --key id <<<'[{"id":1},'
  exits 2 'use --key' wharf load db -t refused <<<"$first"
  exits 1 refused wharf scan db refused
}

test_renames() {
  wharf put db ships Aurora old
  wharf put db cranes north idle
  wharf dump db --table ships >lmdb
  wharf dump db --table ships --format=jsonl >jsonl
  wharf put db ships Aurora new
  for format in lmdb jsonl; do
    wharf load db $format --table "from $format"
    prints old wharf get db "from $format" Aurora
    exits 2 'renames a dump of one table' wharf load db --table both < <(wharf dump db -f $format)
  done
  prints new wharf get db ships Aurora
  exits 2 '--key does not apply' wharf load db lmdb --key id
  exits 2 '--trust-backslashes does not apply' wharf load db jsonl --trust-backslashes
  exits 2 '--delimiter does not apply' wharf load db jsonl --delimiter ';'
  exits 2 'line 3: this key has several values' wharf load db < <(printf '{"table":"%s","key":"k","value":"v"}\n' a b a)

  # Someone fills the second table of a bulk load while its rows are still being read.
  exits 4 empty wharf load db --bulk < <(
    numbered_rows first 10
    numbered_rows second 20000 # more than a pipe and the command's buffers hold
    wharf put db second intruder v
  )
  exits 1 first wharf scan db first
  prints intruder wharf scan db second --keys
}

test_misreads() {
  wharf load data.mdb <<<'{"table":"ships","key":"Aurora","value":"old"}'
  wharf dump data.mdb >old
  exits 2 'renames a dump of one table' wharf load data.mdb old --table ships_old
  wharf put db sqlite.pages k v
  exits 2 'holds a SQL database already' wharf load db < <(wharf dump db)

  printf 'name,port\nAurora,Haiphong' | wharf load db -t held --key name --value port --encoding windows-1258
  prints Haiphong wharf get db held Aurora
  printf '{"key":"a","value":"\x95\x5c\\"~"}\n' | wharf load db -t japanese --encoding shift_jis
  prints '表"~' wharf get db japanese a
  exits 2 'line 2: this is a rule' wharf load db -t t --key name < <(printf 'name | port\n---|:--\nAurora | Kiel\n')
  printf '%s\tv\n' {10..29} | wharf load db -t twenty --format scan
  prints "$(seq 10 19)" wharf scan db twenty --keys --limit 010
  printf 'sep=;\n\xef\xbb\xbfid;name\n7;Aurora\n' | wharf load db -t marked --key name
  prints '{"id":"7","name":"Aurora"}' wharf get db marked Aurora
  printf 'name\nMeier, Hans\n' | wharf load db -t tabs --key name --format tsv
  prints 'Meier, Hans' wharf scan db tabs --keys
  exits 2 'line 2: it has no line end' wharf load db -t t --format scan < <(printf 'a\t12\nb\t1')
  local input
  for input in 'name,port\nAurora,Kiel\nPort,Name\nKiel,Borealis' 'Ships by port, name, size\n\nname,port,tons\nA,Kiel,9' \
    'Name,Ship list\nDate,2026\nname,port\nAurora,Kiel'; do
    exits 2 'line 3: ' wharf load db -t t --key name < <(printf '%b\n' "$input")
  done
  exits 2 'line 3: it starts with Ctrl-Z' wharf load db -t t --key id < <(printf 'id,v\na,1\n\x1aid,v\nb,2\n\x1a')
  exits 2 'line 3: it starts with Ctrl-Z' wharf load db -t t --key id < <(printf 'id,v\na,1\n\x1aa,2\n')
  exits 2 'line 2: this is a rule' wharf load db -t t --key id < <(printf '|id|v|\n|--|:-:|\n|7 |a|\n')
  exits 2 'line 2: this is a rule' wharf load db -t t --key id < <(printf 'id|v\n-- | --\n7|a\n')
  for input in 'id,name\n1,Aurora\ntitle,id\nBorealis,2' 'id,name,port\na,Aurora,Kiel\nship,port,name\nb,Oslo,Borealis'; do
    exits 2 'line 3: the header appears again' wharf load db -t t --key id < <(printf '%b\n' "$input")
  done
}

test_bulk_load_beside_a_writer() {
  wharf put db other k v
  mkfifo dump
  {
    printf 'VERSION=3\nformat=print\ndatabase=t\ntype=btree\nreversekey=1\nHEADER=END\n'
    printf ' %s\n %0500000d\n' a 0 b 0 c 0 d 0 e 0 f 0
    until wharf tables db | grep -qx t; do sleep 0.01; done
    wharf put db t xyz 1
    echo DATA=END
  } >dump &
  exits 4 'rows' wharf load db dump --bulk
  wait $!
  exits 0 78797a wharf dump db --table t
}

test_odd_inputs() {
  local input
  for input in 'id,name\r\r\n7,A\r\r\n' 'id,name\r\n7,A\r\n\x1a' 'id,name\n7,A\x1a' '[no],id,name\n1,7,A\n'; do
    printf '%b' "$input" | wharf load db -t odd --key id --value name
    prints $'7\tA' wharf scan db odd
  done
  printf ',id\n0,7\n' | wharf load db -t pandas --key id
  prints '{"":"0","id":"7"}' wharf get db pandas 7
  exits 2 'starts with a comment' wharf load db -t t --key id < <(printf '// ships\n[{"id":7}]\n')
  printf '%-26s\n' '{"key":"a","value":"1"}' | wharf load db -t padded
  printf '%-38s\n' '{"table":"p","key":"a","value":"1"}' '{"table":"p","key":"b","value":"22"}' | wharf load db
  wharf put bare t k v
  wharf drop bare t
  wharf dump bare | wharf load copy
  wharf dump bare -f jsonl | wharf load copy
}

test_many_tables() {
  seq -f '{"table":"t%04g","key":"k","value":"v"}' 1000 >many
  exits 2 'line 1001' wharf load db --bulk < <(cat many - <<<'{}')
  wharf load db --bulk many
  wharf check db
  (($(stat -c %s db) < 1000 * 8 * 4096)) || exit 1
}

test_other_files() {
  wharf put source t k v
  wharf backup source backup
  exits 2 'a Wharf database' wharf load db source
  exits 2 'a Wharf backup' wharf load db backup
  exits 2 'a SQLite database' wharf load db < <(printf 'SQLite format 3\0\x10\0\r')
  exits 2 zcat wharf load db < <(wharf dump source | gzip)
  exits 2 "SQLite's .dump" wharf load db <<<'PRAGMA foreign_keys=OFF;'
  exits 2 'a PDF document' wharf load db <<<'%PDF-1.4'
  exits 2 'a web page' wharf load db <<<'<!DOCTYPE html>'
  exits 2 'is XML' wharf load db <<<'<?xml version="1.0"?>'
  exits 2 '--encoding utf-16le' wharf load db -t t --key id < <(printf 'id,v\r\n1,a\r\n' | iconv -t utf-16le)
  exits 2 'missing.csv: cannot open' wharf load db missing.csv
  exits 2 'name the key' wharf load db <<<'id,name'
  [[ ! -e db ]] || fail 'a refused load made a database'
}

# Usage: endlessly START PIECE
endlessly() {
  printf %b "$1"
  yes "$2" | tr -d '\n'
}

test_endless() {
  local header='VERSION=3\nformat=bytevalue\ntype=btree\nHEADER=END\n'
  exits 2 'line 1: "aaaa' wharf load db < <(endlessly '' a)
  exits 2 'line 1: "\00' wharf load db </dev/zero
  exits 2 'line 1: it is over 64 KiB' wharf load db < <(endlessly '' ' ')
  exits 2 'line 1: it is not one JSON' wharf load db < <(endlessly '' '{"table":"t","key":"k","value":"v"}')
  exits 2 'line 2: it is over 64 KiB' wharf load db < <(endlessly 'VERSION=3\ndatabase=' a)
  exits 2 'line 101: expected HEADER=END' wharf load db < <(yes VERSION=3)
  exits 2 'blank lines' wharf load db < <(yes '')
  exits 2 'line 5: the key is over' wharf load db < <(endlessly "$header " 61)
  exits 2 'line 6: expected pairs' wharf load db < <(endlessly "$header 61\n " z)
  prints '' wharf tables db

  # A long line is cut somewhere in each kind of escape and character, and is still read whole.
  local value
  value=$(printf '\001é"😀%.0s' {1..20000})
  for key in k kk kkk kkkk kkkkk kkkkkk kkkkkkk; do printf %s "$value" | wharf put long t $key --stdin; done
  for format in lmdb jsonl; do
    wharf dump long -f $format | wharf load $format
    cmp <(wharf dump $format -f jsonl) <(wharf dump long -f jsonl)
  done
}

needs_peers() {
  if ! command -v mdb_load mdb_dump db5.3_load db5.3_dump >found || [[ $(wc -l <found) != 4 ]]; then
    echo 'skipped: needs lmdb-utils and db5.3-util'
    exit 77
  fi
}

# Usage: section FIELD KEY...
section() {
  printf 'VERSION=3\nformat=bytevalue\ntype=btree\n%b\nHEADER=END\n' "$1"
  shift
  for key; do printf ' %s\n 76\n' "$key"; done
  echo DATA=END
}

# What the real LMDB holds in its named databases, in its own order.
named_rows() { mdb_dump -a "$1" | grep -E '^( |database=|.*key=1)'; }

test_orders() {
  needs_peers
  mkdir lmdb
  {
    section maxreaders=9 76657273696f6e
    section 'database=hosts\nreversekey=1' 612e7a 622e79 79
    section 'database=ids\nintegerkey=1' 00010000 01000000 ff000000
    section database=ships 62 61
  } | mdb_load lmdb
  mdb_dump lmdb >unnamed
  mdb_dump -a lmdb >named
  exits 2 'named database "ships" but lacks its rows' wharf load partial <unnamed
  exits 2 'only named databases' wharf load partial <named
  exits 2 'only named databases' wharf load partial --bulk <named
  prints '' wharf tables partial
  exits 2 'leave it out' wharf load partial --named-only < <(cat unnamed named)
  wharf load partial --unnamed-only <unnamed
  prints v wharf get partial '' version
  wharf load only-named.mdb --named-only <named
  prints $'00000001\n000000ff\n00000100' wharf scan only-named.mdb ids --keys --hex
  exits 2 'has MDB_DUPSORT' wharf load sorted < <(section 'database=holds\nmapsize=1048576\ndupsort=1' 61)

  for target in plain data.mdb 'bulk.mdb --bulk'; do
    read -r name bulk <<<"$target"
    prints '' sh -c "cat unnamed named | '$command_path' load $target 2>&1"
    prints $'00000001\n000000ff\n00000100' wharf scan "$name" ids --keys --hex
    wharf dump "$name" -f jsonl | wharf load "second-$name" ${bulk:+"$bulk"}
    mkdir "back-$name"
    wharf dump "second-$name" | mdb_load "back-$name"
    cmp <(named_rows "back-$name") <(named_rows lmdb)
    exits 0 ' version' mdb_dump -p "back-$name"
  done
  prints $'hosts\nids\nships\nversion' wharf scan second-data.mdb '' --keys

  # An older release passes over the fields that give an order.
  wharf dump data.mdb --as-stored | grep -v 'key=1$' | wharf load stored.mdb
  cmp <(wharf dump stored.mdb -f jsonl) <(wharf dump data.mdb -f jsonl)

  mkdir alone
  wharf dump data.mdb --table ids | mdb_load alone
  cmp <(named_rows alone | tail -n +2) <(mdb_dump -s ids lmdb | grep -E '^( |.*key=1)')

  wharf load unnamed.mdb < <(section integerkey=1 00010000 01000000)
  wharf dump unnamed.mdb | wharf load again.mdb
  mkdir back
  wharf dump again.mdb | mdb_load back
  prints $'integerkey=1\n 01000000\n 00010000' grep -E '^( 0|.*key=1)' <(mdb_dump back)

  exits 2 'in integer order, but these are in byte' wharf load plain < <(section database=ids 02000000)
  exits 2 'in byte order, but these are in reverse' wharf load plain < <(section 'database=ships\nreversekey=1' 63)
  wharf drop data.mdb ids
  prints $'hosts\nships\nversion' wharf scan data.mdb '' --keys
  wharf put data.mdb ids ab v
  prints '{"table":"ids","key":"ab","value":"v"}' wharf dump data.mdb -t ids -f jsonl

  # A row is no listing just because a table has its name.
  wharf put native '' t ''
  wharf put native t k v
  prints '{"table":"","key":"t","value":""}' wharf dump native -t '' -f jsonl

  printf 'VERSION=3\nformat=print\ntype=btree\nmapsize=1048576\nHEADER=END\n k\n C:\\42\nDATA=END\n' >printable
  exits 2 'line 7: this backslash' wharf load db <printable
  wharf load db --trust-backslashes <printable
  prints C:B wharf get db '' k
}

test_peers() {
  needs_peers
  awkward_database db
  numbered_rows many 20000 | wharf load db
  wharf dump db --format jsonl >expected
  mkdir lmdb plain
  wharf dump db | mdb_load lmdb
  mdb_dump -a lmdb | wharf load from-lmdb --named-only
  wharf dump from-lmdb --format jsonl | cmp - expected

  printf 'k\nv\n' | mdb_load -T plain
  mdb_dump -p plain | wharf load from-plain
  prints v wharf get from-plain '' k

  wharf dump db | grep -v ^mapsize= | db5.3_load bdb
  db5.3_dump bdb | wharf load from-bdb
  db5.3_dump -p bdb | wharf load from-bdb-print
  for copy in from-bdb from-bdb-print; do wharf dump $copy --format jsonl | cmp - expected; done

  printf 'k\nv\nl\nw\n' | db5.3_load -T -t hash hash
  db5.3_dump hash | wharf load from-hash --table t
  prints $'k\tv\nl\tw' wharf scan from-hash t
  printf 'k\n1\nk\n2\n' | db5.3_load -T -t btree -c duplicates=1 duplicates
  exits 2 'several values' wharf load db < <(db5.3_dump duplicates)
  exits 2 'several values' wharf load db < <(printf '{"table":"twice","key":"%s","value":"v"}\n' a b a)

  # Keys that share most of their bytes need far more room in LMDB than here.
  seq -f "{\"table\":\"t\",\"key\":\"$(printf '%0480d' 0)%08g\",\"value\":\"\"}" 150000 | wharf load long-keys
  (($(wharf dump long-keys | sed -n 's/^mapsize=//p') > 2 * 150000 * 488))
  printf 'one\ntwo\n' | db5.3_load -T -t recno numbered
  exits 2 'db_dump -k' wharf load db < <(db5.3_dump numbered)
  db5.3_dump -k numbered | wharf load from-numbered --table t
  prints $'1\tone\n2\ttwo' wharf scan from-numbered t
}

test_status() {
  wharf put db t watched 0
  WHARF_LABEL=$'a"\\\n\e[2J\xff' "$command_path" watch db t watched --limit 1 >changes 2>started &
  local watcher=$!
  until_file_has started watching
  wharf put db t neighbour 1
  exits 0 "\"pid\": $watcher" wharf stat db --json
  exits 0 'wharf_commits_total 1' wharf stat db --prometheus
  exits 0 "$watcher  wharf" wharf stat db
  exits 0 "$watcher  wharf" wharf top db --interval 0.01 --limit 2
  exits 0 'a"\\\0a\1b[2J\ff' wharf stat db
  exits 0 '"label": "a\"\\\\\\0a\\1b[2J\\ff"' wharf stat db --json
  exits 0 'label="a\"\\\\\\0a\\1b[2J\\ff"' wharf stat db --prometheus
  exits 0 'wharf_commit_duration_seconds_bucket{le="+Inf"} 1' wharf stat db --prometheus
  exits 0 'wharf_table_rows{table="t"} 2' wharf stat db --prometheus --tables
  exits 0 '2  4.0 KiB  t' wharf stat db --tables --exact
  wharf backup db backup
  exits 4 'in use' wharf restore db backup --replace
  wharf put db t watched 2
  wait $watcher
  prints $'changed\t2' cut -f2- changes
  exits 4 'no change' wharf watch db --wait 0.01

  "$command_path" watch db 2>second &
  watcher=$!
  until_file_has second watching
  kill $watcher
  local code=0
  wait $watcher || code=$?
  prints 130 echo $code

  "$command_path" watch db 2>third &
  watcher=$!
  until_file_has third watching
  wharf put db t k 'only in the log'
  prlimit --pid $watcher --fsize=1000
  kill $watcher
  wait $watcher || true
  exits 0 'still needs its log' cat third

  "$command_path" watch db t watched --limit 1 >changes 2>fourth &
  watcher=$!
  until_file_has fourth watching
  wharf drop db t
  wait $watcher
  exits 0 '' grep -E $'^[0-9]+\t(changed|maybe)$' changes
}

test_doctor() {
  exits 1 'Check the path' wharf doctor absent
  exits 1 'cannot be inspected' wharf doctor absent/db
  [[ ! -e absent ]] || fail "it created a database"
  seq 10000 >letter
  exits 1 'PROBLEM  opening: ' wharf doctor letter
  grep -q ' room: ' said
  grep -q ' descriptors: ' said
  wharf put db t k v
  sha256sum db letter >sums
  exits 0 'Trouble: none found' wharf doctor db
  exits 0 'WARNING  descriptors: The nearest to its limit is this command' prlimit --nofile=50 "$command_path" doctor db
  sha256sum --check --quiet sums

  WHARF_LABEL=cramped "$command_path" watch db 2>started &
  local cramped=$!
  until_file_has started watching
  local size_kib data_kib
  read -r size_kib data_kib < <(awk '/^Vm(Size|Data):/ { print $2 }' "/proc/$cramped/status" | xargs)
  prlimit --pid "$cramped" --nofile=50 --fsize=100000000 --nproc=10 \
    --as=$(((size_kib + 10000000) << 10)) --data=$(((data_kib + 40000) << 10))
  exits 0 'Other handles: 1' wharf doctor db
  for limit in descriptors 'file size' threads 'address space' memory; do
    grep -q "^WARNING  $limit: The nearest to its limit is \"cramped\" wharf\[$cramped\]" said
  done
  kill -KILL "$cramped"
  wait "$cramped" || true
  exits 0 'Other handles: 0' wharf doctor db
}

test_doctor_of_mounts() {
  mkdir disk layers empty
  unshare --map-root-user --mount mount -t overlay -o lowerdir=disk:empty none layers || exit 77
  # shellcheck disable=SC2016
  exits 1 'PROBLEM  room: Only 0' unshare --map-root-user --mount sh -ec '
    mount -t tmpfs -o size=40m none disk
    "$0" put disk/db t k v
    cat /dev/zero >disk/other || "$0" doctor disk/db' "$command_path"
  grep -q 'WARNING  file system: It is in memory' said
  wharf put disk/db t k v
  # shellcheck disable=SC2016
  exits 1 'WARNING  file system: It is an overlay' unshare --map-root-user --mount sh -ec '
    mount -t overlay -o lowerdir=disk:empty none layers
    "$0" doctor layers/db' "$command_path"
}

# With no write access, the counters that it has are its own zeros.
test_onlooker() {
  mkdir disk
  unshare --map-root-user --mount mount --bind -o ro disk disk || exit 77
  wharf put disk/db t k v
  for format in --tables --json --prometheus; do
    # shellcheck disable=SC2016
    exits 0 cannot_see unshare --map-root-user --mount sh -ec '
      mount --bind -o ro disk disk
      "$0" stat disk/db "$1"' "$command_path" $format
    grep -q 'main.file' said
    if grep -iE 'flush|conflict|handles|processes|transactions|errors' said; then exit 1; fi
  done
  # shellcheck disable=SC2016
  exits 1 'Trouble: cannot_see' unshare --map-root-user --mount sh -ec '
    mount --bind -o ro disk disk
    "$0" doctor disk/db' "$command_path"
}

test_maintenance() {
  wharf put hurt sound key kept
  wharf put hurt damaged key '<the damage is here>'
  wharf compact hurt >/dev/null
  LC_ALL=C sed -i 's/damage is here/DAMAGE is here/g' hurt
  exits 3 'is damaged' wharf backup hurt hurt.bak
  [[ ! -e hurt.bak ]] || fail 'a plain backup went past damage'
  exits 3 '1 pages were damaged' wharf backup hurt hurt.bak --allow-damage
  exits 3 '1 pages were damaged' wharf verify hurt.bak
  exits 3 '1 pages were damaged' wharf restore still-hurt hurt.bak
  prints kept wharf get still-hurt sound key
  exits 3 'is damaged' wharf get still-hurt damaged key

  wharf put tidy t k v
  echo rows >tidy-commits
  exits 4 'tidy-commits was left by another' wharf compact tidy
  mv tidy-commits tidy-commits.txt
  exits 0 'gave back' wharf compact tidy

  wharf put hurried t k v
  "$command_path" watch hurried >/dev/null 2>said &
  until_file_has said watching
  numbered_rows a 20000 | wharf load hurried
  kill -KILL $!
  wait $! || true
  wharf del hurried t absent --timeout 0
  [[ ! -e hurried-commits ]] || fail 'a command that succeeded left its log'

  ln -s hurried current
  "$command_path" watch hurried >/dev/null 2>said &
  local watcher=$! code=0
  until_file_has said watching
  numbered_rows b 20000 | wharf load hurried
  {
    numbered_rows c 5000 # more than a pipe holds, so the command has opened the database
    kill -KILL $watcher
    while [[ -e /proc/$watcher ]]; do sleep 0.01; done # until it is reaped, and its locks have gone
    ln -sfn tidy current
  } | wharf load current --timeout 0 2>/dev/null || code=$?
  wait $watcher || true
  [[ $code != 0 || ! -e hurried-commits ]] || fail 'a command closed the database that had taken its name, and succeeded'

  wharf put no-room t k old
  exits 8 'No space left' with_faults put no-room t k new
  exits 0 new with_faults get no-room t k
  wharf checkpoint no-room >/dev/null
  mv no-room moved
  prints new wharf get moved t k

  numbered_rows a 20000 | wharf load db
  exits 0 'full backup' wharf backup db full
  numbered_rows b 2000 | wharf load db
  wharf backup db first --since full
  wharf del db a --from 001000
  wharf backup db - --since first >second
  exits 0 'ok: increment' wharf verify full first - <second
  exits 2 'out of order' wharf restore copy full second first
  cat full first second | wharf restore copy -
  cmp <(wharf dump copy -f jsonl) <(wharf dump db -f jsonl)
  exits 2 'newer data' wharf restore db full
  exits 3 incomplete wharf verify <(head -c 100000 full)
  exits 3 incomplete wharf restore other full - </dev/null
  exits 2 'left untouched' wharf backup db copy

  # A backup beside a bulk load names a position before its own. Its token holds both.
  wharf put loading t k v
  cp loading behind
  mkfifo bulk
  wharf load loading --bulk <bulk &
  exec 7>bulk
  numbered_rows c 20000 >&7
  wharf put loading t k lost
  wharf backup loading overlapping >/dev/null
  exec 7>&-
  wait $!
  exits 2 'older copy' wharf backup behind - --since overlapping
  exits 0 'increment' wharf backup loading following --since overlapping

  # The rate makes it long work. Only a terminal gets a bar.
  exits 0 'copying [' script --quiet --return --command "'$command_path' backup db slow --rate 1MB" /dev/null
  prints '' sh -c "'$command_path' backup db slow --rate 1MB 2>&1 >/dev/null"

  local before
  before=$(stat -c %s db)
  exits 0 'gave back' wharf compact db
  (($(stat -c %s db) - spare < (before - spare) / 2)) || fail 'the file did not shrink'
  exits 0 'holds everything' wharf checkpoint db
  exits 0 'ok: 2 tables, 2999 rows' wharf check db

  printf X | dd of=db bs=1 seek="$(grep -abo '000500 000' db | head -1 | cut -d: -f1)" conv=notrunc status=none
  exits 3 'in table "' wharf check db
  exits 3 'lost: table "' wharf salvage db rescued
  exits 0 ok wharf check rescued
  wharf restore db full first --replace
  exits 0 'ok: 2 tables, 22000 rows' wharf check db
}

test_neighbours() {
  wharf put db t k v
  wharf put other t k w
  wharf backup db full
  "$command_path" watch other 2>started &
  until_file_has started watching
  wharf put other t k 'only in the log'
  kill -KILL $!
  wait $! || true
  echo 'Dear all' >letter
  ln -s letter link
  local files=(db other other-commits other-note letter link)
  sha256sum "${files[@]}" full >sums
  for file in "${files[@]}"; do
    exits 2 'left untouched' wharf backup db "$file"
    exits 2 "$(realpath "$file")" wharf salvage db "$file"
    [[ $file == db ]] || exits 2 'another name' wharf restore "$file" full
  done
  for command in 'dump db' 'scan db t' 'backup db -' 'backup db /dev/stdout' 'backup db /dev/fd/1' 'restore db full'; do
    exits 2 'left untouched' sh -c "'$command_path' $command >>db"
  done
  sha256sum --check --quiet sums
  prints 'only in the log' wharf get other t k

  wharf backup db /dev/stdout >>letter 2>said
  prints 'Dear all' head -n 1 letter
  wharf backup db full
  wharf backup db "$(mktemp -p .)"

  mkdir -m 700 private
  wharf put private/db t k v
  ln -s private/db planted
  if ((EUID == 0)) && chown -h 4002 planted; then
    exits 2 'symbolic link of user 4002' wharf backup planted copy
    exits 2 'symbolic link of user 4002' wharf put planted t k changed
    chown 4002 private/db
    prints v wharf get planted t k
  fi
}

test_points() {
  wharf put db t k first
  local first lost
  first=$(wharf point db)
  cp db copy
  wharf put db t k lost
  lost=$(wharf point db)
  exits 0 "point $lost" wharf backup db full
  cp copy db
  wharf put db t k other
  [[ $(wharf point db) == "${lost%@*}"@* ]] || fail "the number was not used again"
  prints yes wharf holds db "$first"
  exits 1 no wharf holds db "$lost"
  exits 2 'older copy' wharf backup db next --since full
  exits 2 'neither a ticket nor a point' wharf holds db 2@
}

# Without their points and times.
changes() {
  wharf feed read db "$@" | sed -E 's/"point":"[0-9]+@[0-9a-f]{16}",("time":"[-0-9]{10}T[:.0-9]{12}Z",)?//'
}

test_feed() {
  wharf put db t before first
  exits 1 'has no feed' wharf feed read db
  exits 2 'or else give --all' wharf feed disable db
  exits 2 'wharf feed enable --help' wharf feed enable db t --keep 7
  local start middle
  wharf put sized t k v
  wharf feed enable sized t --keep-size 010MB >/dev/null
  exits 0 '10.0 MiB' wharf feed status sized
  for size in -1 0x10 MB; do exits 2 'not a whole number' wharf backup sized sized.bak "--rate=$size"; done
  start=$(wharf feed enable db t 'odd=' --old-values --keep 7d --keep-size 1GB)
  exits 0 'odd=: old_values' wharf feed status db
  wharf feed enable db 'odd=' --keep 7d >/dev/null
  exits 0 'odd=: old_values' wharf feed status db
  exits 0 '168 hours' wharf feed status db
  WHARF_LABEL='deploy "7"' wharf put db t before second
  middle=$(wharf point db)
  wharf put db other k unfed
  wharf put db t --hex ff 00
  wharf del db t --prefix b
  local first='{"label":"deploy \"7\"","op":"put","table":"t","key":"before","value":"second","old_value":"first","last":true}'
  local rest='{"op":"put","table":"t","key_hex":"ff","value":"\u0000","old_value":null,"last":true}
{"op":"erase","table":"t","key":"before","old_value":"second"}
{"op":"erase_range","table":"t","key":"b","end":"c","rows_listed":true,"last":true}'
  prints "$first"$'\n'"$rest" changes --after "$start"
  prints "$first" changes --label 'deploy "7"'
  prints "$rest" changes --after "$middle"
  prints '' changes --since '2999-01-01 00:00+01:00'
  prints '' changes --until 2001-01-01T00:00:00.5Z
  exits 9 'does not reach back' wharf feed read db --since 2001-01-01T00:00Z
  exits 2 'no time zone' wharf feed read db --since '2027-01-08 14:02'
  exits 2 'not a time' wharf feed read db --since 2027-02-30T14:02Z
  exits 2 'not a whole point' wharf feed read db --after 3
  exits 2 "another database's" wharf feed read db --after "${middle%@*}@1"

  "$command_path" feed read db --snapshot --follow --limit 1 >followed &
  until_file_has followed '"key_hex":"ff"'
  wharf put db t later v
  wait $!
  prints 3 grep -c . followed
  until_file_has followed '"key":"later"'

  wharf feed expire db --through "$middle"
  exits 9 'start again from a snapshot' wharf feed read db --after "$start"
  wharf backup db full --with-feed
  wharf restore copy full
  exits 0 '"key":"later"' wharf feed read copy --after "$middle"
  wharf feed disable db --all
  exits 1 'has no feed' wharf feed status db

  exits 0 'there is no table "ships"' wharf feed enable db ships
  wharf put db records/ships k v
  exits 0 '"op":"put","table":"records/ships"' wharf feed read db --table ships
  exits 0 '"op":"put","table":"records/ships"' wharf feed read db --table ships --snapshot
  exits 0 'the feed leaves out "t"' wharf feed read db --table t
}

test_lengths() {
  printf half | exits 2 'has 4 bytes, but --length is 9' wharf put db t k --stdin --length 9
  yes | exits 2 'more than the 9 bytes' wharf put db t k --stdin --length 9 || [[ ${PIPESTATUS[1]} == 0 ]]
  exits 2 'requires --stdin' wharf put db t k v --length 1
  [[ ! -e db ]] || fail "a refused value made a database"
  printf whole | wharf put db t k --stdin --length 5
  wharf put db t empty --stdin --length 0 </dev/null
  prints whole wharf get db t k

  printf 'id,port\n1,Kiel\n2,Oslo\n' >ships.csv
  for bulk in "" --bulk; do
    exits 2 'has 19 bytes, but --length is 22' wharf load db --table ships --key id --length 22 $bulk < <(head -c 19 ships.csv)
    exits 2 'more than the 21 bytes' wharf load db ships.csv --table ships --key id --length 21 $bulk
    prints t wharf tables db
  done
  wharf load db --table ships --key id --value port --length 22 <ships.csv
  prints Oslo wharf get db ships 2

  # A format that has an end mark needs no length.
  wharf dump db >whole.lmdb
  wharf dump db --format jsonl >whole.jsonl
  printf '[{"table":"t","key":"a","value":"1"},\n{"table":"t","key":"b","value":"2"}\n]\n' >whole.json
  for whole in whole.*; do
    for lines in $(seq "$(($(wc -l <"$whole") - 1))"); do
      exits 2 'Nothing was loaded' wharf load cut < <(head -n "$lines" "$whole")
    done
  done
  prints '' wharf tables cut
}

"test_$2"
