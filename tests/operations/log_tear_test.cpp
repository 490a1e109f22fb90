// The power is cut so soon after a flush that no note shows it. Any tear must open, and any other harm to both copies must be refused.
#include <unistd.h>

#include <csignal>
#include <random>

#include "files/file_header.h"
#include "log/scanner.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

constexpr uint32_t segment_bytes = 256 << 10;
constexpr uint64_t sector = disk_sector_bytes;

struct Case {
  const char* name;
  uint32_t earlier_commits;
  size_t value_bytes;  // of the last commit
  bool opens_generation = false;
};

class LogTear : public testing::TestWithParam<Case> {
 protected:
  // Values are all alike, so that many a sector is the same before and after the last flush.
  void SetUp() override {
    crash_after(path_, options_, [&](Database& database) {
      const Table table = database.table("t");
      const auto put = [&](const std::string& key, size_t bytes) {
        database.update([&](Transaction& txn) { txn.put(table, key, std::string(bytes, 'x')); });
      };
      const auto room = [&] { return segment_bytes - offset_of(LogPosition{database.stats().ordered}); };
      uint32_t number = 0;
      for (; number < GetParam().earlier_commits; ++number) {
        put(key_of(number), 3000);
        if (number % 40 == 0) database.checkpoint();
      }
      const size_t bytes = GetParam().value_bytes;
      while (GetParam().opens_generation ? room() > bytes : room() < bytes + (16 << 10))
        put(key_of(number++), 3000);
      write_file(dir_.file("header"), read_file(path_).substr(0, sector));
      write_file(dir_.file("before"), read_file(log_));
      put("last", bytes);
    });
    main_ = read_file(path_).replace(0, sector, read_file(dir_.file("header")));
    after_ = read_file(log_);
    before_ = read_file(dir_.file("before"));
    before_.resize(after_.size());
    for (uint64_t at = 0; at < after_.size(); at += sector) {
      if (at / segment_bytes % log_copies == 0 && before_.compare(at, sector, after_, at, sector) != 0)
        changed_.push_back(at);
    }
    ASSERT_FALSE(changed_.empty());
  }

  void put_back(const std::string& log) const {
    fs::remove(path_ + "-note");
    write_file(path_, main_);
    write_file(log_, log);
  }
  bool has_last_row() const { return contents_of(path_, options_)["t"].contains("last"); }

  // Returns whether the open was refused.
  bool expect_no_silent_loss(uint64_t at, const std::function<void(MutableBytes)>& harm) const {
    SCOPED_TRACE(at);
    std::string log = after_;
    for (const uint64_t place : {at, other_copy(at, segment_bytes)}) harm(MutableBytes(log).subspan(place));
    put_back(log);
    const std::optional<Error> error = caught([&] { EXPECT_TRUE(has_last_row()); }, Errc::corrupt);
    if (error) {
      EXPECT_THAT(error->what(), testing::HasSubstr("salvage the database"));
    }
    return error.has_value();
  }

  // A few of a long flush's sectors stand for the rest.
  std::vector<uint64_t> sample() const {
    std::vector<uint64_t> some;
    for (size_t index = 0; index < changed_.size(); index += 1 + changed_.size() / 8)
      some.push_back(changed_[index]);
    return some;
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string log_ = path_ + "-commits";
  Options options_{.geometry = {.segment_bytes = segment_bytes, .checkpoint_bytes = 64 << 20}};
  std::string main_, before_, after_;
  std::vector<uint64_t> changed_;  // by the last flush, in first copies
};

INSTANTIATE_TEST_SUITE_P(Flushes, LogTear,
                         testing::Values(Case{"SmallOverZeros", 2, 20}, Case{"LargeOverZeros", 2, 6000},
                                         Case{"SmallOverRecords", 600, 20},
                                         Case{"AlikeOverRecords", 600, 3000},
                                         Case{"LargeOverRecords", 600, 50'000},
                                         Case{"OpeningOverRecords", 600, 10'000, true}),
                         [](const auto& tested) { return tested.param.name; });

TEST_P(LogTear, EveryMixtureOfOldAndNewSectorsOpens) {
  std::mt19937 random(1);
  const auto tear = [&](std::string& log, uint64_t at) { log.replace(at, sector, before_, at, sector); };
  for (const uint64_t lost : sample()) {
    for (const uint32_t others_one_in : {1'000'000, 3}) {
      std::string log = after_;
      for (const uint64_t at : changed_) {
        for (const uint64_t place : {at, other_copy(at, segment_bytes)}) {
          if (at == lost || random() % others_one_in == 0) tear(log, place);
        }
      }
      put_back(log);
      EXPECT_NO_THROW(has_last_row()) << lost;
    }
  }
}

TEST_P(LogTear, OtherHarmToBothCopiesIsRefused) {
  uint32_t refused = 0;
  for (const uint64_t at : sample()) {
    for (const uint64_t byte : {3, 33, 300})
      refused += expect_no_silent_loss(at + byte, [](MutableBytes bytes) { bytes[0] ^= 0x10; }) ? 1 : 0;
    refused +=
        expect_no_silent_loss(at, [](MutableBytes bytes) { std::ranges::fill(bytes.first(sector), '#'); })
            ? 1
            : 0;
  }
  EXPECT_GT(refused, 0U);
}

// The first recovery must not leave the end resting on the copy that is still sound.
TEST_P(LogTear, OneBadCopyBesideATearOpensAndTheOtherMayGoBadNext) {
  std::string log = before_;
  for (const uint64_t at : changed_) log.replace(at, sector, sector, '#');
  put_back(log);
  crash_after(path_, options_, [](Database& /*database*/) {});
  for (const uint64_t at : changed_) overwrite(log_, other_copy(at, segment_bytes), std::string(sector, '#'));
  EXPECT_FALSE(has_last_row());
}

// The flush reached only one copy. A sector of the other that had been mended in part would be neither old nor new.
TEST_P(LogTear, ARecoveryThatIsKilledAfterAnyWriteLeavesNoMoreThanATear) {
  for (const bool is_first_copy_whole : {false, true}) {
    const auto in_whole_copy = [&](uint64_t at) {
      return is_first_copy_whole ? at : other_copy(at, segment_bytes);
    };
    std::string log = before_;
    for (const uint64_t at : changed_) log.replace(in_whole_copy(at), sector, after_, at, sector);
    int kills = 0;
    for (;; ++kills) {
      SCOPED_TRACE(concat("first copy whole: ", is_first_copy_whole, ", earlier writes: ", kills));
      put_back(log);
      Child recovery([&] {
        instrumented::on_step([left = kills](std::string_view step) mutable {
          if (step == "recovery.wrote" && left-- == 0) raise(SIGKILL);
        });
        const Database database = Database::open(path_, options_);
        _exit(0);
      });
      if (!recovery.is_killed()) break;
      for (const uint64_t at : changed_) overwrite(log_, in_whole_copy(at), std::string(sector, '#'));
      EXPECT_NO_THROW(has_last_row());
    }
    EXPECT_GT(kills, 0);
  }
}

TEST_P(LogTear, ASalvageKeepsTheEarlierCommitsAndSaysWhatIsLost) {
  put_back(before_);
  const Contents earlier = contents_of(path_, options_);
  ASSERT_TRUE(expect_no_silent_loss(changed_.front(), [](MutableBytes bytes) { bytes[20] ^= 1; }));
  EXPECT_THAT([&] { open_as_onlooker(path_); }, FailsWith(Errc::corrupt));
  const SalvageReport report = salvage(path_, dir_.file("saved"));
  EXPECT_THAT(report.losses.at(0).cause, testing::HasSubstr("later commits are lost"));
  EXPECT_TRUE(contents_of(dir_.file("saved")) == earlier);
}

}  // namespace
}  // namespace wharf::test
