// Lagging standbys of release 0.7.3, whose files have no list of hosts and whose relays kept a note for each fact.
#include <fstream>

#include "fleet.h"
#include "host/glance.h"
#include "host/state_directory.h"
#include "net/tls.h"
#include "refusals.h"
#include "tree/nonces.h"

namespace wharf::cluster::test {
namespace {

namespace fs = std::filesystem;

// In the fixture, sound/ has the primary a and its standbys b and c, all stopped, with the row k = first in the table t.
// replaced/ has b once it had been promoted, and had put k = later.
class LaggingUpgrade : public testing::Test {
 protected:
  LaggingUpgrade() {
    create_key_file(key_);
    for (Site* host : {&a_, &b_, &c_}) {
      take_files(*host, "sound");
      host->relay_options = {"--join", a_.address() + "," + b_.address() + "," + c_.address()};
    }
  }

  // Its notes get this test's addresses.
  void take_files(const Site& host, const char* state) {
    const fs::path folder = fs::path(host.path()).parent_path();
    fs::remove_all(host.state_dir());
    host.remove_database();
    for (const auto& file :
         fs::directory_iterator(fs::path(FIXTURES_FOLDER) / "cluster-of-0.7.3" / state / host.name())) {
      std::string name = file.path().filename();
      fs::copy(file, folder / name.insert(name.find("db"), "yard."), fs::copy_options::recursive);
    }
    for (const Site* other : {&a_, &b_, &c_}) {
      const std::string note = host.state_dir() + "/standby-" + other->name();
      if (fs::exists(note)) std::ofstream(note) << other->address();
    }
  }
  static Finished get(const Site& host, const char* seconds = "120") {
    return run({WHARF_COMMAND, "get", host.path(), "t", "k", "--timeout", seconds});
  }
  static void expect_shut(const Site& host) {
    EXPECT_EQ(get(host, "0.2").status, 4);
    EXPECT_EQ(run({WHARF_COMMAND, "put", host.path(), "t", "k", "stray", "--timeout", "0.2"}).status, 4);
  }

  wharf::test::TempDir directory_;
  std::string key_ = directory_.file("key");
  Site a_{"a", key_};
  Site b_{"b", key_};
  Site c_{"c", key_};
};

TEST_F(LaggingUpgrade, TheClusterGoesOnAfterOneFullStopWithOneRecordAndAList) {
  expect_shut(a_);
  a_.relay_options.clear();
  for (Site* host : {&a_, &b_}) host->start();
  a_.await_status(1, "it waits for c.");
  expect_shut(a_);
  c_.start();
  a_.await_status(0, "c at");
  EXPECT_THAT(get(c_).output, HasSubstr("first"));
  for (Site* host : {&a_, &b_, &c_}) {
    EXPECT_EQ(host->times_logged("copied the database"), 0U);
    for (const char* note : {"has-standbys", "standby-a", "standby-b", "epochs", "followed"})
      EXPECT_FALSE(fs::exists(fs::path(host->state_dir()) / note)) << note;
    host->stop();
  }
  fs::remove_all(a_.state_dir());
  for (Site* host : {&a_, &c_}) host->start();
  a_.await_status(1, "it waits for b.");
}

TEST_F(LaggingUpgrade, CommitsDrawNoncesOnceEveryHostIsKnownToReadThem) {
  for (Site* host : {&a_, &b_, &c_}) host->start();
  a_.await_status(0, "c at");
  Database primary = a_.open();
  wharf::Point last, before;
  Ticket ticket;
  await("a nonce", [&] {
    ticket = primary.update_deferred([](Transaction& each) { each.put(each.create_table("t"), "k", "v"); });
    before = std::exchange(last, primary.point_of(ticket));
    return last.epoch != before.epoch && tree::is_same_epoch(last.epoch, before.epoch);
  });
  Database standby = c_.open();
  EXPECT_EQ(standby.snapshot(Freshness::at_least(ticket)).point(), last);
  EXPECT_FALSE(standby.holds({last.epoch ^ 0x5a5a5a, last.number}));
}

TEST_F(LaggingUpgrade, AReplacedPrimaryIsNotFreedAndFollowsItsSuccessor) {
  take_files(b_, "replaced");
  for (Site* host : {&a_, &c_}) host->start();
  a_.await_status(1, "it waits for b.");
  expect_shut(a_);
  b_.start();
  a_.await_status(0, "primary   b");
  EXPECT_THAT(get(a_).output, HasSubstr("later"));
  b_.await_status(0, "c at");
}

TEST_F(LaggingUpgrade, APrimaryWithNoNotesAsksEveryHostThatItMayJoinAndNeedsOne) {
  fs::remove_all(a_.state_dir());
  const Words join = std::exchange(a_.relay_options, {});
  a_.start();
  a_.await_status(1, "give its relay --join");
  expect_shut(a_);
  a_.stop();
  a_.relay_options = join;
  for (Site* host : {&a_, &c_}) host->start();
  a_.await_status(1, "it waits for " + b_.address() + ".");
  expect_shut(a_);
  b_.start();
  EXPECT_THAT(get(a_).output, HasSubstr("first"));
}

TEST_F(LaggingUpgrade, AStandbyIsPromotedThoughItsPrimaryNeverMadeAList) {
  b_.expect_command({"promote", "--accept-loss"}, 2, "only this host's relay can ask 'a'");
  b_.promote_while_cut_off();
  for (Site* host : {&b_, &c_}) host->start();
  b_.await_status(1, "it waits for a.");
  b_.expect_command({"remove", "a"}, 0, "forgotten");
  EXPECT_THAT(get(c_).output, HasSubstr("first"));
}

// As release 0.7.3 wrote them.
TEST(OldNotes, AreAllKeptInTheRecord) {
  const wharf::test::TempDir directory;
  StateDirectory state_dir(directory.file("db"));
  ASSERT_TRUE(state_dir.try_lock());
  const std::map<std::string, std::string> notes{
      {"host", ""},
      {"etcd", "8c1f\na\na:7420\n/ca file\n\n\nhttp://e1\nhttp://e2\n"},
      {"founder", "7"},
      {"unseated", "8"},
      {"seeks-quorum", ""},
      {"epochs", "5\n8\n"},
      {"yield", "5 100 77 6"},
      {"standby-b", "b:7420"},
      {"skips-roll-call", ""}};
  for (const auto& [name, text] : notes) std::ofstream(state_dir.directory() / name) << text;
  state_dir.claim_name("a", "a:7420");
  EXPECT_EQ(std::distance(fs::directory_iterator(state_dir.directory()), {}), 1);
  // Every later release must read this.
  const std::string text =
      "wharf-host 1\nname a\naddress a:7420\nlist-version 0\nlost-in-version 0\nold-host b b:7420\nold-epoch "
      "5\n"
      "old-epoch 8\nyield 5\nyield 100\nyield 77\nyield 6\nseeks-quorum 1\nsuspended-epoch 8\nfounder-epoch "
      "7\n"
      "etcd-database 8c1f\netcd-ca /ca file\netcd-url http://e1\netcd-url http://e2\nend\n";
  EXPECT_EQ(file_text(state_dir.directory() / "host"), text);
  EXPECT_TRUE(decode_host_record(text) == state_dir.record().get());
  for (size_t size = 0; size < text.size(); ++size)
    EXPECT_THROW(decode_host_record(text.substr(0, size)), Refused);
}

}  // namespace
}  // namespace wharf::cluster::test
