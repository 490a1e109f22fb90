#!/usr/bin/env bash
# The command, the Python package and the drop-in, as services run them in containers. Usage: cases.sh BUILD CASE
# shellcheck disable=SC1091,SC2034,SC2154 # container.bash sets and uses those variables
set -eu
build=$1
source "$(dirname "$0")/container.bash"

aurora_in_hex=4175726f7261

# Otherwise the other cases would show nothing.
case_the_container_enforces_its_limits() {
  expect "0 $first_id 65536" "$(contained 1000 cat /proc/self/uid_map | xargs)"
  expect fuse "$(contained 1000 stat -f -c %T /cloud)"
  expect "status $((128 + $(kill -l SYS)))" "$(contained 1000 nice true || echo "status $?")"
  expect Read-only "$(volume=ro contained 1000 touch file 2>&1)"
  [[ $(wc -l </proc/swaps) == 1 ]] || return 0
  expect "status 137" "$(contained 1000 python3 -c "b'x' * (2 * $memory_mib << 20)" || echo "status $?")"
}

case_members_of_a_group_share_a_database_and_recover_it_after_a_kill() {
  contained 1000 wharf put db t first 1
  chgrp $((first_id + 50)) data/db
  chmod 660 data/db
  serve one 1001
  serve other 1002
  ask one 'put(b"a", b"from one")' >/dev/null
  expect "from one" "$(ask other 'get(b"a")')"
  expect ended "$(ask one 'os.kill(os.getpid(), 9)')"
  contained 1003 wharf put db t b "from a third"
  expect "from a third" "$(ask other 'get(b"b")')"
  expect ended "$(ask other 'os.kill(os.getpid(), 9)')"
  expect "from one" "$(contained 1000 wharf get db t a)"
  contained 1000 wharf check db
}

# The overflow id is a real user there, and also stands for every user that the namespace does not map.
case_a_service_that_runs_as_nobody_outlasts_a_crash_of_the_hosts_root() {
  contained 65534 sh -c 'umask 077 && wharf put db t first 1'
  PYTHONPATH=wharf/python LD_LIBRARY_PATH=wharf/lib /usr/bin/python3 -Bc '
import os, wharf
db = wharf.open("data/db")
db.update(lambda txn: txn.put(txn.create_table("t"), b"key", b"from root"))
os._exit(0)'
  contained 65534 wharf put db t second 2
  expect "from root" "$(contained 65534 wharf get db t key)"
}

case_a_read_only_volume_is_read_and_backed_up_beside_the_service() {
  contained 1000 wharf put db t first 1
  volume=ro serve analyst 2000 read_only=True
  serve service 1000
  ask service 'put(b"ship", b"Aurora")' >/dev/null
  expect Aurora "$(ask analyst 'get(b"ship")')"
  local volume=ro
  expect $aurora_in_hex "$(contained 2000 wharf dump db)"
  expect Aurora "$(contained 2000 wharf sql db 'select * from t')"
  expect durable "$(contained 2000 wharf stat db)"
  expect "cannot see the writers" "$(contained 2000 wharf stat db 2>&1)"
  contained 2000 wharf check db
  contained 2000 wharf backup db /cloud/backup
  volume='' contained 2000 wharf restore restored /cloud/backup
  expect Aurora "$(contained 2000 wharf get restored t ship)"
}

case_a_program_for_sqlite_reads_a_read_only_volume_beside_its_writer() {
  [[ -d $build/sqlite ]] || skip "the SQLite extension was not built"
  install -m 755 "$build/sqlite/wharf.so" wharf/lib
  local sql=(env LD_PRELOAD=/wharf/lib/wharf.so python3 -c '
import sqlite3, sys
print(sqlite3.connect(sys.argv[1], uri=True).execute(sys.argv[2]).fetchall())')
  contained 1000 "${sql[@]}" db "create table ships as select 'Aurora'"
  serve service 1000
  for name in db 'file:db?mode=ro'; do
    expect Aurora "$(volume=ro contained 2000 "${sql[@]}" "$name" 'select * from ships')"
  done
}

case_a_killed_backup_to_a_fuse_mount_stops_no_later_one() {
  serve service 1000
  ask service 'db.bulk_load(t, ((b"%04d" % n, os.urandom(4000)) for n in range(3000)))' >/dev/null
  # shellcheck disable=SC2016
  contained 1000 sh -c 'wharf backup db /cloud/backup --rate 1M & until [ -n "$(ls -A /cloud)" ]; do sleep 0.01; done; kill -9 $!'
  contained 1000 wharf backup db /cloud/backup
  contained 1000 wharf backup db /cloud/backup
  contained 1000 wharf verify /cloud/backup
}

case_the_drop_in_copies_to_a_fuse_mount() {
  expect Aurora "$(contained 1000 python3 -c '
import lmdb, os
with lmdb.open("env") as env:
    with env.begin(write=True) as txn: txn.put(b"ship", b"Aurora")
    os.mkdir("/cloud/copy")
    env.copy("/cloud/copy")
try: lmdb.open("/cloud/copy")
except lmdb.Error: os.environ["WHARF_ALLOW_NETWORK_FILE_SYSTEM"] = "1"
else: exit("it opened a database on FUSE unasked")
print(lmdb.open("/cloud/copy").begin().get(b"ship"))')"
  expect FUSE "$(contained 1000 wharf dump /cloud/copy/data.mdb 2>&1)"
  expect $aurora_in_hex "$(contained 1000 env WHARF_ALLOW_NETWORK_FILE_SYSTEM=1 wharf dump /cloud/copy/data.mdb)"
}

case_a_database_larger_than_the_memory_limit_gets_nobody_killed() {
  contained 1000 python3 -c '
import lmdb
with lmdb.open(".", map_size=1 << 30) as env:
    for batch in range(80):
        with env.begin(write=True) as txn:
            for row in range(20): txn.put(b"%02d%02d" % (batch, row), b"i" * 100_000)'
  local scan='import lmdb; print(sum(1 for row in lmdb.open(".", readonly=True, lock=False).begin().cursor()), "rows")'
  expect "1600 rows" "$(contained 1000 python3 -c "$scan" 2>&1)"
  # With no disk for its copies, the drop-in must refuse.
  for folder in /tmp /dev/shm; do
    expect "mdb_cursor_get" "$(volume=ro contained 0 env TMPDIR=$folder python3 -c "$scan" 2>&1)"
  done
  volume=ro contained 1000 sh -c 'wharf backup data.mdb - --rate 0 | wharf verify -'
}

# The limit on a file's size stands for a full disk.
case_a_transaction_that_fits_neither_memory_nor_disk_gets_an_error() {
  contained 1000 wharf put db t k v
  local fill='
import resource, wharf
with wharf.open("db") as db:
    table, txn = db.table("t"), db.begin()
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, -1))
    try:
        for row in range(200_000): txn.put(table, b"%09d" % row, b"v" * 1000)
    except wharf.NoSpaceError as error: print(error)
    txn.rollback()'
  expect "scratch file of a large transaction" "$(contained 1000 python3 -c "$fill" 2>&1)"
}

case_a_load_keeps_no_key_in_memory_and_still_finds_one_that_comes_twice() {
  rows() { echo key && seq -f %0400.0f 400000; }
  local load=(contained 1000 wharf load db --table t --key key --value key)
  expect "line 400002: this key has several values" "$({ rows && printf '%0400d\n' 7; } | "${load[@]}" 2>&1)"
  expect "stored 400000 rows" "$(rows | "${load[@]}" 2>&1)"
}

case_an_archive_larger_than_the_memory_limit_is_restored() {
  cp "$build/bin/wharf-relay" wharf/bin || skip "wharf-relay was not built"
  "$build/bin/wharf" put data/db t first row
  "$build/bin/wharf" archive base data/db data/place
  PYTHONPATH=$build/python /usr/bin/python3 -c '
import wharf
with wharf.open("data/db", timeout=60) as db:
    t = db.table("t")
    for batch in range(80):
        db.update(lambda txn: [txn.put(t, b"%02d%02d" % (batch, row), b"i" * 100_000) for row in range(20)])'
  local in_log
  in_log=$("$build/bin/wharf" point data/db)
  "$build/bin/wharf" put data/db t last row
  "$build/bin/wharf" archive base data/db data/place
  chmod -R a+rwX data/place
  contained 1000 wharf restore from-log --archive place --until "$in_log"
  expect 1601 "$(contained 1000 wharf scan from-log t --count)"
  contained 1000 wharf restore from-base --archive place
  expect 1602 "$(contained 1000 wharf scan from-base t --count)"
}

case_the_doctor_names_a_filter_a_fuse_mount_and_a_stuck_container() {
  contained 1000 wharf put db t k v
  expect "of 128.0 MiB left" "$(contained 1000 wharf doctor db)"
  expect "PROBLEM  file system: It is a network or FUSE" "$(contained 1000 wharf doctor /cloud/db)"
  local strictly=(contained 1000 env FORBID_SOCKETS=1 with-call-filter wharf doctor db)
  expect "PROBLEM  system calls: This sandbox kills a process for socket" "$("${strictly[@]}")"
  expect "Trouble: none found" "$("${strictly[@]}" --no-socket)"

  serve migration 1000 "label='migration'"
  ask migration '(held := db.begin_exclusive())'
  sleep 1.1
  expect "Trouble: exclusive_holder" "$(contained 1000 wharf doctor db)"
  local outer_id
  outer_id=$("$build/bin/wharf" doctor data/db | sed -n 's/.*who: *"migration".*(pid \([0-9]*\) here)/\1/p') || true
  expect "label='migration'" "$(tr -d '\0' <"/proc/$outer_id/cmdline")"
  kill -STOP "$outer_id"
  expect "do: Resume or kill the process" "$(contained 1000 wharf doctor db --timeout 0.3)"
}

if [[ -z ${HAS_OWN_MOUNTS:-} ]]; then
  unshare --mount true 2>/dev/null || skip "this needs a mount namespace"
  HAS_OWN_MOUNTS=1 exec unshare --mount "$0" "$@"
fi
set_up
"case_$2"
