// Backups that must not be taken for each other's, and files that a backup must not replace.
#include "operations/fixture.h"
#include "ops/backup/backup_format.h"
#include "ops/backup/page_copier.h"
#include "ops/page_runs.h"
#include "replica/copy_receiver.h"
#include "replica/copy_sender.h"
#include "replica/replica.h"
#include "support/handle_of.h"
#include "support/roll_call.h"
#include "wharf/feed.h"

namespace wharf::test {
namespace {

class BackupOrder : public testing::Test {
 protected:
  std::string file(const std::string& name) const { return dir_.file(name); }
  Database open(const std::string& name) const {
    Options options = tiny_options();
    options.local_reads = true;
    return past_roll_call(Database::open(file(name), options));
  }
  void set_day(const std::string& name, const std::string& day) { put_rows(open(name), "t", {{"day", day}}); }
  std::string day_in(const std::string& name) const { return contents_of(open(name).snapshot())["t"]["day"]; }
  BackupInfo back_up(const std::string& name, const std::string& to, const BackupOptions& options = {}) {
    Database database = open(name);
    return backup(database, file(to), options);
  }

  // Changes a backup's header, and seals its frames again.
  void edit_header(const std::string& name, const std::function<void(ops::BackupHeader&)>& edit) {
    std::string bytes = read_file(file(name));
    auto header = load<ops::BackupHeader>(bytes.data());
    edit(header);
    seal(mutable_bytes_of(header), 0);
    store(bytes.data(), header);
    uint64_t seed = header.checksum;
    for (size_t at = sizeof header; at < bytes.size();) {
      seal(MutableBytes(&bytes[at], sizeof(ops::BackupFrame)), seed);
      const auto frame = load<ops::BackupFrame>(&bytes[at]);
      seed = frame.checksum;
      at += sizeof frame + (frame.kind == ops::BackupFrame::stored ? frame.count * header.page_bytes : 0);
    }
    write_file(file(name), bytes);
  }

  void expect_only_this_weeks_increment_fits(bool as_release_0_6) {
    constexpr uint64_t old_number = 2;
    const auto take_full = [&] {
      const BackupInfo full = back_up("db", "monday", {.allow_damage = true});
      if (as_release_0_6)
        edit_header("monday", [](ops::BackupHeader& header) { header.next_since = old_number; });
      return as_release_0_6 ? old_number : full.next_since;
    };
    set_day("db", "first monday");
    const uint64_t since = take_full();
    set_day("db", "first tuesday");
    back_up("db", "tuesday", {.since = since});
    restore({file("monday"), file("tuesday")}, file("first week"));
    EXPECT_EQ(day_in("first week"), "first tuesday");

    set_day("db", "second monday");
    take_full();
    restore({file("monday")}, file("spare"));
    const auto is_refused = FailsWith(Errc::invalid_argument, "out of order");
    EXPECT_THAT([&] { verify_backups({file("monday"), file("tuesday")}); }, is_refused);
    EXPECT_THAT([&] { restore({file("monday"), file("tuesday")}, file("new")); }, is_refused);
    EXPECT_THAT([&] { restore({file("tuesday")}, file("spare")); }, is_refused);
    EXPECT_EQ(day_in("spare"), "second monday");
  }

  TempDir dir_;
};

TEST_F(BackupOrder, LastWeeksIncrementDoesNotFitABackupThatAllowedDamage) {
  expect_only_this_weeks_increment_fits(false);
}

TEST_F(BackupOrder, SuchAChainOfRelease06RestoresWholeAndOnlyInOrder) {
  expect_only_this_weeks_increment_fits(true);
}

// The hosts of a cluster have the same commits at different positions.
TEST_F(BackupOrder, AnOlderBackupWithAHigherPositionDoesNotTakeARestoredCopyBack) {
  set_day("db", "monday");
  const BackupInfo monday = back_up("db", "monday");
  back_up("db", "increment", {.since = monday.position});
  set_day("db", "tuesday");
  const Position position = back_up("db", "tuesday").position;
  restore({file("tuesday")}, file("spare"));
  for (const char* name : {"monday", "increment"}) {
    edit_header(name, [&](ops::BackupHeader& header) { header.position = position + 4096; });
    EXPECT_THAT([&] { restore({file(name)}, file("spare")); }, FailsWith(Errc::invalid_argument)) << name;
  }
  EXPECT_EQ(day_in("spare"), "tuesday");
}

TEST_F(BackupOrder, AnIncrementOnAnotherHostsBackupFromBeforeTheClusterHasEveryCommit) {
  using replica::Confirming;
  put_rows(open("a"), "t", numbered_rows(200, 100));
  fs::copy_file(file("a"), file("b"));
  for (int session = 0; session < 30; ++session) set_day("a", "lone");  // each raises a's positions
  const BackupInfo full = back_up("a", "full");
  for (int session = 0; session < 2; ++session) set_day("a", std::to_string(session));
  {
    const Database a = open("a");
    Database b = open("b");
    replica::Replica a_relay(handle_of(a)), b_relay(handle_of(b));
    b_relay.allow_writes(false);
    a_relay.begin_term(1, Confirming::alone);
    const TempDir home;
    replica::CopyReceiver receiver(home.path(), &handle_of(b),
                                   {b_relay.confirmed(), b.snapshot().point().epoch});
    receiver.take(0, replica::CopySender(handle_of(a), a_relay).read(0, {}, 1 << 24).bytes);
    receiver.install_into(b_relay);
    b_relay.begin_term(2, Confirming::alone);
    put_rows(b, "t", {{"day", "new"}});
    b_relay.leave();
  }
  back_up("b", "increment", {.since = full.next_since});
  restore({file("full"), file("increment")}, file("restored"));
  EXPECT_EQ(day_in("restored"), "new");

  const Database b = open("b");
  const Handle::LanePtr lane = handle_of(b).lane();
  const LogPosition now = lane->pin(Start::durable);
  EXPECT_LE(History(handle_of(b).log().region(), *lane).find(full.point).latest, now);
}

TEST_F(BackupOrder, AChainGoesOnAfterATimeInAClusterButNotFromAnOlderCopy) {
  put_rows(open("a"), "t", numbered_rows(200, 100));
  BackupInfo full;
  {
    Database a = open("a");
    put_rows(a, "t", {{"day", "early"}});
    for (const std::string suffix : {"", "-commits"})
      fs::copy_file(file("a" + suffix), file("older" + suffix));
    put_rows(a, "t", {{"day", "backed up"}});
    full = backup(a, file("full"));
    put_rows(a, "t", {{"day", "late"}});
  }
  for (const std::string name : {"a", "older"}) {
    const Database database = open(name);
    replica::Replica relay(handle_of(database));
    relay.begin_term(1, replica::Confirming::alone);
    relay.leave();
  }
  for (const std::string name : {"a", "older"}) set_day(name, "alone again");
  EXPECT_THAT([&] { back_up("older", "next", {.since = full.next_since}); },
              FailsWith(Errc::invalid_argument, "older copy"));
  EXPECT_GE(back_up("a", "next", {.since = full.next_since}).pages, full.pages);
  restore({file("full")}, file("spare"));
  restore({file("next")}, file("spare"));
  EXPECT_EQ(day_in("spare"), "alone again");
}

TEST_F(BackupOrder, AChainThatBeganInAClusterGoesOnAfterItByItsPoint) {
  set_day("a", "lone");
  fs::copy_file(file("a"), file("older"));
  BackupInfo full;
  for (const std::string name : {"older", "a"}) {
    Database database = open(name);
    replica::Replica relay(handle_of(database));
    relay.begin_term(1, replica::Confirming::alone);
    put_rows(database, "t", {{"day", "in a cluster"}});
    if (name == "a") full = backup(database, file("full"));
    relay.leave();
  }
  for (const std::string name : {"a", "older"}) set_day(name, "alone again");
  const BackupOptions options{.since = full.next_since, .point = full.point};
  EXPECT_THAT([&] { back_up("older", "next", options); }, FailsWith(Errc::invalid_argument, "older copy"));
  back_up("a", "next", options);
  restore({file("full"), file("next")}, file("restored"));
  EXPECT_EQ(day_in("restored"), "alone again");
}

TEST_F(BackupOrder, AHostsIncrementOfEveryPageReplacesARestoredCopyOnlyIfItHasItsCommits) {
  set_day("a", "lone");
  {
    const Database a = open("a");
    replica::Replica(handle_of(a)).begin_term(1, replica::Confirming::alone);
  }
  fs::copy_file(file("a"), file("b"));
  set_day("a", "paid");
  const BackupInfo full = back_up("a", "full");
  restore({file("full")}, file("spare"));
  for (int session = 0; session < 3; ++session) {
    back_up("b", "behind", {.since = full.next_since});
    EXPECT_THAT([&] { restore({file("behind")}, file("spare")); },
                FailsWith(Errc::invalid_argument, "lacks"));
    set_day("b", "unpaid");
  }
  EXPECT_EQ(day_in("spare"), "paid");
  restore({file("full"), file("behind")}, file("restored"));
  EXPECT_EQ(day_in("restored"), "unpaid");

  set_day("a", "shipped");
  back_up("a", "ahead", {.since = full.next_since});
  restore({file("ahead")}, file("spare"));
  EXPECT_EQ(day_in("spare"), "shipped");
}

TEST_F(BackupOrder, ABackupOfAnUndoneHistoryFollowsNoLaterOne) {
  set_day("db", "monday");
  const uint64_t since = back_up("db", "monday", {.allow_damage = true}).next_since;  // asks for every page
  fs::copy_file(file("db"), file("copy"));
  for (int session = 0; session < 40; ++session) set_day("db", concat("undone ", session));
  back_up("db", "undone full");
  back_up("db", "undone increment", {.since = since});
  fs::rename(file("copy"), file("db"));
  set_day("db", "tuesday");
  back_up("db", "tuesday", {.since = since});
  restore({file("monday"), file("tuesday")}, file("spare"));

  const auto is_refused = FailsWith(Errc::invalid_argument);
  const std::vector<fs::path> misordered{file("monday"), file("tuesday"), file("undone increment")};
  EXPECT_THAT([&] { verify_backups(misordered); }, is_refused);
  EXPECT_THAT([&] { restore(misordered, file("new")); }, is_refused);
  for (const char* name : {"undone full", "undone increment"})
    EXPECT_THAT([&] { restore({file(name)}, file("spare")); }, is_refused) << name;
  EXPECT_EQ(day_in("spare"), "tuesday");

  for (const uint64_t base : {since, uint64_t{0}}) {
    set_day("db", std::to_string(base));
    back_up("db", "later", {.since = base});
    restore({file("later")}, file("spare"));
    EXPECT_EQ(day_in("spare"), std::to_string(base));
  }
}

TEST_F(BackupOrder, AnotherHostsIncrementReplacesNoLinkOfItsChain) {
  set_day("a", "sunday");
  fs::copy_file(file("a"), file("b"));
  for (int session = 0; session < 40; ++session) set_day("a", std::to_string(session));
  uint64_t since = 0;
  for (const char* day : {"monday", "tuesday", "wednesday"}) {
    set_day("a", day);
    since = back_up("a", day, {.since = since}).next_since;
  }
  Database b = open("b");
  replica::Replica relay(handle_of(b));
  relay.begin_term(1, replica::Confirming::alone);
  EXPECT_THAT([&] { backup(b, file("tuesday"), {.since = since}); },
              FailsWith(Errc::invalid_argument, "builds on"));
}

TEST_F(BackupOrder, ARestoredCopyTakesIncrementsAfterACheckpoint) {
  Database database = open("db");
  enable_feed(database, {},
              {.keep_age = std::chrono::milliseconds(1), .keep_bytes = {}});  // which leaves cleanup to do
  set_day("db", "monday");
  const uint64_t since = back_up("db", "monday", {.with_feed = true}).next_since;
  set_day("db", "tuesday");
  back_up("db", "tuesday", {.since = since, .with_feed = true});
  restore({file("monday")}, file("spare"));
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  open("spare").checkpoint();
  restore({file("tuesday")}, file("spare"));
  EXPECT_EQ(day_in("spare"), "tuesday");
}

TEST_F(BackupOrder, ARestoredCopyEndsOnlyWithACommit) {
  set_day("db", "monday");
  const uint64_t since = back_up("db", "monday").next_since;
  set_day("db", "tuesday");
  back_up("db", "tuesday", {.since = since});
  for (const std::string name : {"spare", "written"}) {
    restore({file("monday")}, file(name));
    if (name == "written") set_day(name, "holiday");
    Database database = open(name);
    compact(database);
  }
  restore({file("tuesday")}, file("spare"));
  EXPECT_EQ(day_in("spare"), "tuesday");
  EXPECT_THROW(restore({file("tuesday")}, file("written")), Error);
  EXPECT_THROW(restore({file("monday"), file("tuesday")}, file("written")), Error);
  EXPECT_EQ(day_in("written"), "holiday");
}

TEST_F(BackupOrder, ABackupAllowsDamageAfterAnotherDamagedTableWasDropped) {
  for (const std::string table : {"dropped", "kept"}) {
    Rows rows = numbered_rows(200, 50);
    rows["large"] = std::string(5000, 'x');
    rows[key_of(100)] = "to be damaged";
    put_rows(open("db"), table, rows);
  }
  spoil_every(file("db"), "to be damaged");
  Database database = open("db");
  database.update([](Transaction& txn) { txn.drop_table(txn.create_table("dropped")); });
  database.checkpoint();
  EXPECT_NE(back_up("db", "damaged", {.allow_damage = true}).lost_pages, 0U);
}

TEST_F(BackupOrder, ABaseThatWasCutShortGivesNoTokenForAnIncrement) {
  put_rows(open("db"), "t", numbered_rows(50, 100));
  back_up("db", "full");
  for (uint64_t size = fs::file_size(file("full")) - 1; size > 100; --size) {
    fs::resize_file(file("full"), size);
    ASSERT_THAT([&] { describe_backup(file("full")); }, FailsWith(Errc::corrupt, "incomplete")) << size;
  }
}

TEST_F(BackupOrder, ADatabaseThatGetsTheTargetsNameAtTheLastMomentIsKept) {
  set_day("db", "monday");
  back_up("db", "monday");
  for (const bool restores : {false, true}) {
    fs::remove(file("target"));
    write_file(file("target"), "");
    const std::unique_ptr<Child> child = stop_child_at("pending_file.replaces", [&] {
      EXPECT_THAT([&] { restores ? restore({file("monday")}, file("target")) : back_up("db", "target"); },
                  FailsWith(Errc::invalid_argument));
    });
    set_day("other", "another database's");
    fs::rename(file("other"), file("target"));
    child->resume();
    EXPECT_TRUE(child->succeeds());
    EXPECT_EQ(day_in("target"), "another database's");
    EXPECT_FALSE(fs::exists(file("target.wharf-partial")));
  }
}

TEST_F(BackupOrder, OneThatIsKilledAfterItsExchangeLeavesOnlyTheReplacedFileToBeRemoved) {
  set_day("db", "monday");
  const auto others = [&] {
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(fs::path(file("db")).parent_path())) {
      if (entry.path().filename().string().starts_with("target.")) names.push_back(entry.path());
    }
    return names;
  };
  for (const bool is_moved : {false, true}) {
    back_up("db", "target");
    set_day("other", "another database's");
    const std::string bytes = read_file(file("other"));
    Child child([&] {
      instrumented::on_step([&](std::string_view step) {
        if (is_moved && step == "pending_file.replaces") fs::rename(file("other"), file("target"));
        if (step == "pending_file.exchanged") _exit(0);
      });
      back_up("db", "target");
    });
    ASSERT_TRUE(child.succeeds());
    ASSERT_EQ(others().size(), 1U);
    back_up("db", "target");
    ASSERT_EQ(others().size(), is_moved ? 1U : 0U);
    EXPECT_TRUE(!is_moved || read_file(others().front()) == bytes);
  }
}

// Fails `count` reads in a row.
class FailingPages final : public PageReader {
 public:
  FailingPages(PageReader& pages, int first, int count)
      : PageReader(pages.body_bytes(), pages.path()), pages_(pages), past_(-first), count_(count) {}

  PageRef read(PageId id) override {
    if (++past_ > 0 && past_ <= count_) fail(Errc::io, path(), "cannot read");
    return pages_.read(id);
  }
  void prefetch(PageId /*first*/, uint32_t /*count*/) override {}
  void read_into(PageId id, MutableBytes body) override { pages_.read_into(id, body); }
  bool has_failed() const { return past_ > 0; }

 private:
  PageReader& pages_;
  int past_, count_;
};

TEST_F(BackupOrder, ABackupThatAllowsDamageAndLosesNoPageHoldsNoErasedValue) {
  Database database = open("db");
  Rows rows = numbered_rows(60, 40);
  for (uint64_t row = 0; row < 60; row += 5) rows[key_of(row)] = "SECRET" + std::string(30, '.');
  put_rows(database, "t", rows);
  database.update([](Transaction& txn) {
    for (uint64_t row = 0; row < 60; row += 5) txn.erase(txn.create_table("t"), key_of(row));
  });
  const Handle::LanePtr lane = handle_of(database).lane();
  lane->pin(Start::durable);
  for (const int count : {1, 3}) {
    for (int first = 0;; ++first) {
      FailingPages pages(*lane, first, count);
      std::string bytes;
      const WriteBytes output = [&](Bytes more) { bytes += more; };
      ops::BackupWriter writer(output, {}, {});
      ops::Meter meter(file("db"), full_speed);
      ops::Omissions omissions;
      const auto copy = [&] { copy_all_pages(pages, tree::runs_in_use(*lane), writer, meter, &omissions); };
      if (!caught(copy, Errc::io) && writer.finish().lost_pages == 0) {
        ASSERT_EQ(bytes.find("SECRET"), std::string::npos) << count << " from " << first;
      }
      if (!pages.has_failed()) break;
    }
  }
}

}  // namespace
}  // namespace wharf::test
