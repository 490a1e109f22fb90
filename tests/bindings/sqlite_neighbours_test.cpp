// Databases on Wharf beside SQLite's own files, and beside programs that lack the extension.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <fstream>
#include <future>
#include <list>
#include <optional>

#include "bindings/sqlite_fixture.h"
#include "wharf/wharf.h"

static std::string_view pretended_option;

int sqlite3_compileoption_used(const char* zOptName) {
  const auto real = reinterpret_cast<int (*)(const char*)>(dlsym(RTLD_NEXT, "sqlite3_compileoption_used"));
  return zOptName == pretended_option ? 1 : real(zOptName);
}

namespace wharf::test {
namespace {

namespace fs = std::filesystem;
using Neighbours = Sql;

TEST_F(Neighbours, AnOldLogOrJournalOfSqlitesIsSetAside) {
  for (const std::string ending : {"-wal", "-journal"}) {
    const std::string old = dir_.file("old" + ending + ".db");
    const SqlConnection plain(old, "unix");
    if (ending == "-wal") plain.run("pragma journal_mode = wal");
    plain.run("pragma cache_size = 5; create table u(n); begin; insert into u values(zeroblob(99000))");
    fs::copy_file(old + ending, dir_.file() + ending);
    Database::open(dir_.file()).close();
    EXPECT_EQ(code_of(SqlConnection(dir_.file(), "unix"), "select * from u"), SQLITE_NOTADB);
    EXPECT_EQ(connect().number("select count(*) from t"), 1000);
    EXPECT_EQ(fs::file_size(dir_.file() + ending + "-of-sqlite-1"), fs::file_size(old + ending));
  }
}

TEST_F(Neighbours, ALogThatAnOldConnectionFillsLaterIsSetAsideToo) {
  const SqlConnection old(dir_.file("app"), "unix");
  old.run("pragma journal_mode = wal; create table u(n); pragma wal_checkpoint(truncate)");
  fs::rename(dir_.file(), dir_.file("app"));
  SqlConnection(dir_.file("app")).run("update t set n = 1");
  old.run("insert into u values(zeroblob(5000))");
  EXPECT_EQ(code_of(SqlConnection(dir_.file("app"), "unix"), "select * from u"), SQLITE_NOTADB);
}

TEST_F(Neighbours, AJournalThatSqliteHasYetToSyncOrHasSpentIsSetAsideToo) {
  const SqlConnection old(dir_.file("old"), "unix");
  for (const char* work : {"pragma journal_mode = persist; create table u(n); insert into u values(1)",
                           "begin; insert into u values(2)"}) {
    old.run(work);
    fs::copy_file(dir_.file("old-journal"), dir_.file() + "-journal");
    Database::open(dir_.file()).close();
    ASSERT_FALSE(fs::exists(dir_.file() + "-journal")) << work;
  }
}

TEST_F(Neighbours, AnEmptyJournalThatAConnectionMayYetFillIsSetAside) {
  for (const std::string ending : {"-wal", "-journal"}) {
    std::ofstream(dir_.file() + ending).close();
    Database::open(dir_.file()).close();
    EXPECT_FALSE(fs::exists(dir_.file() + ending)) << ending;
  }
}

TEST_F(Neighbours, ANewDatabaseHasTheModeOfItsEmptyFileThatWasSetAside) {
  const std::string path = dir_.file() + "-journal";
  std::ofstream(path).close();
  fs::permissions(path, fs::perms(0600));
  Database::open(dir_.file()).close();
  const mode_t before = umask(022);
  SqlConnection(path).run("create table secrets(n)");
  umask(before);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms(0600));
}

TEST_F(Neighbours, ANewDatabaseOrAFileThatOnlyStartsWithZerosIsNotTakenForSqlites) {
  const std::string lmdb_start = std::string(10, '\0') + "\x08" + std::string(5, '\0') + "\xde\xc0\xef\xbe";
  for (const std::string& content : {std::string(), lmdb_start, std::string(70'000, '\0')}) {
    for (const std::string ending : {"-wal", "-journal"}) {
      std::ofstream(dir_.file() + ending) << content;
      const int creator = ::open((dir_.file() + ending).c_str(), O_RDWR | O_CLOEXEC);
      const struct flock all { .l_type = F_WRLCK };
      EXPECT_TRUE(!content.empty() || fcntl(creator, F_OFD_SETLK, &all) == 0);
      Database::open(dir_.file()).close();
      ::close(creator);
      EXPECT_TRUE(fs::exists(dir_.file() + ending)) << ending << " of " << content.size();
    }
  }
}

TEST_F(Neighbours, AnEmptyFileThatSqliteHasLockedStaysSqlites) {
  const SqlConnection plain(dir_.file("new"), "unix");
  plain.run("begin; create table u(n)");
  EXPECT_THROW(SqlConnection(dir_.file("new")), SqlError);
  EXPECT_EQ(fs::file_size(dir_.file("new")), 0);
}

TEST_F(Neighbours, ASqliteFileThatTakesTheNameKeepsItsCommits) {
  const SqlConnection old = connect();
  SqlConnection(dir_.file("export"), "unix").run("create table t(n)");
  fs::rename(dir_.file("export"), dir_.file());
  sqlite3_vfs_register(sqlite3_vfs_find("wharf"), 1);
  EXPECT_EQ(code_of(connect(), "insert into t values(1)"), SQLITE_OK);
  sqlite3_vfs_register(sqlite3_vfs_find("unix"), 1);
  EXPECT_EQ(code_of(old, "update t set n = 2"), SQLITE_READONLY_DBMOVED);
  EXPECT_EQ(SqlConnection(dir_.file(), "unix").text("select n from t"), "1");
}

TEST_F(Neighbours, AnAttachedFileNeverHasExclusiveLockingOrALogOfSqlites) {
  const std::string attach = "attach 'file:" + dir_.file() + "?vfs=wharf' as ours";
  SqlConnection sql(":memory:", "unix");
  sql.run(attach + "; pragma locking_mode = exclusive; pragma journal_mode = wal; update t set n = 1");
  EXPECT_EQ(sum(), 1000);
  connect(0).run("update t set n = 2");
  EXPECT_EQ(sql.number("select sum(n) from t"), 2000);
  sql.run("detach ours;" + attach + "; select sum(n) from t");
  connect(0).run("update t set n = 3");
  EXPECT_EQ(sql.number("select sum(n) from t"), 3000);
}

TEST_F(Neighbours, ExclusiveLockingThatIsSetDuringATransactionGivesNoOldRows) {
  SqlConnection sql(":memory:", "unix");
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours");
  sql.run("begin; select sum(n) from t; pragma locking_mode = exclusive; commit");
  connect().run("update t set n = 2");
  EXPECT_EQ(sql.number("select sum(n) from t"), 2000);
}

TEST_F(Neighbours, ExclusiveLockingThatIsSetDuringATransactionGivesNoOldFirstPage) {
  int64_t version = 0;
  for (const std::string page_size : {"4096", "512"}) {
    connect().run("pragma page_size = " + page_size + "; vacuum");
    for (const std::string work : {"select sum(n) from t", "update t set n = 1", "pragma ours.user_version",
                                   "select n from t; pragma ours.cache_size = 100"}) {
      SCOPED_TRACE(testing::Message() << page_size << ": " << work);
      SqlConnection sql(":memory:", "unix");
      sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours");
      EXPECT_EQ(sql.number("pragma ours.user_version"), version);
      sql.run("begin; " + work + "; pragma locking_mode = exclusive; rollback");
      connect(0).run("pragma user_version = " + std::to_string(++version));
      EXPECT_EQ(sql.number("pragma ours.user_version"), version);
    }
  }
}

TEST_F(Neighbours, ExclusiveLockingThatWasSetBackGivesNoOldRows) {
  SqlConnection sql(":memory:", "unix");
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours");
  sql.run("begin; select n from t; pragma locking_mode = exclusive; commit");
  sql.run("pragma mmap_size = 0; pragma locking_mode = normal");
  connect().run("update t set n = 2");
  EXPECT_EQ(sql.number("select sum(n) from t"), 2000);
  sql.run(
      "pragma ours.page_size = 1024; vacuum ours; begin; savepoint a; drop table t; rollback to a; commit");
  EXPECT_EQ(sql.text("pragma ours.integrity_check"), "ok");
}

TEST_F(Neighbours, ExclusiveLockingMissesAFileThatWasOnlyEverLockedAfterAnother) {
  SqlConnection sql(":memory:", "unix");
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours");
  sql.run(
      "begin; select * from main.sqlite_master; select n from t; pragma locking_mode = exclusive; commit");
  connect(0).run("pragma user_version = 7");
  EXPECT_EQ(sql.number("pragma ours.user_version"), 7);
}

TEST_F(Neighbours, ExclusiveLockingKeepsNoTurnAfterARollbackDuringAQuery) {
  SqlConnection sql(":memory:", "unix");
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours; begin; update t set n = 1");
  sqlite3_stmt* query = nullptr;
  ASSERT_EQ(sqlite3_prepare_v2(sql.get(), "select n from t", -1, &query, nullptr), SQLITE_OK);
  EXPECT_EQ(sqlite3_step(query), SQLITE_ROW);
  sql.run("pragma locking_mode = exclusive; rollback; pragma locking_mode = exclusive");
  sqlite3_finalize(query);
  connect(0).run("update t set n = n + 2");
  EXPECT_EQ(sql.number("select sum(n) from t"), 2000);
}

// Such a build sets the first flag of the pager as it opens a connection.
TEST_F(Neighbours, ABuildWhoseLockingIsExclusiveByDefaultGivesNoOldRows) {
  pretended_option = "DEFAULT_LOCKING_MODE=1";
  SqlConnection sql(dir_.file());
  char* pager = nullptr;
  std::memcpy(static_cast<void*>(&pager), sqlite3_db_filename(sql.get(), "main") - 4 - sizeof pager,
              sizeof pager);
  pager[sizeof(sqlite3_vfs*)] = 1;
  EXPECT_EQ(sql.number("select sum(n) from t"), 0);
  connect(0).run("update t set n = 1");
  EXPECT_EQ(sql.number("select sum(n) from t"), 1000);
  pretended_option = {};
}

TEST_F(Neighbours, ExclusiveLockingMissesASharedCache) {
  int64_t version = 0;
  for (const std::string meanwhile : {"select 1", "select n from t", "update t set n = 1"}) {
    const std::string name = "file:" + dir_.file() + "?vfs=wharf&cache=shared";
    SqlConnection owner(name), guest(":memory:", "unix");
    owner.run("select n from t; begin;" + meanwhile);
    guest.run("pragma locking_mode = exclusive; attach '" + name + "' as ours");
    owner.run("commit; select n from t");
    connect(0).run("pragma user_version = " + std::to_string(++version));
    EXPECT_EQ(owner.number("pragma user_version"), version) << meanwhile;
    EXPECT_EQ(guest.number("pragma ours.user_version"), version) << meanwhile;
  }
}

TEST_F(Neighbours, CommitsToAnAttachedFileDuringAQueryAreStoredAndCounted) {
  const auto counter = [&] {
    const SqlConnection reader = connect();
    sqlite3_file* file = nullptr;
    sqlite3_file_control(reader.get(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
    char last_byte = 0;
    file->pMethods->xRead(file, &last_byte, 1, 27);
    return last_byte;
  };
  SqlConnection sql(":memory:", "unix");
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours");
  sqlite3_stmt* query = nullptr;
  ASSERT_EQ(sqlite3_prepare_v2(sql.get(), "select n from t", -1, &query, nullptr), SQLITE_OK);
  EXPECT_EQ(sqlite3_step(query), SQLITE_ROW);
  const char first = counter();
  for (int commits = 1; commits <= 3; ++commits) {
    sql.run("update t set n = n + 1 where id = 1; pragma locking_mode = exclusive");
    EXPECT_EQ(sum(), commits);
    EXPECT_EQ(counter(), first + commits);
  }
  sqlite3_finalize(query);
  connect(0).run("update t set n = 2");
  EXPECT_EQ(sql.number("select sum(n) from t"), 2000);
}

TEST_F(Neighbours, AnAutomaticExtensionDoesNotStopAnAttachment) {
  const auto set_up = [](sqlite3* opened, char**, const sqlite3_api_routines*) {
    sqlite3_exec(opened, "pragma journal_mode = off; begin; create table u(n)", nullptr, nullptr, nullptr);
    sqlite3_db_config(opened, SQLITE_DBCONFIG_DEFENSIVE, 1, nullptr);
    const auto judge = [](void*, int action, auto...) {
      return action == SQLITE_PRAGMA ? SQLITE_DENY : SQLITE_OK;
    };
    return sqlite3_set_authorizer(opened, judge, nullptr);
  };
  const auto extension = std::bit_cast<void (*)()>(+set_up);
  sqlite3_auto_extension(extension);
  const SqlConnection sql(":memory:", "unix");
  EXPECT_EQ(code_of(sql, "attach 'file:" + dir_.file() + "?vfs=wharf' as ours; update t set n = 1; commit"),
            SQLITE_OK);
  sqlite3_cancel_auto_extension(extension);
  EXPECT_EQ(sum(), 1000);
}

TEST_F(Neighbours, AnAutomaticExtensionMayAttachAFile) {
  static const std::string attach = "attach 'file:" + dir_.file() + "?cache=shared' as ours; select n from t";
  const auto extension = std::bit_cast<void (*)()>(+[](sqlite3* opened, char**, const sqlite3_api_routines*) {
    return sqlite3_exec(opened, attach.c_str(), nullptr, nullptr, nullptr);
  });
  sqlite3_vfs_register(sqlite3_vfs_find("wharf"), 1);
  sqlite3_auto_extension(extension);
  EXPECT_NO_THROW(SqlConnection(":memory:").run("update t set n = 1"));
  sqlite3_cancel_auto_extension(extension);
  sqlite3_vfs_register(sqlite3_vfs_find("unix"), 1);
  EXPECT_EQ(sum(), 1000);
}

TEST_F(Neighbours, AFailedStatementLeavesNoRowsWithTheJournalOff) {
  const std::string half_fails = "insert into t(id, n) values(2000, 5), (1, 5)";
  SqlConnection sql(":memory:", "unix"), direct = connect();
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours; pragma journal_mode = off");
  direct.run("pragma journal_mode = o");
  for (const SqlConnection* each : {&sql, &direct}) {
    each->run("begin; update t set n = 1");
    EXPECT_EQ(code_of(*each, half_fails), SQLITE_CONSTRAINT_PRIMARYKEY);
    each->run("commit");
    ASSERT_EQ(sum(), 1000);
  }
  sql.run("begin immediate; pragma journal_mode = off");
  EXPECT_EQ(code_of(sql, half_fails), SQLITE_CONSTRAINT_PRIMARYKEY);
  EXPECT_EQ(code_of(sql, "commit"), SQLITE_IOERR_WRITE);
  EXPECT_EQ(sql.number("select sum(n) from t"), 1000);
}

template <auto method>
constexpr auto to_inner_file =
    [](sqlite3_file* file, auto... rest) { return (file[1].pMethods->*method)(file + 1, rest...); };

TEST_F(Neighbours, AProgramsOwnVfsMayWrapOurs) {
  using M = sqlite3_io_methods;
  static constexpr M methods{1,
                             to_inner_file<&M::xClose>,
                             to_inner_file<&M::xRead>,
                             to_inner_file<&M::xWrite>,
                             to_inner_file<&M::xTruncate>,
                             to_inner_file<&M::xSync>,
                             to_inner_file<&M::xFileSize>,
                             to_inner_file<&M::xLock>,
                             to_inner_file<&M::xUnlock>,
                             to_inner_file<&M::xCheckReservedLock>,
                             to_inner_file<&M::xFileControl>,
                             to_inner_file<&M::xSectorSize>,
                             to_inner_file<&M::xDeviceCharacteristics>};
  static sqlite3_vfs* const ours = sqlite3_vfs_find("wharf");
  static sqlite3_vfs wrapper = *ours;
  wrapper.zName = "wrapper";
  wrapper.szOsFile = ours->szOsFile + int{sizeof(sqlite3_file)};
  wrapper.xOpen = [](sqlite3_vfs*, const char* path, sqlite3_file* file, int flags, int* granted) {
    const int code = ours->xOpen(ours, path, file + 1, flags, granted);
    file->pMethods = code == SQLITE_OK ? &methods : nullptr;
    return code;
  };
  sqlite3_vfs_register(&wrapper, 0);
  SqlConnection guest(":memory:", "unix");
  guest.run("pragma locking_mode = exclusive; attach 'file:" + dir_.file() +
            "?vfs=wrapper' as ours; select n from t");
  SqlConnection(dir_.file(), "wrapper").run("update t set n = 1");
  EXPECT_EQ(guest.number("select sum(n) from t"), 1000);
  EXPECT_FALSE(fs::exists(dir_.file() + "-journal"));
}

// That rollback makes SQLite forget its schemas.
TEST_F(Neighbours, ACommitToAttachedFilesSurvivesARollbackToASavepoint) {
  connect().run("analyze");
  SqlConnection(dir_.file("stock")).run("create table moves(n)");
  const SqlConnection sql(dir_.file("plain"), "unix");
  sql.run("create table audit(n); attach 'file:" + dir_.file("stock") + "?vfs=wharf' as stock");
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours");
  sql.run("begin; create temp table scratch(n); insert into audit values(1); insert into moves values(1)");
  sql.run("update t set n = 1; savepoint p; rollback to p; release p; commit");
  EXPECT_EQ(sum(), 1000);
}

// To wait for one file's mutex, SQLite lets go of the others', and so would let a thread into the middle of a lock or commit.
TEST_F(Neighbours, AFileInASharedCacheNeverWaitsForAnotherFilesMutex) {
  for (const std::string vfs : {"wharf", "unix"}) {
    const std::string main = "file:" + dir_.file(vfs) + "?cache=shared";
    const SqlConnection holder(main, vfs.c_str()), sql(main, vfs.c_str());
    holder.run("create table other(n); insert into other values(1)");
    for (const SqlConnection* each : {&holder, &sql})
      each->run("attach 'file:" + dir_.file() + "?vfs=wharf&cache=shared' as ours");
    sqlite3_stmt* query = nullptr;
    ASSERT_EQ(sqlite3_prepare_v2(sql.get(), "select n from t", -1, &query, nullptr), SQLITE_OK);
    std::future<int> step;
    std::function<void()> meanwhile = [&] {
      step = std::async(std::launch::async, sqlite3_step, query);
      EXPECT_EQ(step.wait_for(std::chrono::seconds(30)), std::future_status::ready) << vfs;
    };
    const auto call = [](sqlite3_context* context, int, sqlite3_value**) {
      (*static_cast<std::function<void()>*>(sqlite3_user_data(context)))();
    };
    sqlite3_create_function(holder.get(), "meanwhile", 0, SQLITE_UTF8, &meanwhile, call, nullptr, nullptr);
    holder.run("select meanwhile() from other");
    EXPECT_EQ(step.get(), SQLITE_ROW);
    sqlite3_finalize(query);
  }
}

TEST_F(Neighbours, AWaitForAnAttachedFileEnds) {
  const SqlConnection sql(":memory:", "unix", 20);
  sql.run("attach 'file:" + dir_.file() + "?vfs=wharf' as ours");
  const SqlConnection holder = connect();
  holder.run("begin immediate");
  EXPECT_EQ(code_of(sql, "update t set n = 1"), SQLITE_BUSY);
}

TEST_F(Neighbours, ANewDatabaseHasTheModeThatSqliteGives) {
  const mode_t before = umask(0);
  fs::permissions(dir_.file(), fs::perms(0600));
  const SqlConnection usual(dir_.file("usual"));
  const SqlConnection like("file:" + dir_.file("like") + "?modeof=" + dir_.file());
  umask(before);
  EXPECT_EQ(fs::status(dir_.file("usual")).permissions(), fs::perms(0644));
  EXPECT_EQ(fs::status(dir_.file("like")).permissions(), fs::perms(0600));
}

int code_of_open(const std::string& path) {
  try {
    return code_of(SqlConnection(path), "select sum(n) from t");
  } catch (const SqlError& error) {
    return error.code;
  }
}

// Programs delete a file on SQLITE_NOTADB or SQLITE_CORRUPT.
TEST_F(Neighbours, AFileThatCannotBeOpenedHereIsNotCalledDamaged) {
  const SqlConnection live = connect();
  live.run("update t set n = 1");
  fs::create_hard_link(dir_.file(), dir_.file("link"));
  EXPECT_EQ(code_of_open(dir_.file("link")), SQLITE_CANTOPEN);
  fs::copy_file(dir_.file(), dir_.file("without-log"));
  EXPECT_EQ(code_of_open(dir_.file("without-log")), SQLITE_CANTOPEN);
}

TEST_F(Neighbours, AFileThatCanBeSalvagedIsNotCalledDamaged) {
  std::fstream(dir_.file()).seekp(70) << "damage";
  EXPECT_EQ(code_of_open(dir_.file()), SQLITE_CANTOPEN);
}

TEST_F(Neighbours, TheDefaultVfsDoesNotLeaveAFileThatHasLostItsHeaderToSqlite) {
  EXPECT_TRUE(Child([&] {
                const SqlConnection sql(dir_.file("crashed"));
                sql.run("create table t(n)");
                _exit(0);
              }).succeeds());
  sqlite3_vfs_register(sqlite3_vfs_find("wharf"), 1);
  for (const std::string& path : {dir_.file(), dir_.file("crashed")}) {
    std::fstream(path) << std::string(512, '\0');
    EXPECT_EQ(code_of_open(path), SQLITE_CANTOPEN);
  }
  sqlite3_vfs_register(sqlite3_vfs_find("unix"), 1);
}

TEST_F(Neighbours, TheDefaultVfsLeavesEveryFileThatIsNotWharfsToSqlite) {
  std::ofstream(dir_.file("encrypted")) << std::string(4096, '\x97');
  std::ofstream(dir_.file("half-made")) << std::string(512, '\0');
  sqlite3_vfs_register(sqlite3_vfs_find("wharf"), 1);
  for (const auto& [name, vfs] : {std::pair("encrypted", "unix"), std::pair("half-made", "wharf")}) {
    char* found = nullptr;
    EXPECT_NO_THROW(sqlite3_file_control(SqlConnection(dir_.file(name)).get(), "main", SQLITE_FCNTL_VFSNAME,
                                         static_cast<void*>(&found)));
    EXPECT_STREQ(found, vfs);
    sqlite3_free(found);
  }
  sqlite3_vfs_register(sqlite3_vfs_find("unix"), 1);
}

// What lies around a copy is not what SQLite keeps around its own names.
const char* copy_of(const char* name) {
  static std::list<std::string> copies;
  return name != nullptr ? copies.emplace_back(std::string(64, '\1') + name).c_str() + 64 : nullptr;
}

TEST_F(Neighbours, AWrappingVfsMayPassOnCopiesOfNames) {
  static sqlite3_vfs* const ours = sqlite3_vfs_find("wharf");
  static sqlite3_vfs wrapper = *ours;
  wrapper.zName = "copier";
  wrapper.xOpen = [](sqlite3_vfs*, const char* path, auto... rest) {
    return ours->xOpen(ours, copy_of(path), rest...);
  };
  wrapper.xAccess = [](sqlite3_vfs*, const char* path, auto... rest) {
    return ours->xAccess(ours, copy_of(path), rest...);
  };
  wrapper.xDelete = [](sqlite3_vfs*, const char* path, int syncs) {
    return ours->xDelete(ours, copy_of(path), syncs);
  };
  sqlite3_vfs_register(&wrapper, 0);
  sqlite3_vfs_register(ours, 1);
  SqlConnection(dir_.file("plain"), "unix").run("create table t(n); insert into t values(0)");
  for (const std::string& path : {dir_.file("plain"), dir_.file()}) {
    SqlConnection sql(path, "copier");
    sql.run("update t set n = 1; pragma cache_size = 5; begin; update t set n = 2");
    EXPECT_EQ(fs::exists(path + "-journal"), path != dir_.file());
    sql.run("rollback");
    EXPECT_EQ(sql.number("select max(n) from t"), 1);
  }
  SqlConnection guest(":memory:", "copier");
  guest.run("pragma locking_mode = exclusive; attach '" + dir_.file() + "' as ours; select n from t");
  connect(0).run("update t set n = 3");
  EXPECT_EQ(guest.number("select sum(n) from t"), 3000);
  sqlite3_vfs_register(sqlite3_vfs_find("unix"), 1);
}

TEST_F(Neighbours, AReaderOfAnEmptyFileSeesWhatAWriterLaterStores) {
  std::ofstream(dir_.file("empty")).close();
  SqlConnection reader("file:" + dir_.file("empty") + "?mode=ro");
  reader.run("begin");
  EXPECT_EQ(reader.number("select count(*) from sqlite_master"), 0);
  EXPECT_EQ(fs::file_size(dir_.file("empty")), 0);
  SqlConnection(dir_.file("empty")).run("create table u as select 7");
  EXPECT_EQ(reader.number("select count(*) from sqlite_master"), 0);
  reader.run("commit");
  EXPECT_EQ(reader.number("select * from u"), 7);
}

// To close any descriptor of that file would drop them.
TEST_F(Neighbours, AReaderOfAnEmptyFileThatSqliteFillsLeavesItsLocksAndJournalAlone) {
  const std::string path = dir_.file("empty");
  std::ofstream(path).close();
  std::optional<SqlConnection> reader("file:" + path + "?mode=ro");
  EXPECT_EQ(reader->number("select count(*) from sqlite_master"), 0);
  SqlConnection(path, "unix").run("create table u(n)");
  sqlite3_vfs_register(sqlite3_vfs_find("wharf"), 1);
  const SqlConnection plain(path);
  sqlite3_vfs_register(sqlite3_vfs_find("unix"), 1);
  plain.run("begin; insert into u values(1)");
  EXPECT_TRUE(fs::exists(path + "-journal"));
  EXPECT_EQ(code_of(*reader, "select * from sqlite_master"), SQLITE_IOERR_LOCK);
  reader.reset();
  EXPECT_TRUE(Child([&] {
                struct flock all {
                  .l_type = F_WRLCK
                };
                ASSERT_EQ(fcntl(::open(path.c_str(), O_RDONLY | O_CLOEXEC), F_GETLK, &all), 0);
                EXPECT_NE(all.l_type, F_UNLCK);
              }).succeeds());
}

}  // namespace
}  // namespace wharf::test
