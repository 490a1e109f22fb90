#!/usr/bin/env bash
# SQLite's shell and Python run on Wharf unchanged, and files convert both ways. Usage: PART WHARF_SO WHARF_COMMAND
set -euo pipefail
extension=$2 wharf=$3
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

preloaded() { LD_PRELOAD=${LD_PRELOAD:-}:$extension "$@"; }
same() { [[ $1 == "$2" ]] || { echo "line ${BASH_LINENO[0]}: \"$1\" is not \"$2\"" && exit 1; }; }
refused() { # STATUS TEXT COMMAND...
  local status=0
  "${@:3}" 2>message || status=$?
  same "$status" "$1"
  grep "$2" message
}
fill="create table t(id integer primary key, v); insert into t select value, randomblob(90) from generate_series(1, 9001)"

loading() {
  preloaded sqlite3 new.db "$fill"
  same "$("$wharf" tables new.db)" sqlite.pages
  refused 2 'no such table: t. This file holds a SQLite database' "$wharf" sql new.db 'select * from t'
  preloaded /usr/bin/python3 -c "import sqlite3; sqlite3.connect('new.db').executescript('delete from t where id > 5')"
  preloaded /usr/bin/python3 -c "import sqlite3; sqlite3.connect(':memory:').executescript('attach [new.db] as a; select * from t')"
  same "$(sqlite3 :memory: ".load $extension" '.open file:new.db?vfs=wharf' 'select count(*) from t')" 5
  same "$(sqlite3 :memory: ".load $extension sqlite3_wharf_default" '.open new.db' .vfsname)" wharf
  same "$(sqlite3 :memory: ".load $extension" '.open plain.db' "$fill" .vfsname)" unix
  same "$(preloaded sqlite3 open.db "$fill" '.system find . -type s')" ./.open.db-door
  same "$(WHARF_NO_SOCKET=1 preloaded sqlite3 sandboxed.db "$fill" '.system find . -type s')" ""

  # SQLite's own files stay its own, and a program without the extension does a live database no harm.
  preloaded sqlite3 plain.db 'delete from t where id > 9; pragma journal_mode = wal; delete from t where id > 7'
  same "$(sqlite3 plain.db 'select count(*) from t')" 7
  cp "$(ldd "$(command -v sqlite3)" | awk '/libsqlite3/ { print $3 }')" second.so
  cc -shared -fPIC -x c - -x none ./second.so -o plugin.so <<<'int sqlite3_open(const char*, void**), sqlite3_close(void*);
    int try_open(void) { void* db; int code = sqlite3_open("plain.db", &db); return code + sqlite3_close(db); }'
  sed -i 's/libsqlite3\.so\.0/libsqlite4.so.0/' plugin.so second.so
  preloaded /usr/bin/python3 -c "import ctypes, sqlite3; sqlite3.connect('new.db').close(); ctypes.CDLL('./second.so')
assert ctypes.CDLL('./plugin.so').try_open() == 0"
  preloaded sqlite3 new.db 'delete from t where id = 1' ".system env -u LD_PRELOAD sqlite3 new.db .tables || true" \
    'delete from t where id = 2'
  same "$(preloaded sqlite3 new.db 'select count(*) from t')" 3

  cc -x c - -lsqlite3 -o copier <<<'#include <sqlite3.h>
    #include <stdlib.h>
    int main(void) {
      sqlite3* db;
      return sqlite3_open("live.db", &db) || sqlite3_exec(db, "create table t as select 7", 0, 0, 0) ||
             sqlite3_wal_checkpoint_v2(db, 0, SQLITE_CHECKPOINT_TRUNCATE, 0, 0) || system("cp live.db copy.db") || sqlite3_close(db);
    }'
  preloaded ./copier
  same "$(preloaded sqlite3 copy.db 'select * from t')" 7

  # A second copy leaves the first in charge, and a plain extension takes no file of a module that is loaded later.
  cp "$extension" wharf.so
  cc -shared -fPIC -x c - -lsqlite3 -o later.so <<<'#include <sqlite3.h>
    int create(const char* name) {
      sqlite3* db;
      return sqlite3_open(name, &db) || sqlite3_exec(db, "create table t(n)", 0, 0, 0) || sqlite3_close(db);
    }'
  local load_then_create="import ctypes, sqlite3, sys
loader = sqlite3.connect(':memory:')
loader.enable_load_extension(True)
loader.load_extension('./wharf.so')
sqlite3.connect(':memory:').close()
assert ctypes.CDLL('./later.so').create(sys.argv[1].encode()) == 0"
  preloaded /usr/bin/python3 -c "$load_then_create" twice.db
  same "$("$wharf" tables twice.db)" sqlite.pages
  /usr/bin/python3 -c "$load_then_create" unasked.db
  same "$(sqlite3 unasked.db .tables)" t

  # A module that is bound straight to SQLite, as Debian's PHP has, is served too. The sanitizers refuse to load one.
  [[ -z ${LD_PRELOAD:-} ]] || return 0
  mkdir modules
  cc -shared -fPIC -x c - -lsqlite3 -o modules/deep.so <<<'#include <sqlite3.h>
    int query(void) {
      sqlite3* db;
      return sqlite3_open("new.db", &db) || sqlite3_exec(db, "select * from t", 0, 0, 0) || sqlite3_close(db);
    }'
  cc -x c - -Wl,--enable-new-dtags,-rpath,"$PWD/modules" -o host <<<'#include <dlfcn.h>
    int main(void) {
      for (int load = 0; load < 2; ++load) {
        void* module = dlopen("modules/deep.so", RTLD_LAZY | RTLD_GLOBAL | RTLD_DEEPBIND);
        if (dlerror() || ((int (*)(void))dlsym(module, "query"))() || dlclose(module)) return 1;
      }
      if (dlopen("modules/none.so", RTLD_LAZY | RTLD_DEEPBIND) || !dlerror()) return 2;
      return dlopen("deep.so", RTLD_LAZY) ? 0 : 3; /* by the search path of the caller */
    }'
  preloaded ./host
}

# One thread is in a transaction as the program exits, and another waits for its turn.
exiting() {
  cc -x c - -pthread -lsqlite3 -o leaver <<<'#include <pthread.h>
    #include <semaphore.h>
    #include <sqlite3.h>
    sem_t waits;
    sqlite3 *db, *other;
    int on_busy(void* unused, int count) { return sem_post(&waits), 1; }
    void* wait_for_turn(void* unused) { return sqlite3_exec(other, "delete from t", 0, 0, 0), unused; }
    int main(void) {
      pthread_t thread;
      return sqlite3_open("new.db", &db) || sqlite3_exec(db, "create table t as select 7; begin; delete from t", 0, 0, 0) ||
             sqlite3_open("new.db", &other) || sqlite3_busy_handler(other, on_busy, 0) || sem_init(&waits, 0, 0) ||
             pthread_create(&thread, 0, wait_for_turn, 0) || pthread_detach(thread) || sem_wait(&waits);
    }'
  preloaded ./leaver
  same "$(find . -name '*new.db*')" ./new.db
  mv new.db moved.db
  same "$(preloaded sqlite3 moved.db 'select * from t')" 7
  refused 1 'no such table' sqlite3 :memory: ".load $extension" '.open file:loaded.db?vfs=wharf' 'create table t(n)' 'drop table u'
  same "$(find . -name '*loaded.db*')" ./loaded.db

  # A commit whose flush outlasts the second that other calls get.
  cc -x c - -pthread -rdynamic -lsqlite3 -o slow <<<'#include <pthread.h>
    #include <semaphore.h>
    #include <sqlite3.h>
    #include <stdatomic.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    sem_t flushes;
    atomic_int is_slow;
    int fdatasync(int file) {
      if (atomic_exchange(&is_slow, 0)) sem_post(&flushes), sleep(3);
      return syscall(SYS_fdatasync, file);
    }
    int slow_down(void* unused) { return is_slow = 1, 0; }
    void* commit(void* db) { return sqlite3_exec(db, "insert into t values(7)", 0, 0, 0), db; }
    int main(void) {
      pthread_t thread;
      sqlite3* db;
      if (sqlite3_open("slow.db", &db) || sqlite3_exec(db, "create table t(n)", 0, 0, 0) || sem_init(&flushes, 0, 0)) return 1;
      sqlite3_commit_hook(db, slow_down, 0);
      return pthread_create(&thread, 0, commit, db) || pthread_detach(thread) || sem_wait(&flushes);
    }'
  preloaded ./slow
  same "$(find . -name '*slow.db*')" ./slow.db
}

# A reader that waited for the writer's thread would keep that from running, for a day.
ruby_threads() {
  [[ -z ${LD_PRELOAD:-} ]] || return 0 # Ruby switches stacks behind a sanitizer's back
  preloaded timeout -s KILL 120 ruby -rsqlite3 -e '
    writer, reader = 2.times.map { SQLite3::Database.new("app.db").tap { |db| db.busy_timeout = 86_400_000 } }
    writer.execute_batch("create table t(n); insert into t values(0)")
    abort "it is not on Wharf" if writer.execute("pragma wharf_version").empty?
    read = -> { reader.get_first_value("select n from t") }
    write = -> { reader.execute("update t set n = 1") }
    reader.transaction { read.call and write.call }
    beside_writer = lambda do |may_commit, &body|
      has_written = Queue.new
      thread = Thread.new { writer.transaction { writer.execute("update t set n = n + 1"); has_written << 1; may_commit.pop } }
      has_written.pop
      reader.transaction(&body)
      may_commit << 1
      thread.join
    end
    beside_writer.call(Queue.new) { abort "it saw the write" if read.call != 1 }
    may_commit = Queue.new
    reader.busy_handler { may_commit << 1; sleep 0.001; true }
    beside_writer.call(may_commit) { abort "it did not wait its turn" if read.call != 3; write.call }'
}

# One handler is left by a throw, and others yield to each other. What they leave must not mislead a later wait.
ruby_handlers() {
  [[ -z ${LD_PRELOAD:-} ]] || return 0
  preloaded timeout -s KILL 120 ruby -rsqlite3 -e '
    connect = -> { SQLite3::Database.new("app.db") }
    holder = connect.call
    holder.execute_batch("create table t(n); begin immediate")
    left = connect.call
    left.busy_handler { throw :left }
    catch(:left) { left.execute("insert into t values(0)") and abort "it did not wait" }
    fibers = 3.times.map do |number|
      Fiber.new { connect.call.tap { |db| db.busy_handler { Fiber.yield; true } }.execute("insert into t values(?)", number) }
    end
    3.times { fibers.each(&:resume) }
    holder.commit
    fibers.select(&:alive?).each(&:resume) while fibers.any?(&:alive?)
    GC.start
    holder.execute_batch("pragma journal_mode = delete; begin exclusive")
    reader = connect.call.tap { |db| db.busy_timeout = 200 }
    began = Process.clock_gettime(Process::CLOCK_MONOTONIC)
    begin
      reader.execute("select * from t") and abort "it was not refused"
    rescue SQLite3::BusyException
      abort "it did not sleep" if Process.clock_gettime(Process::CLOCK_MONOTONIC) - began < 0.1
    end
    holder.commit
    abort "a row is missing" if reader.get_first_value("select count(*) from t") != 3'
  same "$(find . -name '*app.db*')" ./app.db
}

strict() {
  cc -x c - -x none "$(cc -print-file-name=libsqlite3.a)" -lm -o compiled-in <<<'#include <sqlite3.h>
    int main(int count, char** words) {
      sqlite3* db;
      sqlite3_open(words[1], &db);
      return sqlite3_exec(db, "create table if not exists t(n)", 0, 0, 0);
    }'
  preloaded ./compiled-in plain.db
  export WHARF_SQLITE_STRICT=1
  preloaded sqlite3 ours.db "$fill; vacuum; create temp table u as select * from t"
  for name in new.db plain.db ours.db; do refused 3 "$name: .*WHARF_SQLITE_STRICT" preloaded ./compiled-in $name; done
  [[ ! -s new.db ]]
  refused 1 'wharf import' preloaded sqlite3 plain.db .tables
  refused 14 'wharf import' preloaded sqlite3 ours.db 'attach [plain.db] as other'
  refused 3 WHARF_SQLITE_STRICT preloaded sqlite3 'file:chosen.db?vfs=unix' "$fill"
  for vfs in unix-excl unix-dotfile unix-none; do
    preloaded sqlite3 "file:$vfs.db?vfs=$vfs" "$fill" 2>message && exit 1
    grep WHARF_SQLITE_STRICT message
    [[ ! -s $vfs.db ]]
  done
  preloaded "$wharf" import imported.db plain.db
  same "$(sqlite3 :memory: ".load $extension" '.open loaded.db' .vfsname)" wharf
}

converting() {
  for page_size in 512 4096 65536; do
    sqlite3 $page_size.old "pragma page_size = $page_size; $fill"
    chmod 600 $page_size.old
    "$wharf" import $page_size.db $page_size.old
    same "$(preloaded sqlite3 $page_size.db .sha3sum)" "$(sqlite3 $page_size.old .sha3sum)"
    "$wharf" export $page_size.db $page_size.out
    cmp $page_size.old $page_size.out
    same "$(stat -c %a $page_size.db $page_size.out | xargs)" "600 600"
  done

  # Crashes leave commits in one file's log, and half a transaction in another file.
  local crash=".system kill -KILL \$PPID"
  sqlite3 logged.old "pragma journal_mode = wal; $fill" "$crash" || [[ -s logged.old-wal ]]
  sqlite3 torn.old "$fill; pragma cache_size = 5; begin; update t set v = null" "$crash" || [[ -s torn.old-journal ]]
  for name in backup restored salvaged; do cp logged.old-wal $name-wal; done
  "$wharf" backup 512.db backup
  "$wharf" restore restored backup
  "$wharf" salvage 512.db salvaged
  for name in backup restored salvaged; do refused 26 'not a database' sqlite3 $name 'select 1 from t limit 1'; done
  for name in logged torn; do
    "$wharf" import $name.db $name.old
    same "$(preloaded sqlite3 $name.db 'select count(v) from t; pragma integrity_check' | xargs)" "9001 ok"
  done

  seq 1000 >text
  head -c 20000 4096.old >cut.old
  touch stale-wal
  "$wharf" put keys.db table key value
  refused 2 'holds a SQL database already' "$wharf" import 512.db 4096.old
  refused 6 'is not a SQLite file' "$wharf" import none.db text
  refused 6 'is not a SQLite file' "$wharf" import 512.old 512.db
  refused 3 malformed "$wharf" import none.db cut.old
  refused 1 'no such file' "$wharf" import 512.old none.db
  refused 2 'exists already' "$wharf" export 512.db 4096.old
  refused 2 'stale-wal: exists already' "$wharf" export 512.db stale
  refused 1 'holds no SQL database' "$wharf" export keys.db none.db
  same "$(find . -name 'none*' -o -name '*partial*')" ""
}

strangers() {
  sqlite3 private.old "$fill"
  chmod 600 private.old
  mkdir -m 1777 shared
  install -m 644 /dev/null shared/open.db
  refused 2 'is more open than' "$wharf" import shared/open.db private.old
  ln -s ../victim.db shared/planted.db
  chown -h 65534 shared/planted.db || return 0
  refused 1 "another user's symbolic link" preloaded sqlite3 shared/planted.db "$fill"
  same "$(find . -name 'victim*')" ""
  ln -s ../own.db shared/link.db
  preloaded sqlite3 shared/link.db "$fill"
  same "$("$wharf" tables own.db)" sqlite.pages
}

case $1 in
  strangers) strangers ;;
  loading) loading ;;
  strict) strict ;;
  ruby_threads) ruby_threads ;;
  ruby_handlers) ruby_handlers ;;
  exiting) exiting ;;
  converting) converting ;;
  *) exit 2 ;;
esac
