// A machine that is rolled back with its memory. Here a paused program keeps the session, and its files and shared memory
// are put back under it.
#include <set>

#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/vm_generation.h"

namespace wharf::test {
namespace {

class Rollback : public testing::Test {
 protected:
  ~Rollback() override { calls.date_shift = 0; }

  Database open() const { return Database::open(path_, tiny_options()); }
  static Ticket commit(Database database, const std::string& key) {
    return database.update_deferred(
        [&](Transaction& change) { change.put(change.create_table("t"), key, "v"); });
  }
  static uint64_t tag_of_commit(Database database) {
    return database.point_of(commit(database, "any")).epoch;
  }

  const TempDir dir_;
  const std::string path_ = dir_.file();
};

TEST_F(Rollback, NothingOfTheUndoneTimeIsConfirmedOnceTheClockHasBeenSet) {
  Child program([&] {
    Database database = open();
    database.table("t");
    raise(SIGSTOP);
  });
  ASSERT_TRUE(program.stops());
  const Ticket kept = commit(open(), "kept");
  std::map<std::string, std::string> image;
  for (const std::string& file : {path_, path_ + "-commits", path_ + "-note"}) image[file] = read_file(file);
  for (const auto& entry : fs::directory_iterator("/proc/" + std::to_string(program.id()) + "/fd")) {
    if (fs::read_symlink(entry).string().starts_with("/memfd:"))
      image[entry.path()] = read_file(entry.path());
  }

  const TempDir elsewhere;
  Database before = open();
  const Ticket undone = commit(before, "undone");
  before.wait(undone);
  const Point undone_point = before.point_of(undone);
  const uint64_t since = backup(before, elsewhere.file("full"), {.pace = full_speed}).next_since;
  before.close();
  for (const auto& [file, bytes] : image) overwrite(file, 0, bytes);
  calls.date_shift = 3600;

  Database after = open();
  const Ticket other = commit(after, "other");
  ASSERT_EQ(after.point_of(other).number, undone_point.number);
  after.wait(commit(after, "later"));
  ASSERT_FALSE(contents_of(after.snapshot())["t"].contains("undone"));
  EXPECT_THAT([&] { after.wait({undone.token}); }, FailsWith(Errc::outcome_unknown, "not recovered"));
  EXPECT_FALSE(after.holds(undone_point));
  EXPECT_THAT([&] { backup(after, elsewhere.file("next"), {.since = since}); },
              FailsWith(Errc::invalid_argument, "older copy"));
  for (const Ticket ticket : {kept, other}) EXPECT_TRUE(after.poll({ticket.token}));
}

TEST_F(Rollback, AClockThatIsOnlySetLosesNoTicketAndNoBackup) {
  const TempDir elsewhere;
  std::vector<Ticket> tickets;
  std::vector<fs::path> backups;
  std::set<uint64_t> tags;
  Database database = open();
  for (uint64_t step = 0, since = 0; step < 6; ++step) {
    calls.date_shift = step % 2 == 0 ? 0 : -60;
    tickets.push_back(commit(database, key_of(step)));
    tags.insert(database.point_of(tickets.back()).epoch);
    if (step % 3 != 2) continue;
    database.wait(tickets.back());
    EXPECT_EQ(database.snapshot().point(), database.point_of(tickets.back()));
    backups.emplace_back(elsewhere.file(std::to_string(step)));
    since = backup(database, backups.back(), {.since = since, .pace = full_speed}).next_since;
  }
  EXPECT_EQ(tags.size(), tickets.size());
  EXPECT_NO_THROW(verify_backups(backups));
  for (int session = 0; session < 2; ++session) {
    for (const Ticket ticket : tickets) {
      EXPECT_TRUE(database.poll({ticket.token}));
      EXPECT_TRUE(database.holds(database.point_of(ticket)));
    }
    database.close();
    database = open();
  }
}

// As when one of them runs under libfaketime.
TEST_F(Rollback, ProgramsThatDisagreeOnTheDateDoNotBeginAnEpochWithEachCommit) {
  const Database first = open(), second = open();
  std::set<uint64_t> tags;
  for (int turn = 0; turn < 40; ++turn) {
    calls.date_shift = turn % 2 == 0 ? 0 : 3600;
    tags.insert(tag_of_commit(turn % 2 == 0 ? first : second));
  }
  EXPECT_LT(tags.size(), 10U);
}

// It comes from a structure that the kernel does not promise to keep, where a random word would be a wrong guess.
TEST(VmGeneration, TheCountOfReseedsIsTheSameForAllWhoAsk) {
  std::vector<platform::ReseedCounter> counters(200);  // so some lie across the end of a page
  const uint64_t first = counters[0].read();
  if (first == 0) GTEST_SKIP() << "this machine shows none";
  for (platform::ReseedCounter& counter : counters) {
    const uint64_t count = counter.read();
    EXPECT_GE(count, first);
    EXPECT_LE(count, counters[0].read());
  }
}

}  // namespace
}  // namespace wharf::test
