// What is done for the files while nobody commits.
#include <sys/xattr.h>
#include <ucontext.h>

#include <atomic>
#include <fstream>

#include "base/bytes.h"
#include "files/file_header.h"
#include "handle/handle.h"
#include "log/scanner.h"
#include "log/second_copy.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class Idle : public testing::Test {
 protected:
  Idle() { instrumented::always_choose("tend.often"); }
  ~Idle() override {
    instrumented::always_choose(nullptr);
    instrumented::on_step(nullptr);
  }

  void put_each(Database& database, const Rows& rows) const {
    for (const auto& row : rows) put_rows(database, "t", {row});
  }
  LogPosition note() const {
    return read_file_header(platform::File::open(path_, platform::Access::read).value()).value().log_reached;
  }
  bool comes_to_note_everything(Database& database) const {
    return eventually([&] { return number_of(note()) == database.stats().durable; });
  }
  // Waits for a named step that begins after this call.
  static bool comes_to(std::string_view wanted, const std::function<void()>& trigger) {
    const auto seen = std::make_shared<std::atomic<bool>>();
    instrumented::on_step([=](std::string_view step) {
      if (step == wanted) *seen = true;
    });
    trigger();
    return eventually([&] { return seen->load(); });
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string log_ = path_ + "-commits";
  std::string note_file_ = path_ + "-note";
  Rows rows_ = numbered_rows(20, 100);
};

TEST_F(Idle, DamageToTheLastCommitIsReportedWithoutTheSharedFile) {
  crash_after(path_, {}, [&](Database& database) {
    put_each(database, rows_);
    EXPECT_TRUE(comes_to("tend.synced_note", [&] {
      put_rows(database, "t", {{"last", "the last payment"}});
    }));
    EXPECT_TRUE(comes_to_note_everything(database));
  });
  fs::remove(note_file_);
  const size_t last = read_file(log_).rfind("last payment");
  tear_log_at(log_, last, Geometry().segment_bytes);  // which leaves only the note to tell
  EXPECT_THAT([&] { Database::open(path_); }, FailsWith(Errc::incompatible, "its log"));
}

TEST_F(Idle, AWriterThatLeavesNotesItsCommitsForThoseWhoStay) {
  instrumented::always_choose(nullptr);
  Database bystander = Database::open(path_);
  Database writer = Database::open(path_);
  put_each(writer, rows_);
  writer.close();
  EXPECT_EQ(number_of(note()), bystander.stats().durable);
}

TEST_F(Idle, TheNoteOfAWriterThatHasLeftIsSynced) {
  instrumented::always_choose(nullptr);  // or the bystander might be the first to write it
  const Database bystander = Database::open(path_);
  EXPECT_TRUE(comes_to("tend.synced_note", [&] { put_rows(Database::open(path_), "t", rows_); }));
}

TEST_F(Idle, CommitsThatARecoveryFoundAreNoted) {
  instrumented::always_choose(nullptr);
  crash_after(path_, {}, [&](Database& database) { put_each(database, rows_); });
  instrumented::always_choose("tend.often");
  Database reader = Database::open(path_, {.read_only = true});
  EXPECT_TRUE(comes_to_note_everything(reader));
}

TEST_F(Idle, AnEndAtWhichAPowerCutShortenedTheLogIsNotedToo) {
  instrumented::always_choose(nullptr);
  crash_after(path_, {}, [&](Database& database) { put_each(database, rows_); });
  crash_after(path_, {}, [&](Database& database) {
    instrumented::on_step([](std::string_view step) {
      if (step == "flush.before_sync") _exit(0);
    });
    put_rows(database, "t", {{"key", "value"}});
  });
  const uint32_t segment_bytes = Geometry().segment_bytes;
  const LogSurvey survey(platform::File::open(log_, platform::Access::read).value(), segment_bytes,
                         std::nullopt, no_position);
  fs::resize_file(log_,
                  segment_offset(survey.headers.rbegin()->second.segment, segment_bytes) + cache_page_bytes);
  ASSERT_GT(survey.headers.rbegin()->first, generation_of(note()));
  instrumented::always_choose("tend.often");
  Database reader = Database::open(path_, {.read_only = true});
  ASSERT_EQ(generation_of(LogPosition{reader.stats().durable}), survey.headers.rbegin()->first);
  EXPECT_TRUE(comes_to_note_everything(reader));
}

TEST_F(Idle, AReaderKeepsTheTimesOfAFileInUseFresh) {
  crash_after(path_, {}, [&](Database& database) { put_each(database, rows_); });
  Database reader = Database::open(path_, {.read_only = true});
  const auto long_ago = fs::file_time_type::clock::now() - std::chrono::days(30);
  for (const std::string& path : {path_, log_, note_file_}) {
    fs::last_write_time(path, long_ago);
    EXPECT_TRUE(eventually([&] {
      (void)reader.snapshot();
      return fs::last_write_time(path) > long_ago + std::chrono::days(29);
    })) << path;
  }
}

TEST_F(Idle, AClosedFileIsNotTouched) {
  put_rows(Database::open(path_), "t", rows_);
  const auto long_ago = fs::file_time_type::clock::now() - std::chrono::days(30);
  fs::last_write_time(path_, long_ago);
  const auto before = fs::last_write_time(path_);
  Database database = Database::open(path_);
  for (int round = 0; round < 2; ++round)
    ASSERT_TRUE(comes_to("tend.round", [&] { (void)database.begin(); }));
  EXPECT_EQ(fs::last_write_time(path_), before);
}

TEST_F(Idle, TheSideFilesFollowAChangeOfMode) {
  Database::open(path_).close();
  fs::permissions(path_, fs::perms{0644});
  Database database = Database::open(path_);
  put_each(database, rows_);
  fs::permissions(path_, fs::perms{0600});
  for (const std::string& path : {log_, note_file_})
    EXPECT_TRUE(
        eventually([&] { return (fs::status(path).permissions() & fs::perms{0077}) == fs::perms::none; }));
}

// Lets one more user read the file. The mode is the same whoever that is.
bool let_read(const std::string& path, uint32_t user) {
  struct Entry {
    uint16_t tag, rights;
    uint32_t id;
  };
  const struct {
    uint32_t version;
    std::array<Entry, 5> entries;
  } list{2, {{{1, 6, ~0U}, {2, 4, user}, {4, 0, ~0U}, {16, 4, ~0U}, {32, 0, ~0U}}}};
  return setxattr(path.c_str(), "system.posix_acl_access", &list, sizeof list, 0) == 0;
}

std::string access_list_of(const std::string& path) {
  std::string list(256, 0);
  list.resize(
      std::max<ssize_t>(getxattr(path.c_str(), "system.posix_acl_access", list.data(), list.size()), 0));
  return list;
}

// Another process gave the log the wider list, and the main file has since got its old one back.
TEST_F(Idle, TheNextCommitFollowsAnAccessListThatWasChangedAndChangedBack) {
  instrumented::always_choose(nullptr);
  Database::open(path_).close();
  if (!let_read(path_, 61'000)) GTEST_SKIP() << "this file system has no access lists";
  Database database = Database::open(path_);
  for (uint32_t user = 61'001; user < 61'010; ++user) {
    ASSERT_TRUE(let_read(log_, user));
    put_rows(database, "t", {{"after", key_of(user)}});
    EXPECT_THAT(access_list_of(log_),
                testing::Not(testing::HasSubstr(std::string(bytes_of(user).data(), 4))));
  }
}

TEST_F(Idle, EachCommitGivesTheLogTheMainFilesAccessListThoughItHasDoneJustThatBefore) {
  instrumented::always_choose(nullptr);
  Database::open(path_).close();
  if (!let_read(path_, 61'000)) GTEST_SKIP() << "this file system has no access lists";
  Database database = Database::open(path_);
  const std::string wanted = access_list_of(log_);
  for (uint32_t round = 0; round < 10; ++round) {
    ASSERT_TRUE(let_read(log_, 61'001));
    put_rows(database, "t", {{"after", key_of(round)}});
    EXPECT_EQ(access_list_of(log_), wanted);
  }
}

TEST_F(Idle, TheNextCommitFollowsAChangeOfAccessList) {
  instrumented::always_choose(nullptr);
  Database::open(path_).close();
  if (!let_read(path_, 61'000)) GTEST_SKIP() << "this file system has no access lists";
  Database database = Database::open(path_);
  const platform::File main = platform::File::open(path_, platform::Access::read).value();
  for (uint32_t user = 61'001; user < 61'010; ++user) {
    put_rows(database, "t", {{"before", key_of(user)}});
    const platform::FileTime before = main.provenance().changed;  // by a clock that may tick slowly
    ASSERT_TRUE(eventually([&] { return let_read(path_, user) && main.provenance().changed != before; }));
    put_rows(database, "t", {{"after", key_of(user)}});
    const uint32_t shut_out = user - 1;
    EXPECT_THAT(access_list_of(log_),
                testing::Not(testing::HasSubstr(std::string(bytes_of(shut_out).data(), 4))));
  }
}

TEST_F(Idle, ADeadWorkersCommitIsSettledUnasked) {
  Database supervisor = Database::open(path_);
  const Table table = supervisor.table("t");
  const std::unique_ptr<Child> worker = stop_child_at("commit.after_order", [&] {
    put_rows(Database::open(path_), "t", {{"order", "billed"}});
  });
  worker->signal(SIGKILL);
  ASSERT_TRUE(worker->is_killed());
  EXPECT_TRUE(eventually([&] { return supervisor.snapshot().get(table, "order").has_value(); }));
}

TEST_F(Idle, ADeletedLogIsPutBackBeforeACrash) {
  crash_after(path_, {}, [&](Database& database) {
    put_each(database, rows_);
    EXPECT_TRUE(comes_to("tend.copied_log", [&] { fs::remove(log_); }));
    EXPECT_THAT([&] { put_rows(database, "t", {{"late", "refused"}}); }, FailsWith(Errc::incompatible));
  });
  EXPECT_EQ(contents_of(path_), (Contents{{"t", rows_}}));
}

TEST_F(Idle, ADeletedLogIsPutBackByAHandleThatHasDoneNothing) {
  crash_after(path_, {}, [&](Database& /*holder*/) {
    put_rows(Database::open(path_), "t", rows_);
    EXPECT_TRUE(comes_to("tend.copied_log", [&] { fs::remove(log_); }));
  });
  EXPECT_EQ(contents_of(path_), (Contents{{"t", rows_}}));
}

TEST_F(Idle, ADeletedLogIsPutBackByAReadOnlyHandle) {
  crash_after(path_, {}, [&](Database& writer) {
    static std::optional<Database> holder;  // which is to outlast this call
    holder = Database::open(path_, {.read_only = true});
    put_rows(writer, "t", rows_);
    writer.close();
    EXPECT_TRUE(comes_to("tend.copied_log", [&] { fs::remove(log_); }));
  });
  EXPECT_EQ(contents_of(path_), (Contents{{"t", rows_}}));
}

TEST_F(Idle, AnUnfinishedCopyOfTheLogIsRefused) {
  crash_after(path_, {}, [&](Database& database) {
    put_each(database, rows_);
    EXPECT_TRUE(comes_to("tend.copied_log", [&] { fs::remove(log_); }));
  });
  fs::remove(note_file_);
  const std::string log = read_file(log_);
  const size_t cut = log.find(rows_.rbegin()->second.substr(0, 16));
  overwrite(log_, cut, std::string(log.size() - cut, 0));
  EXPECT_THAT([&] { Database::open(path_); }, FailsWith(Errc::incompatible, "its log"));
}

TEST_F(Idle, TheCopyOfADeletedLogGoesAtTheLastClose) {
  Database database = Database::open(path_);
  put_each(database, rows_);
  ASSERT_TRUE(comes_to("tend.copied_log", [&] { fs::remove(log_); }));
  database.close();
  EXPECT_FALSE(fs::exists(log_) || fs::exists(note_file_));
  EXPECT_EQ(contents_of(path_), (Contents{{"t", rows_}}));
}

TEST_F(Idle, ADatabaseOfOneRowTakesLittleDiskAndItsRecoveryReadsLittle) {
  crash_after(path_, {}, [&](Database& database) { put_rows(database, "t", {{"key", "value"}}); });
  const platform::File log = platform::File::open(log_, platform::Access::read).value();
  if (log.bytes_before_last_hole(0, Geometry().segment_bytes) == Geometry().segment_bytes)
    GTEST_SKIP() << "this file system shows no holes";
  EXPECT_LT(log.status().allocated, 1'500'000U);
  const auto bytes_read = [] {
    std::string label;
    uint64_t bytes = 0;
    std::ifstream("/proc/self/io") >> label >> bytes;
    return bytes;
  };
  const uint64_t before = bytes_read();
  const Database database = Database::open(path_);
  EXPECT_LT(bytes_read() - before, 1'000'000U);
}

TEST_F(Idle, TheLogsReserveFollowsADatabaseThatGrowsWithinOneGeneration) {
  Database database = Database::open(path_);
  put_rows(database, "t", {{"key", "value"}});
  put_rows(database, "t", numbered_rows(100, 900));
  constexpr uint64_t copies = 10, bytes_to_overwrite = 100 * 900;
  EXPECT_GT(platform::File::open(log_, platform::Access::read)->status().allocated,
            copies * 2 * bytes_to_overwrite);
}

TEST_F(Idle, InACrowdAFewTendAndTheOthersTakeOverWhenThoseStop) {
  instrumented::always_choose(nullptr);
  const Shared<std::atomic<int>> rounds, rests;
  const auto crowd = idle_child([&](const auto& idle) {
    instrumented::on_step([&](std::string_view step) {
      *rounds += step == "tend.round" ? 1 : 0;
      *rests += step == "tend.rests" ? 1 : 0;
    });
    std::vector<Database> handles;
    while (handles.size() < 60) handles.push_back(Database::open(path_));
    idle();
  });
  ASSERT_TRUE(eventually([&] { return *rests > 50 && *rests > 4 * *rounds; }));
  std::optional<Database> late;
  ASSERT_TRUE(comes_to("tend.rests", [&] { put_rows(late.emplace(Database::open(path_)), "t", rows_); }));
  crowd->signal(SIGSTOP);
  ASSERT_TRUE(crowd->stops());
  EXPECT_TRUE(comes_to("tend.copied_log", [&] { fs::remove(log_); }));
}

class IdleBesideACrowd : public Idle {
 protected:
  void join_as_a_crowd(const auto& idle) {
    std::vector<Database> handles;
    while (handles.size() < 40) handles.push_back(Database::open(path_));
    ASSERT_TRUE(comes_to("tend.rests", [] {}));
    idle();
  }
  // It would rest for an hour if it counted on the alarm.
  Database open_to_rest(const Options& options) {
    instrumented::always_choose("tend.rests_for_good");
    std::optional<Database> last;
    EXPECT_TRUE(
        comes_to("tend.rests", [&] { put_rows(last.emplace(Database::open(path_, options)), "t", rows_); }));
    return std::move(last).value();
  }
  // The crowd has every post until it gets that signal.
  void expect_takeover_after(int signal, const Options& options) {
    instrumented::always_choose(nullptr);
    const auto crowd = idle_child([&](const auto& idle) { join_as_a_crowd(idle); });
    const Database last = open_to_rest(options);
    crowd->signal(signal);
    ASSERT_TRUE(signal == SIGKILL ? crowd->is_killed() : crowd->stops());
    EXPECT_TRUE(comes_to("tend.copied_log", [&] { fs::remove(log_); }));
  }
};

TEST_F(IdleBesideACrowd, TheAlarmEndsALongRestWhenThoseWhoTendArePaused) {
  expect_takeover_after(SIGSTOP, {});
}

TEST_F(IdleBesideACrowd, TheAlarmOutlivesTheProcessThatSetIt) {
  expect_takeover_after(SIGKILL, {});
}

TEST_F(IdleBesideACrowd, AHandleWithNoAlarmTakesNoLongRest) {
  expect_takeover_after(SIGSTOP, {.use_socket = false});
}

TEST_F(IdleBesideACrowd, TheLogsOwnerFollowsAChmodThoughOtherUsersDoTheChores) {
  if (!may_change_user()) GTEST_SKIP() << "becoming another user is not permitted here";
  instrumented::always_choose(nullptr);
  const auto first = idle_child([&](const auto& idle) {
    const Database database = Database::open(path_);
    fs::permissions(fs::path(path_).parent_path(), fs::perms::all);
    fs::permissions(path_, fs::perms{0666});
    put_rows(database, "t", rows_);
    idle();
  });
  const auto guests = idle_child([&](const auto& idle) {
    become_user(4001);
    join_as_a_crowd(idle);
  });
  const Database last = open_to_rest({});
  first->kill();
  fs::permissions(path_, fs::perms{0600});
  EXPECT_TRUE(eventually([&] { return fs::status(log_).permissions() == fs::perms{0600}; }));
}

TEST_F(Idle, AProcessTendsAllItsDatabasesOnOneThreadWhoseDeathCutsEachLivenessFutex) {
  constexpr int count = 6;
  std::vector<std::unique_ptr<Handle>> watchers;
  watchers.reserve(count);
  for (int index = 0; index < count; ++index)
    watchers.push_back(std::make_unique<Handle>(concat(path_, index), Options{}));
  const auto program = idle_child([&](const auto& idle) {
    std::vector<Database> databases;
    databases.reserve(count);
    for (int index = 0; index < count; ++index) databases.push_back(Database::open(concat(path_, index)));
    databases[2].close();
    idle();
  });
  const auto liveness_futex = [&](int index) {
    return static_cast<uint32_t>(watchers[index]->log().region()->committers.seats[0].load());
  };
  for (int index = 0; index < count; ++index)
    EXPECT_EQ(liveness_futex(index), index == 2 ? 0 : liveness_futex(0));
  EXPECT_EQ(liveness_futex(0) & (platform::LivenessFutex::cut | platform::LivenessFutex::untied), 0U);
  program->kill();
  for (int index = 0; index < count; ++index)
    EXPECT_EQ(liveness_futex(index), index == 2 ? 0 : platform::LivenessFutex::cut);
}

TEST_F(Idle, InACrowdALivenessFutexThatTheKernelFailedToCutKeepsNobodyAliveForLong) {
  std::vector<std::unique_ptr<Handle>> crowd;
  while (crowd.size() < 40) crowd.push_back(std::make_unique<Handle>(path_, Options{}));
  const Region& region = crowd[0]->log().region();
  const auto program = idle_child([&](const auto& idle) {
    const Database database = Database::open(path_);
    idle();
  });
  const uint64_t whole = region->committers.seats[0].load();
  const Incarnation its = Incarnation{region.header().session} << 32 | whole >> 32;
  for (int looks = 0; looks < 2000; ++looks) ASSERT_TRUE(region.alive(its));
  program->kill();
  region->committers.seats[0].store(whole);
  EXPECT_TRUE(eventually([&] { return !region.alive(its); }));
  EXPECT_FALSE(region.alive(its));
}

// The sanitizers have threads of their own, or take a main thread that ends for a fault.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
std::unique_ptr<Child> program_that_leaves_main(
    const std::string& path, const Rows& rows, const std::function<void()>& last = [] {}) {
  instrumented::always_choose(nullptr);
  return std::make_unique<Child>([&] {
    auto* database = new Database(Database::open(path));
    const Table table = database->table("t");
    database->wait(database->update_deferred([&](Transaction& txn) { put_all(txn, table, rows); }));
    // The last thread runs this, and it is one of the database's own.
    on_exit(
        [](int /*status*/, void* open) {
          delete static_cast<Database*>(open);
          _exit(0);
        },
        database);
    last();
    // On a stack of its own, so that it unwinds none of the test's.
    std::vector<char> stack(1 << 20);
    ucontext_t context{};
    getcontext(&context);
    context.uc_stack = {.ss_sp = stack.data(), .ss_flags = 0, .ss_size = stack.size()};
    makecontext(
        &context, [] { pthread_exit(nullptr); }, 0);
    setcontext(&context);
  });
}

TEST_F(Idle, AProgramEndsWithItsLastThread) {
  EXPECT_TRUE(program_that_leaves_main(path_, rows_)->succeeds());
  EXPECT_FALSE(fs::exists(log_));
}

// The program fails if an earlier exit handler starts before this one has ended.
void start_a_thread_at_exit() {
  static bool is_running = false;
  std::atexit([] {
    if (is_running) _exit(1);
  });
  std::atexit([] {
    is_running = true;
    unrecorded(
        "only a hang or a crash matters", [] { const platform::Thread thread([] {}); }, Errc::io);
    is_running = false;
  });
}

TEST_F(Idle, TheExitHandlersOfSuchAProgramRunToTheirEnd) {
  EXPECT_TRUE(program_that_leaves_main(path_, rows_, start_a_thread_at_exit)->succeeds());
}

TEST_F(Idle, ALongRestDoesNotKeepSuchAProgramAlive) {
  const auto start_resting = [] {
    static Atomic<uint32_t> never;
    static const auto* const rester =
        new platform::Thread([] { platform::futex_rest(never, 0, 1000 * platform::second); });
    platform::sleep_for(50 * platform::millisecond);
    ASSERT_NE(rester, nullptr);
  };
  EXPECT_TRUE(program_that_leaves_main(path_, rows_, start_resting)->succeeds());
}

TEST_F(Idle, AProgramWithNoMainThreadEndsWhileAnotherCommits) {
  const BusyWriter writer(path_, {}, 1);
  EXPECT_TRUE(program_that_leaves_main(path_, rows_)->succeeds());
}
#endif

}  // namespace
}  // namespace wharf::test
