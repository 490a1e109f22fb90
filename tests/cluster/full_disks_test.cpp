// Clusters whose standbys have less room than their primary, through the programs that users run.
#include <sys/mount.h>

#include "base/fail.h"
#include "fleet.h"
#include "refusals.h"
#include "wharf/operations.h"

namespace wharf::cluster::test {
namespace {

using namespace std::chrono_literals;

class FullDisks : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0)
      GTEST_SKIP() << "this needs the right to mount";
    for (const Site* host : {&b_, &c_})
      ASSERT_EQ(mount("none", folder_of(*host).c_str(), "tmpfs", 0, "size=100m,mode=700"), 0);
    for (Site* host : {&a_, &b_, &c_}) host->relay_options = {"--join", a_.address()};
  }
  void TearDown() override {
    for (const Site* host : {&b_, &c_}) umount2(folder_of(*host).c_str(), MNT_DETACH);
  }

  static std::string folder_of(const Site& host) { return std::filesystem::path(host.path()).parent_path(); }

  // More than the standbys have room for.
  void load() {
    for (int batch = 0; batch < 240; ++batch) {
      primary_.update([&](Transaction& each) {
        for (int row = 0; row < 500; ++row)
          each.put(rows_, std::to_string(1'000'000 + batch * 500 + row), std::string(1000, 'x'));
      });
    }
  }

  void expect_quorum_to_refuse_growth_and_go_on(const char* kept_key);

  wharf::test::TempDir directory_;
  std::string key_ = directory_.file("key");
  Site a_{"a", key_};
  Site b_{"b", key_};
  Site c_{"c", key_};
  Database primary_ = Database::open(a_.path(), {.timeout = 40s});
  Table rows_ = primary_.table("rows");
};

void FullDisks::expect_quorum_to_refuse_growth_and_go_on(const char* kept_key) {
  const EtcdServer etcd;
  a_.expect_command({"init", "--key-out", key_, "--etcd", etcd.options().endpoints.front()}, 0,
                    "is a primary now");
  for (Site* host : {&a_, &b_, &c_}) {
    host->relay_options.insert(host->relay_options.end(),
                               {"--failover-after", "10"});  // so that 'a' stays the primary
    host->start();
  }
  a_.await_status(0, "voters    a, b, c");
  const std::optional<Error> refusal = caught([&] { load(); }, Errc::no_space);
  ASSERT_THAT(refusal.value().what(), HasSubstr("too few of its quorum's hosts have room"));
  a_.await_status(1, "too few voters have room");

  primary_.update([&](Transaction& each) { each.erase(rows_, "1000000"); });
  for (const Site* host : {&a_, &b_, &c_}) {
    Snapshot snapshot = host->open().snapshot();
    const Table rows = snapshot.find_table("rows").value();
    EXPECT_FALSE(snapshot.get(rows, "1000000"));
    EXPECT_TRUE(snapshot.get(rows, kept_key));
  }
}

TEST_F(FullDisks, AQuorumRefusesToOutgrowMostVotersAndGoesOn) {
  expect_quorum_to_refuse_growth_and_go_on("1020000");
}

TEST_F(FullDisks, AQuorumDoesSoWhereTheLogTakesOverHalfOfADisk) {
  for (const Site* host : {&b_, &c_})
    ASSERT_EQ(mount("none", folder_of(*host).c_str(), "tmpfs", MS_REMOUNT, "size=64m"), 0);
  expect_quorum_to_refuse_growth_and_go_on("1000001");
}

TEST_F(FullDisks, AQuorumAnswersReadsThoughMostDisksFillWhileCommitsAreOnTheirWay) {
  const EtcdServer etcd;
  a_.expect_command({"init", "--key-out", key_, "--etcd", etcd.options().endpoints.front()}, 0,
                    "is a primary now");
  for (Site* host : {&a_, &b_, &c_}) {
    host->relay_options.insert(host->relay_options.end(), {"--failover-after", "20"});
    host->start();
  }
  a_.await_status(0, "voters    a, b, c");
  for (Site* host : {&b_, &c_}) host->signal(SIGSTOP);
  std::vector<Ticket> tickets;
  const auto write = [&](Transaction& each, size_t row) {
    each.put(rows_, std::to_string(row), std::string(100'000, 'x'));
  };
  if (caught([&] { primary_.update_many(130, write, tickets); }, Errc::busy))
    GTEST_SKIP() << "the primary took a second for these commits, and so noticed that nobody answers";
  for (Site* host : {&b_, &c_}) {
    ASSERT_NE(run({"/bin/cp", "/dev/zero", folder_of(*host) + "/junk"}).status, 0);
    host->signal(SIGCONT);
  }
  for (Site* host : {&b_, &c_}) host->await_log("refused 'a'");
  // One standby may have stored more than the other, which then rightly waits for those commits.
  const auto answers = [](const Site* host) {
    return !caught([&] { (void)Database::open(host->path(), {.timeout = 1s}).snapshot(); }, Errc::busy);
  };
  await("a standby to answer", [&] { return answers(&b_) || answers(&c_); });
  std::filesystem::remove(folder_of(b_) + "/junk");
  primary_.wait(tickets.back());
}

TEST_F(FullDisks, APrimaryIsPromotedAgainWithNoRoomToNoteItsTerm) {
  Database program = Database::open(b_.path());
  program.table("rows");
  b_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  ASSERT_NE(run({"/bin/cp", "/dev/zero", folder_of(b_) + "/junk"}).status, 0);
  b_.expect_command({"promote", "--accept-loss"}, 0, "is the primary already");
}

TEST_F(FullDisks, AStandbyWithNoRoomForItsCopyHoldsNoSnapshotOnThePrimary) {
  load();
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  a_.start();
  b_.start();
  a_.await_log("No space left");
  primary_.update([&](Transaction& each) { each.drop_table(rows_); });
  compact(primary_, {.snapshot_wait = 40s});
}

}  // namespace
}  // namespace wharf::cluster::test
