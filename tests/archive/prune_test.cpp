#include <mutex>

#include "archive/restore.h"
#include "archive/upkeep.h"
#include "fixture.h"

namespace wharf::archive::test {
namespace {

class Pruning : public Archive {
 protected:
  // Two states follow each of three bases.
  Pruning() {
    write(20);
    for (int round = 0; round < 3; ++round) {
      take_base();
      states_.push_back(write(5));
      states_.push_back(write(5));
    }
    Relay(path_, place_).stop();
    store_ = open_store({place_});
  }

  bool is_stored(const std::string& secret) const {
    return std::ranges::any_of(files_in(""), [&](const std::string& file) {
      return get_object(*store_, file.substr(place_.size() + 1)).find(secret) != std::string::npos;
    });
  }

  std::vector<State> states_;
  std::unique_ptr<Store> store_;
};

TEST_F(Pruning, KeepsThePeriodAndAlwaysTheLatest) {
  const std::vector<std::string> files = files_in("");
  expect_command({"archive", "prune", place_, "--keep", "1h"}, 0, "removed 0 objects");
  expect_command({"archive", "prune", place_, "--keep", "0s", "--dry-run"}, 0, "would remove");
  expect_command({"archive", "prune", place_, "--keep", "7"}, 2, "is not a length of time");
  expect_command({"archive", "prune", place_, "--since", ""}, 2);
  expect_command({"archive", "prune", place_, "--keep", ""}, 2);
  expect_command({"archive", "prune", place_}, 2);
  EXPECT_EQ(files_in(""), files);

  expect_command({"archive", "prune", place_, "--since", states_[2].time}, 0);
  EXPECT_EQ(files_in("base").size(), 2U);
  expect_command(restoring(states_[0].time), 1, states_[1].point);
  for (const State& state : std::span(states_).subspan(2)) expect_restores(state);

  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  EXPECT_EQ(files_in("base").size(), 1U);
  EXPECT_EQ(files_in("log").size(), 1U);
  expect_restores("latest", states_.back());
}

TEST_F(Pruning, IsDoneByAnArchiverThatIsToldHowLongToKeep) {
  const Relay relay(path_, place_, {"--archive-keep", "1ms"});
  await("pruning", [&] { return relay.log().find("pruned") != std::string::npos; });
  EXPECT_EQ(files_in("base").size(), 1U);
  expect_restores("latest", states_.back());
}

// With so little memory, the log's changes go through a file too.
TEST_F(Pruning, SparesWhatARunningRestoreNeeds) {
  std::optional<Pruned> pruned;
  const auto prune_once = [&](const Progress& /*progress*/) {
    if (!pruned) pruned = prune(*store_, record_time_now(), false);
  };
  restore(*store_, {.target = restored_,
                    .goal = parse_goal(states_[0].point),
                    .options = {.on_progress = prune_once},
                    .log = [](const std::string& line) { ADD_FAILURE() << line; },
                    .memory_bytes = 4096});
  EXPECT_GT(pruned.value().held_objects, 0U);
  Snapshot snapshot = Database::open(restored_).snapshot();
  EXPECT_EQ(digest_of_rows(snapshot), states_[0].rows);
  EXPECT_EQ(prune(*store_, record_time_now(), false).objects, pruned.value().held_objects);
}

TEST_F(Pruning, RemovesAnUnfinishedBaseOnlyOnceItsHoldHasLapsed) {
  const std::vector<std::string> files = files_in("");
  HoldName hold{.time = record_time_now(), .base = 7};
  put_object(*store_, spelled(hold), {});
  put_object(*store_, spelled(PartName{7, 0}), {});
  EXPECT_EQ(prune(*store_, 0, false).objects, 0U);
  store_->remove({spelled(hold)});
  hold.time -= HoldName::lifetime + 1;
  put_object(*store_, spelled(hold), {});
  for (const std::string folder : {"base/", "boot/", "reign/", "yield/", "database/"})
    put_object(*store_, folder + spelled(PartialName{hold.time}), {});
  prune(*store_, 0, false);
  EXPECT_EQ(files_in(""), files);
}

TEST_F(Pruning, ExpiresErasedRowsAfterACompactionAndABase) {
  const std::string secret = "a secret that must go";
  expect_command({"put", path_, "people", "Ada", secret}, 0);
  take_base();
  expect_command({"del", path_, "people", "Ada"}, 0);
  EXPECT_TRUE(is_stored(secret));
  expect_command({"compact", path_}, 4, "was compacted, but its log keeps erased rows");
  take_base();
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  EXPECT_FALSE(is_stored(secret));
  expect_restores("latest", State(database()));
}

class PruningAnObjectThatReachesPastTheBase : public Pruning {
 protected:
  static constexpr const char* secret = "a secret that must go";

  PruningAnObjectThatReachesPastTheBase() {
    const std::string before = directory_.file("before");
    const Table people = database().table("people");
    take_base();
    fs::copy(place_, before, fs::copy_options::recursive);
    database().update([&](Transaction& change) { change.put(people, "Ada", secret); });
    database().update([&](Transaction& change) { change.erase(people, "Ada"); });
    EXPECT_TRUE(caught([&] { compact(database()); }, Errc::busy));  // since the archive is behind
    take_base();
    states_ = {State(database())};
    // As an archiver that was paused after reading the head sees it.
    for (const char* folder : {"/head", "/log"}) {
      fs::remove_all(place_ + folder);
      fs::copy(before + folder, place_ + folder, fs::copy_options::recursive);
    }
    states_.push_back(write());
    Relay(path_, place_).stop();
  }
};

// Has a pruning run just before one of its calls.
class Overtaken final : public Store {
 public:
  Overtaken(Store& store, int calls) : Store(store.place()), store_(store), calls_(calls) {}

  void put(const std::string& name, ByteSpan bytes) override { next().put(name, bytes); }
  std::optional<std::string> get(const std::string& name) override { return next().get(name); }
  void remove(const std::vector<std::string>& names) override { next().remove(names); }
  std::vector<Listed> list(const std::string& folder) override { return next().list(folder); }
  bool has_pruned() const { return calls_ < 0; }

 private:
  Store& next() {
    const std::lock_guard lock(mutex_);
    if (calls_-- == 0) prune(store_, std::chrono::milliseconds(0), false);
    return store_;
  }

  Store& store_;
  std::mutex mutex_;
  int calls_;
};

TEST_F(PruningAnObjectThatReachesPastTheBase, BreaksNoRestoreAtAnyStep) {
  const std::string whole = directory_.file("whole");
  fs::copy(place_, whole, fs::copy_options::recursive);
  for (const std::string& goal : {std::string("latest"), states_.back().point}) {
    for (int calls = 0;; ++calls) {
      fs::remove_all(place_);
      fs::copy(whole, place_, fs::copy_options::recursive);
      fs::remove(restored_);
      Overtaken store(*store_, calls);
      restore(store,
              {.target = restored_, .goal = parse_goal(goal), .log = [](const std::string& /*line*/) {}});
      Snapshot snapshot = Database::open(restored_).snapshot();
      ASSERT_EQ(digest_of_rows(snapshot), states_.back().rows) << calls;
      if (!store.has_pruned()) break;
    }
  }
}

TEST_F(PruningAnObjectThatReachesPastTheBase, CutsItsErasedRows) {
  for (const std::string& file : files_in("log")) fs::permissions(file, fs::perms{0640});
  EXPECT_TRUE(is_stored(secret));
  EXPECT_THAT(expect_command({"archive", "prune", place_, "--keep", "0s"}, 0), Not(HasSubstr("stay")));
  EXPECT_FALSE(is_stored(secret));
  for (const std::string& file : files_in("log")) EXPECT_EQ(fs::status(file).permissions(), fs::perms{0640});
  expect_command({"archive", "verify", place_}, 0);
  for (const State& state : states_) expect_restores(state);
}

TEST_F(Pruning, KeepsAnIdleMomentThatOnlyTheNewestBaseAnswersFor) {
  const State idle(database());
  database_.reset();
  expect_command({"checkpoint", path_}, 0);
  take_base();
  expect_command({"archive", "prune", place_, "--since", idle.time}, 0);
  expect_command({"restore", path_, "--replace", "--archive", place_}, 0);
  write();
  take_base();
  expect_restores(idle.time, idle);
}

TEST_F(Pruning, ARestoreGoesThroughACompactionAndTheStartOfAFeed) {
  expect_command({"drop", path_, "rows"}, 0);
  expect_command({"compact", path_}, 4, "was compacted, but its log keeps erased rows");
  const State compacted(database());
  expect_command({"feed", "enable", path_, "--all"}, 0);
  const State last = write(10);
  Relay(path_, place_).stop();
  expect_restores(compacted);
  expect_restores(last);
  EXPECT_EQ(expect_command({"feed", "read", restored_}, 0), expect_command({"feed", "read", path_}, 0));
}

TEST_F(Pruning, RemovesNothingWhileTheArchiveIsVerified) {
  std::optional<Pruned> pruned;
  verify(*store_, [&](const Progress& /*progress*/) {
    if (!pruned) pruned = prune(*store_, std::chrono::seconds(0), false);
  });
  EXPECT_EQ(pruned.value().objects, 0U);
  EXPECT_GT(pruned.value().held_objects, 0U);
  EXPECT_EQ(prune(*store_, std::chrono::seconds(0), false).objects, pruned.value().held_objects);
}

TEST_F(Archive, KeepsAnIdleTimeFromBeforeTheClockWasSetFarBack) {
  constexpr RecordTime day = 24 * 3600 * 1000;
  const State idle = write();
  take_base();
  const std::unique_ptr<Store> store = open_store({place_});
  Head head = read_head(*store).value();
  head.last.time += day / 2;
  head.reach.time += day * 30;
  put_object(*store, head_name, bytes_of(head));
  for (int round = 0; round < 2; ++round) {
    write();
    take_base();
  }
  prune(*store, head.reach.time - day, false);
  expect_restores(idle.point, idle);
}

}  // namespace
}  // namespace wharf::archive::test
