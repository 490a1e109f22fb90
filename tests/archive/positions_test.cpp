// Databases whose positions are high, and whose pages hold the positions of other files.
#include "api/state.h"
#include "files/file_header.h"
#include "fixture.h"
#include "formats/points.h"
#include "history/tokens.h"
#include "replica/copy_receiver.h"
#include "replica/copy_sender.h"
#include "wharf/operations.h"

namespace wharf::archive::test {
namespace {

constexpr Generation far = Generation{1} << 30;  // further than a restore skips
constexpr Generation first_token = generation_of(LogPosition{token_bit});

void change_closed_mark(const std::string& path, const std::function<void(ClosedMark&)>& change) {
  const platform::File file =
      platform::File::open(platform::resolve_path(path), platform::Access::write).value();
  FileHeader header = read_file_header(file).value();
  ASSERT_FALSE(header.needs_log());
  change(header.closed);
  write_closed_mark(file, header.identity.database_id, header.closed);
}

// As if many sessions had passed.
void age(const std::string& path, Generation generation) {
  change_closed_mark(path, [&](ClosedMark& mark) { mark.floor = start_of(generation); });
}

Handle& handle_of(Database& database) {
  return Database::State::engine_behind(database).handle();
}

void put(Database& database, const std::string& value) {
  database.update([&](Transaction& change) { change.put(change.create_table("plain"), "key", value); });
}

void load(Database& database, const std::string& table, const std::function<void()>& meanwhile) {
  BulkLoader loader = database.bulk_load(database.table(table));
  for (int row = 1000; row < 4000; ++row) loader.append(std::to_string(row), std::string(300, 'v'));
  meanwhile();
  loader.commit();
}

uint64_t rows_of(Database database) {
  Snapshot snapshot = database.snapshot();
  return digest_of_rows(snapshot);
}

class Positions : public Archive {
 protected:
  void age_to(Generation generation) {
    database();
    database_.reset();
    age(path_, generation);
    database_.emplace(Database::open(path_));
  }

  void expect_chain_restores(Database& database, const BackupInfo& base) {
    const std::string copy = directory_.file("copy.db");
    backup(database, increment_, {.since = base.next_since});
    wharf::restore({full_, increment_}, copy, {.replace = true});
    EXPECT_EQ(rows_of(Database::open(copy)), rows_of(database));
    fs::remove(full_);
    fs::remove(increment_);
  }

  // The second host takes the first one's pages, whose positions are far above its own, and goes on alone.
  std::string former_standby() {
    put(database(), "shared");
    database_.reset();
    std::string path = directory_.file("standby.db");
    fs::copy_file(path_, path);
    age(path_, far);
    Database first = Database::open(path_), second = Database::open(path, {.local_reads = true});
    load(first, "earlier", [] {});
    for (int commit = 0; commit < 300; ++commit) put(first, std::to_string(commit));
    replica::Replica from(handle_of(first)), to(handle_of(second));
    to.allow_writes(false);
    from.begin_term(1, replica::Confirming::alone);
    const TempDir home;
    replica::CopyReceiver receiver(home.path(), &handle_of(second),
                                   {to.confirmed(), second.snapshot().point().epoch});
    receiver.take(0, replica::CopySender(handle_of(first), from).read(0, {}, 1 << 24).bytes);
    receiver.install_into(to);
    to.begin_term(2, replica::Confirming::alone);
    put(second, "promoted");
    to.leave();
    return path;
  }

  std::string full_ = directory_.file("full.bak"), increment_ = directory_.file("increment.bak");
};

TEST_F(Positions, OfAnotherHostCostNoIncrementThePagesOfABulkLoad) {
  Database alone = Database::open(former_standby());
  BackupInfo base;
  load(alone, "later", [&] { base = backup(alone, full_); });
  expect_chain_restores(alone, base);
}

TEST_F(Positions, OfAnotherHostRefuseNoIncrement) {
  Database alone = Database::open(former_standby());
  put(alone, "monday");
  const BackupInfo base = backup(alone, full_);
  put(alone, "tuesday");
  expect_chain_restores(alone, base);
}

TEST_F(Positions, OfADatabaseFromAnArchiveLieAboveThoseOfItsLog) {
  put(database(), "first");
  take_base();
  for (int session = 0; session < 100; ++session) {  // each skips, since the log is kept
    database_.reset();
    put(database_.emplace(Database::open(path_)), std::to_string(session));
  }
  load(database(), "earlier", [] {});
  const State last(database());
  Relay(path_, place_).stop();
  expect_restores("latest", last);

  Database restored = Database::open(restored_);
  EXPECT_GT(restored.snapshot().position(), last.position);
  expect_chain_restores(restored, backup(restored, full_));
  BackupInfo base;
  load(restored, "later", [&] { base = backup(restored, full_); });
  expect_chain_restores(restored, base);
  EXPECT_TRUE(restored.holds(cli::parse_point(last.point)));
}

// Release 0.8 could leave a database from an archive so.
TEST_F(Positions, ThatEndAnEpochBeforeItsBeginningLoseNoPoint) {
  age_to(far);
  const Point point = cli::parse_point(write().point);
  database_.reset();
  change_closed_mark(path_, [](ClosedMark& mark) { mark.history_end.position = start_of(far / 2); });
  Database restored = Database::open(path_);
  put(restored, "own");
  EXPECT_TRUE(restored.holds(point));
}

TEST_F(Positions, PastTheLastSkipAreArchivedAndRestored) {
  age_to(last_to_skip + 1);
  write();
  take_base();
  const State last = write();
  Relay(path_, place_).stop();
  expect_restores(last);
  EXPECT_LT(Database::open(restored_).snapshot().position(), last.position + number_of(start_of(16)));
}

TEST_F(Positions, PastTheLastSkipShowWhetherARestoredDatabaseWasWritten) {
  age_to(last_to_skip + 1);
  const State good = write();
  take_base();
  write(20);
  take_base();
  write(5);
  backup(database(), full_);
  database_.reset();
  expect_command({"restore", path_, "--replace", "--archive", place_, "--until", good.point}, 0);
  const State mended = write();
  take_base();
  database_.reset();
  path_ = directory_.file("audit.db");
  wharf::restore({full_}, path_);
  take_base();
  expect_command(restoring("latest"), 2, mended.point);
}

TEST_F(Positions, AndCommitNumbersThatAreVeryHighStillNameACommitToRestore) {
  put(database(), "first");
  database_.reset();
  change_closed_mark(path_, [](ClosedMark& mark) { mark.history_end.commit = token_long_number; });
  age(path_, first_token + far);
  take_base();
  const Table table = database().table("plain");
  const Ticket ticket =
      database().update_deferred([&](Transaction& change) { change.put(table, "key", "wanted"); });
  const State wanted(database());
  write();
  Relay(path_, place_).stop();
  expect_restores(std::to_string(ticket.token), wanted);
  expect_restores("position:" + std::to_string(wanted.position), wanted);
}

TEST_F(Positions, AreNotUsedUpByRestores) {
  age_to(first_token - 1000);
  for (int round = 0; round < 10; ++round) {
    put(database(), std::to_string(round));
    const Position before = backup(database(), full_).position;
    database_.reset();
    wharf::restore({full_}, path_, {.replace = true});
    fs::remove(full_);
    const Position after = database_.emplace(Database::open(path_)).snapshot().position();
    EXPECT_GT(after, before);
    EXPECT_FALSE(is_token(after));
  }
}

}  // namespace
}  // namespace wharf::archive::test
