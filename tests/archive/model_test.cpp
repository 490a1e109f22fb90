// Pruning and the choice of the latest commit, against a model, on random histories that fork.
#include <mutex>
#include <set>

#include "archive/goal.h"
#include "archive/reports.h"
#include "archive/upkeep.h"
#include "fixture.h"

namespace wharf::archive::test {
namespace {

class MemoryStore final : public Store {
 public:
  MemoryStore() : Store("memory") {}

  void put(const std::string& name, ByteSpan bytes) override {
    objects[name].assign(bytes.data(), bytes.size());
  }
  std::optional<std::string> get(const std::string& name) override {
    if (name.starts_with(BaseName::folder) && before_manifest) std::exchange(before_manifest, {})();
    const std::lock_guard lock(mutex);
    before_call();
    if (name.starts_with(BaseName::folder) && reads_to_fail != 0) {
      --reads_to_fail;
      ++failed_reads_;
      return "";
    }
    return objects.contains(name) ? std::optional(objects.at(name)) : std::nullopt;
  }
  void remove(const std::vector<std::string>& names) override {
    for (const std::string& name : names) objects.erase(name);
    removed.insert(removed.end(), names.begin(), names.end());
  }
  std::vector<Listed> list(const std::string& folder) override {
    const std::lock_guard lock(mutex);
    before_call();
    std::vector<Listed> found;
    for (const auto& [name, bytes] : objects) {
      if (name.starts_with(folder + "/")) found.push_back({name, bytes.size()});
    }
    return found;
  }

  std::map<std::string, std::string> objects;
  std::mutex mutex;
  std::function<void()> before_call = [] {};  // that reads or lists
  std::vector<std::string> removed;
  std::function<void()> before_manifest;
  int reads_to_fail = 0;  // of manifests
};

// Stores what archivers would, and knows which databases are still in use.
struct Model {
  explicit Model(uint64_t seed) : random(seed) {
    take_base(in_use.emplace_back(Moment{1, ++serial, 1, clock, 0}));
    for (uint64_t copies = random.below(4);; --copies) {
      for (uint64_t objects = random.between(2, 5); objects != 0; --objects) write(in_use[0]);
      if (copies == 0) break;
      in_use[0] = any_copy();
      has_returned |= abandoned.contains(in_use[0].digest);
      for (const Moment& commit : commits) {
        if (commit.time > in_use[0].time) abandoned.insert(commit.digest);
      }
    }
    if (!random.one_in(3)) return;
    in_use.push_back(any_copy());
    for (const size_t database : {1, 0, 1, 1}) write(in_use[database]);
  }

  Moment any_copy() { return object_ends[random.below(object_ends.size() - 1)]; }

  void write(Moment& last) {
    LogWriter writer(page_bytes);
    writer.begin(last);
    const uint64_t own_serial = ++serial;
    for (uint64_t count = random.between(1, 4); count != 0; --count) {
      clock += 10;
      last = commits.emplace_back(Moment{last.number + 1, clock, own_serial, clock, 0});
      writer.try_add(last, {});
      if (random.one_in(5)) take_base(last);
    }
    writer.put(store, own_serial, 0, {clock + 1}, 0);
    object_ends.push_back(last);
  }

  void take_base(const Moment& commit, RecordTime idle = 1) {
    const BaseName name{serial, id_of(commit), commit.tag, {commit.time, commit.time + idle},
                        {},     commit.digest, 1};
    put_object(store, spelled(PartName{name.id, 0}), {});
    put_object(
        store, spelled(name),
        bytes_of(Manifest{
            .page_bytes = page_bytes, .segment_bytes = 4 << 20, .page_count = 100, .part_pages = 2048}));
  }

  void spoil_any(const char* folder) {
    const std::vector<Listed> listed = store.list(folder);
    store.objects[listed[random.below(listed.size())].name].back() ^= 1;
  }

  std::set<CommitId> restorable() {
    Catalog catalog = verify(store, {});
    std::set<CommitId> found;
    for (const Moment& commit : commits) {
      if (!catalog.path_to(id_of(commit)).bases.empty()) found.insert(id_of(commit));
    }
    return found;
  }

  std::optional<CommitId> latest() {  // nullopt if it is refused as ambiguous
    Catalog catalog(store);
    std::optional<CommitId> found;
    unrecorded(
        "no goal is found then", [&] { found = find_goal(catalog, {}).commit; }, Errc::invalid_argument);
    return found;
  }

  static constexpr uint32_t page_bytes = 4096;
  wharf::test::Random random;
  MemoryStore store;
  uint64_t serial = 0;
  RecordTime clock = 1000;
  std::vector<Moment> commits, object_ends, in_use;
  std::set<uint64_t> abandoned;
  bool has_returned = false;  // to an abandoned history, which an archive cannot tell from two in use
};

constexpr uint64_t seeds = 150;

TEST(ForkedHistories, HaveALatestCommitOnlyIfOneDatabaseIsInUse) {
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    Model model(seed);
    if (model.has_returned && !model.latest()) continue;
    ASSERT_EQ(model.latest(), model.in_use.size() == 1 ? std::optional(id_of(model.in_use[0])) : std::nullopt)
        << seed;
  }
}

TEST(ForkedHistories, LoseNothingThatIsWantedToPruningBesideDamage) {
  uint64_t removed = 0;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    Model model(seed);
    for (const char* folder : {LogName::folder, PartName::folder}) {
      if (model.random.one_in(2)) model.spoil_any(folder);
    }
    const RecordTime since = model.random.between(1000, model.clock + 20);
    const std::set<CommitId> before = model.restorable();
    removed += prune(model.store, since, false).objects;
    const std::set<CommitId> after = model.restorable();
    std::vector<Moment> wanted = model.in_use;
    std::ranges::copy_if(model.commits, std::back_inserter(wanted),
                         [&](const Moment& commit) { return commit.time >= since; });
    for (const Moment& commit : wanted)
      ASSERT_EQ(after.contains(id_of(commit)), before.contains(id_of(commit))) << seed << " " << commit.time;
  }
  EXPECT_GT(removed, seeds);
}

// Plain copies are made and written at random, and the archive gets only a base of one now and then.
TEST(ForkedHistories, ThatHaveOnlyBasesGiveWayToTheirOwnDescendantsAlone) {
  using Copy = std::vector<Moment>;  // its commits, newest first
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    Model model(seed);
    model.store.objects.clear();
    model.commits.resize(1);
    std::vector<Copy> copies{model.commits};
    std::set<CommitId> childless;
    for (int steps = 0; steps < 30; ++steps) {
      if (model.random.one_in(20)) copies.push_back(copies[model.random.below(copies.size())]);
      Copy& copy = copies[model.random.below(copies.size())];
      const RecordTime now = model.clock += 10;
      copy.insert(copy.begin(), model.commits.emplace_back(Moment{copy[0].number + 1, now, now, now, 0}));
      if (!model.random.one_in(3)) continue;
      std::string lineage;
      for (const Moment& commit : copy) {
        lineage += pack(commit.point());
        childless.erase(id_of(commit));
      }
      childless.insert(id_of(copy[0]));
      ++model.serial;
      put_object(model.store, spelled(LineageName{copy[0].digest, copy[0].number}), lineage);
      model.take_base(copy[0]);
      ASSERT_EQ(model.latest(), childless.size() == 1 ? std::optional(id_of(copy[0])) : std::nullopt) << seed;
      if (!model.random.one_in(3)) continue;
      prune(model.store, now + 5, false);
      ASSERT_EQ(model.restorable(), childless) << seed;
    }
  }
}

TEST(ForkedHistories, ArePrunedDownToANewBase) {
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    Model model(seed);
    if (model.in_use.size() != 1 || model.has_returned) continue;
    model.take_base(model.in_use[0]);
    prune(model.store, model.clock + 10, false);
    ASSERT_EQ(model.store.objects.size(), 2U) << seed;
    ASSERT_EQ(model.latest(), id_of(model.in_use[0])) << seed;
  }
}

TEST(ForkedHistories, ShowNoDamageToAVerificationBesideAPruning) {
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    Model model(seed);
    model.store.before_manifest = [&] {  // as if the verification could take no hold
      std::erase_if(model.store.objects, [](const auto& each) { return each.first.starts_with("hold/"); });
      prune(model.store, model.clock, false);
    };
    ASSERT_THAT(verify(model.store, {}).damage(), testing::IsEmpty()) << seed;
  }
}

// The pruning begins at each of the reader's calls in turn, and removes one object with every call.
TEST(Listing, ShowsNoDamageOrGapBesideASlowPruning) {
  Model model(0);
  MemoryStore& store = model.store;
  store.objects.clear();
  Moment last = model.in_use[0];
  model.take_base(last);
  for (int objects = 0; objects < 30; ++objects) model.write(last);
  const auto whole = store.objects;
  prune(store, model.clock - 30, false);
  const std::vector<std::string> doomed = store.removed;
  ASSERT_GT(doomed.size(), 20U);
  auto written = store.objects;  // before it removed any of the log
  std::erase_if(written, [&](const auto& each) { return whole.contains(each.first); });

  for (size_t start = 0; start < 2 * whole.size(); ++start) {
    for (const bool verifies : {false, true}) {
      store.objects = whole;
      size_t calls = 0;
      store.before_call = [&] {
        const size_t call = calls++;
        if (call < start || call - start >= doomed.size()) return;
        if (doomed[call - start].starts_with(LogName::folder))
          store.objects.insert(written.begin(), written.end());
        store.objects.erase(doomed[call - start]);
      };
      Catalog catalog = verifies ? verify(store, {}) : survey(store);
      const std::string text = contents_as_text(catalog);
      ASSERT_THAT(catalog.damage(), testing::IsEmpty()) << start << text;
      ASSERT_EQ(periods_in(catalog).size(), 1U) << start << text;
    }
  }
}

TEST(ForkedHistories, AreNotDamagedByOneBadReadNorPrunedBesideMany) {
  Model model(0);
  model.take_base(model.in_use[0]);
  model.store.reads_to_fail = 1;
  EXPECT_THAT(verify(model.store, {}).damage(), testing::IsEmpty());
  model.store.reads_to_fail = 2;
  const size_t objects = model.store.objects.size();
  EXPECT_TRUE(caught([&] { prune(model.store, model.clock + 10, false); }, Errc::io));
  EXPECT_EQ(model.store.objects.size(), objects);
}

TEST(Listing, GivesNoTimeForAPeriodThatNoTimeRestores) {
  Model model(0);
  model.store.objects.clear();
  model.take_base(model.in_use[0], 0);
  Catalog catalog(model.store);
  EXPECT_THAT(contents_as_text(catalog),
              testing::ContainsRegex("restorable  from [0-9]+@[0-9a-f]+ to [0-9]+@"));
  EXPECT_THAT(contents_as_json(catalog), testing::HasSubstr(R"("time": null)"));
}

TEST(ForkedHistories, AreNotSeenInABaseThatIsAheadOfTheLog) {
  Model model(0);
  model.store.objects.clear();
  Moment last = model.in_use[0];
  model.write(last);
  last = {last.number + 5, 1, last.tag, last.time + 1, 0};
  model.serial = 1;  // which its writer read before it was paused
  model.take_base(last);
  EXPECT_EQ(model.latest(), id_of(last));
}

}  // namespace
}  // namespace wharf::archive::test
