// What a reader makes of objects that are old, too new, damaged or oddly dated.
#include "archive/reports.h"
#include "archive/restore.h"
#include "archive/upkeep.h"
#include "fixture.h"
#include "fuzz/mutator.h"

namespace wharf::archive::test {
namespace {

class InMemory final : public Store {
 public:
  InMemory() : Store("memory") {}

  void put(const std::string& name, ByteSpan bytes) override {
    const std::lock_guard lock(mutex_);
    objects_[name] = {bytes.begin(), bytes.end()};
  }
  std::optional<std::string> get(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    return objects_.contains(name) ? std::optional(objects_[name]) : std::nullopt;
  }
  void remove(const std::vector<std::string>& names) override {
    const std::lock_guard lock(mutex_);
    for (const std::string& name : names) objects_.erase(name);
  }
  std::vector<Listed> list(const std::string& folder) override {
    const std::lock_guard lock(mutex_);
    std::vector<Listed> found;
    for (const auto& [name, bytes] : objects_) {
      if (name.starts_with(folder + "/")) found.push_back({name, bytes.size()});
    }
    return found;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::string> objects_;
};

// The changes are made under the checksums, which would otherwise catch them all. WHARF_ROUNDS asks for more.
TEST_F(Archive, ChangedObjectsAndNamesGiveAnErrorAtWorst) {
  for (int round = 0; round < 4; ++round) {
    write(3);
    round % 2 == 0 ? take_base() : Relay(path_, place_).stop();
  }
  std::vector<std::pair<std::string, std::string>> sound;
  for (const std::string& file : files_in("")) {
    const std::string name = file.substr(place_.size() + 1);
    sound.emplace_back(name, get_object(*open_store({place_}), name));
  }
  const Head head = read_head(*open_store({place_})).value();
  const char* const wanted = std::getenv("WHARF_ROUNDS");
  std::map<bool, int> outcomes;
  for (int seed = 0; seed < (wanted == nullptr ? 300 : std::stoi(wanted)); ++seed) {
    SCOPED_TRACE(seed);
    fuzz::Mutator mutator(seed);
    InMemory store;
    for (auto [name, body] : sound) {
      if (mutator.one_in(8)) mutator.one_in(2) ? mutator.rewrite(body) : mutator.change(body);
      if (mutator.one_in(12)) {
        if (mutator.one_in(2)) put_object(store, name, body);
        name[mutator.below(name.size())] = "0123456789abcdef"[mutator.below(16)];
      }
      put_object(store, name, body);
    }
    const std::array<Goal, 4> goals{{{},
                                     {Goal::Kind::time, head.last.time - mutator.below(100)},
                                     {Goal::Kind::position, head.last.position - mutator.below(50'000)},
                                     {Goal::Kind::number, mutator.below(head.last.number)}}};
    const auto attempt = [](const std::function<void()>& work) {
      return !caught(work, Errc::corrupt, Errc::incompatible, Errc::not_found, Errc::invalid_argument);
    };
    fs::remove(restored_);
    ++outcomes[attempt([&] {
      restore(store, {restored_, goals.at(seed % 4), {}, [](const std::string& /*line*/) {}});
    })];
    attempt([&] {
      Catalog catalog = mutator.one_in(2) ? verify(store, {}) : Catalog(store);
      contents_as_json(catalog);
      prune(store, goals[1].value, false);
    });
  }
  EXPECT_GT(outcomes[true], 20);
  EXPECT_GT(outcomes[false], 20);
}

TEST(Goals, ThatAreChangedGiveAnErrorAtWorst) {
  int refused = 0;
  for (int seed = 0; seed < 2000; ++seed) {
    std::string text =
        std::array{
            "2027-01-18T14:02:00.5+01:00",   "Mon Jan 18 2:02pm CET 2027", "1.5h 2m ago", "@1800277320.5",
            "18/01/2027 14:02 Europe/Paris", "52@1f3a90c27be4d508"}
            .at(seed % 6);
    fuzz::Mutator(seed).rewrite(text);
    refused += caught([&] { parse_goal(text); }, Errc::invalid_argument) ? 1 : 0;
  }
  EXPECT_GT(refused, 1000);
}

TEST_F(Archive, ALaterReleasesObjectIsRefusedAndNotTakenForDamage) {
  write();
  take_base();
  const std::unique_ptr<Store> store = open_store({place_});
  const std::string name = store->list(BaseName::folder).at(0).name;
  std::string object = store->get(name).value();
  object.at(16) = 4;
  seal(object, checksum(name));
  store->put(name, object);
  expect_command(restoring("latest"), 6, "later release");
}

// Each folder has an archive, and the time, point and dump of some moments.
class Released : public Archive {
 protected:
  void use(const std::string& name) {
    folder_ = FIXTURES_FOLDER "/" + name + "/";
    fs::copy(folder_ + "archive", place_, fs::copy_options::recursive);
  }

  // Version 1 has no uptimes, so a time is only answered with its point.
  void expect_moments(int version, int wanted) {
    std::istringstream moments(file_text(folder_ + "moments"));
    int count = 0;
    for (std::string time, point; moments >> time >> point; ++count) {
      expect_command(restoring(time), version == 1 ? 2 : 0, version == 1 ? "instead: " + point : point);
      expect_command(restoring(point), 0, point);
      EXPECT_EQ(expect_command({"dump", restored_}, 0), file_text(folder_ + point + ".dump"));
    }
    EXPECT_EQ(count, wanted);
  }

  // The folder also has the database, whose kept log has commits that the archive lacks.
  void go_on() {
    fs::copy(folder_ + "database", fs::path(path_).parent_path());
    database_.emplace(Database::open(path_));
    Relay(path_, place_).stop();
  }

  std::string folder_;
};

TEST_F(Released, Version1StillRestoresEachMoment) {
  use("archive-1");
  expect_command({"archive", "verify", place_}, 0, "went its own way");
  expect_moments(1, 5);
}

TEST_F(Released, Version1IsArchivedToAndPrunedAfterTheUpgrade) {
  use("archive-1-of-0.7.3");
  go_on();
  expect_moments(1, 4);
  const std::vector<State> states{State(database()), write()};
  take_base();
  for (const State& state : states) expect_restores(state);
  expect_command({"archive", "verify", place_}, 0);
  expect_command({"archive", "prune", place_, "--keep", "1h"}, 0, "removed 0 objects");
  expect_command({"archive", "prune", place_, "--keep", "1ms"}, 0);
  EXPECT_EQ(files_in("base").size(), 1U);
  expect_restores("latest", states.back());
}

TEST_F(Released, Version2StillRestoresEachMomentAndGoesOn) {
  use("archive-2");
  go_on();
  expect_command({"archive", "verify", place_}, 0);
  expect_moments(2, 4);
}

TEST_F(Released, EncryptedObjectsAndBackupsStillRestore) {
  use("archive-3");
  restore_options_ = {"--decrypt-with", folder_ + "test.key"};
  expect_command({"archive", "verify", place_, "--decrypt-with", folder_ + "test.key"}, 0);
  expect_moments(3, 2);
  const std::string rows = expect_command({"dump", restored_}, 0);
  expect_command({"restore", path_, folder_ + "full.bak", folder_ + "increment.bak", "--decrypt-with",
                  folder_ + "test.key"},
                 0);
  EXPECT_EQ(expect_command({"dump", path_}, 0), rows);
}

// Releases before 0.8 read every head before they prune, and stop at one of a later version.
TEST_F(Archive, HasAHeadThatKeepsOlderReleasesOut) {
  write();
  take_base();
  EXPECT_EQ(open_store({place_})->get("head/0000000000000000-0").value().at(16), 2);
}

class Clocks : public Archive {
 protected:
  // After a base of commit 1 come commits 2, 3 and so on, which change nothing, so many seconds later.
  // No note shows a step, as if it were too small for one.
  void archive_commits_at(std::initializer_list<RecordTime> seconds) {
    database().table("rows");
    take_base();
    const std::unique_ptr<Store> store = open_store({place_});
    Moment last = read_head(*store).value().last;
    const ClockReading start = last.clock();
    start_ = last.time;
    LogWriter writer(Geometry::tiny().page_bytes);
    for (const RecordTime second : seconds) {
      writer.begin(last);
      last = {last.number + 1,
              last.digest + 1,
              last.tag,
              start_ + second * 1000,
              0,
              {start.uptime.boot, start.uptime.milliseconds + second * 1000}};
      writer.try_add(last, {});
      writer.put(*store, 100 + last.number, 1, {}, 0);
    }
  }
  Words restoring_second(RecordTime second) const { return restoring(time_text(start_ + second * 1000)); }

  RecordTime start_ = 0;
};

TEST_F(Clocks, ATimeThatCameTwiceIsRefusedWithBothPoints) {
  archive_commits_at({1000, 2000, 4000, 3000, 5000, 6000});
  expect_command(restoring_second(2000), 0, "(2@");
  expect_command(restoring_second(2500), 0, "(3@");
  EXPECT_THAT(expect_command(restoring_second(3500), 2, "a clock was set back"),
              AllOf(HasSubstr(" 3@"), HasSubstr(" 5@")));
  expect_command(restoring_second(4500), 0, "(5@");
}

}  // namespace
}  // namespace wharf::archive::test
