// Files whose sectors are from different moments, as a plain copy of a live database or an interrupted rsync
// leaves them. They give a committed state or an error, whatever is committed to them later.
#include <mutex>
#include <random>

#include "base/buffer.h"
#include "files/file_header.h"
#include "log/second_copy.h"
#include "operations/fixture.h"
#include "platform/instrumented/hooks.h"

namespace wharf::test {
namespace {

class Mixtures : public testing::Test {
 protected:
  static constexpr uint64_t row_count = 120;

  struct Moment {
    std::string main;
    std::string log;
    bool operator==(const Moment&) const = default;
  };

  // Files that two reads find the same were so at one instant.
  static Moment read_moment(const std::string& path) {
    for (Moment last;;) {
      Moment now{read_file(path), fs::exists(path + "-commits") ? read_file(path + "-commits") : ""};
      if (now == last) return now;
      last = std::move(now);
    }
  }

  // Values are of one size, so copies that have parted still use the same positions.
  static Rows changes_of(int number) {
    Rows rows;
    for (uint64_t index = number % 7; index < row_count; index += 1 + number % 7 * 5)
      rows[key_of(index)] = patterned(100, number);
    return rows;
  }

  // Commits, and either checkpoints and crashes, or compacts and closes. It keeps the files as they were at each step.
  void run_session(const std::string& path, Rows& rows, int first, bool crash) {
    constexpr int commits = 4;
    const TempDir kept;
    ASSERT_TRUE(Child([&] {
                  int count = 0;
                  std::mutex mutex;  // the background thread may be checkpointing
                  const auto keep = [&] {
                    const std::lock_guard lock(mutex);
                    const Moment now = read_moment(path);
                    const std::string name = kept.file(std::to_string(count++));
                    write_file(name, now.main);
                    write_file(name + "-commits", now.log);
                  };
                  instrumented::on_step([&](std::string_view step) {
                    if (step == "checkpoint.before_write" || step == "checkpoint.before_reset") keep();
                  });
                  std::optional<Database> database = Database::open(path, options_);
                  for (int number = first; number < first + commits; ++number) {
                    put_rows(*database, "t", changes_of(number));
                    keep();
                    if (number == first + 1)
                      crash ? database->checkpoint() : void(compact(*database, {.pace = full_speed}));
                  }
                  if (!crash) database.reset();
                  keep();
                  mutex.lock();
                  _exit(0);
                }).succeeds());
    for (int count = 0; fs::exists(kept.file(std::to_string(count))); ++count)
      moments_.push_back(read_moment(kept.file(std::to_string(count))));
    for (int number = first; number < first + commits; ++number) {
      for (const auto& [key, value] : changes_of(number)) rows[key] = value;
      committed_.push_back(rows);
    }
  }

  // A database and a copy of it, each with crashed and closed sessions of its own.
  void SetUp() override {
    options_.geometry.checkpoint_bytes = 64 << 20;
    Rows rows = changes_of(0);
    put_rows(Database::open(dir_.file("a"), options_), "t", rows);
    committed_.push_back(rows);
    run_session(dir_.file("a"), rows, 1, false);
    fs::copy_file(dir_.file("a"), dir_.file("b"));
    for (const auto& [name, first] : {std::pair("a", 7), std::pair("b", 700)}) {
      Rows own = rows;
      for (int session = 0; session < 4; ++session)
        run_session(dir_.file(name), own, first + 4 * session, session != 2);
    }
  }

  // Each piece of `base` that differs from `other` is taken from that with a chance of `share`.
  std::string blend(std::string base, const std::string& other, size_t piece_bytes, double share) {
    if (std::bernoulli_distribution(share)(random_)) base.resize(other.size());
    for (size_t at = 0; at < std::min(base.size(), other.size()); at += piece_bytes) {
      const size_t size = std::min({piece_bytes, base.size() - at, other.size() - at});
      if (std::bernoulli_distribution(share)(random_)) base.replace(at, size, other, at, size);
    }
    return base;
  }

  // The number of rows that could be read. Over three sessions, which change rows and checkpoint, they must
  // all be of one committed state.
  uint64_t expect_committed_state(const Moment& files) {
    const TempDir dir;
    write_file(dir.file(), files.main);
    if (!files.log.empty()) write_file(dir.file() + "-commits", files.log);
    std::vector<Rows> candidates = committed_;
    uint64_t served = 0;
    for (int session = 0; session < 3; ++session) {
      served = 0;
      works([&] {
        Database database = Database::open(dir.file(), options_);
        const std::string key = key_of(random_() % row_count);
        const std::string value = patterned(100, 5000 + session);
        if (session > 0 && works([&] { put_rows(database, "t", {{key, value}}); })) {
          for (Rows& rows : candidates) rows[key] = value;
          works([&] { database.checkpoint(); });
        }
        Snapshot snapshot = database.snapshot();
        const Table table = snapshot.find_table("t").value();
        for (uint64_t index = 0; index < row_count; ++index) {
          served += works([&] {
            const auto found = snapshot.get(table, key_of(index));
            std::erase_if(candidates, [&](const Rows& rows) { return found != rows.at(key_of(index)); });
          });
        }
      });
      EXPECT_FALSE(candidates.empty()) << "session " << session << " served a state that was never committed";
    }
    return served;
  }

  TempDir dir_;
  Options options_ = tiny_options();
  std::vector<Moment> moments_;
  std::vector<Rows> committed_;
  std::mt19937_64 random_{1};
};

TEST_F(Mixtures, FilesOfOneMomentAreWhole) {
  ASSERT_GT(moments_.size(), 60U);
  for (const Moment& moment : moments_) EXPECT_EQ(expect_committed_state(moment), row_count);
}

TEST_F(Mixtures, AnyBlendOfSectorsGivesACommittedStateOrAnError) {
  int refused = 0, in_part = 0, whole = 0;
  for (int round = 0; round < 400 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const size_t base = random_() % moments_.size();
    // A moment that is near, one of the twin's at about the same point, or any.
    const size_t distance =
        std::array{random_() % 8, moments_.size() * 4 / 9 + random_() % 4, random_()}[round % 3];
    const Moment& other =
        moments_[(random_() % 2 == 0 ? base + distance : base - distance) % moments_.size()];
    const auto mix = [&](const std::string& ours, const std::string& theirs) {
      const size_t piece_bytes =
          std::array<size_t, 3>{disk_sector_bytes, 4096, options_.geometry.segment_bytes}[random_() % 3];
      return blend(ours, theirs, piece_bytes, std::array{0.0, 0.1, 0.5, 1.0}[random_() % 4]);
    };
    const uint64_t served =
        expect_committed_state({mix(moments_[base].main, other.main), mix(moments_[base].log, other.log)});
    ++(served == 0 ? refused : served < row_count ? in_part : whole);
  }
  EXPECT_GT(refused, 20);
  EXPECT_GT(in_part, 0);
  EXPECT_GT(whole, 20);
}

TEST_F(Mixtures, SalvageGivesACommittedStateOrSaysThatItMayNot) {
  int warned = 0, whole = 0;
  for (int round = 0; round < 150 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const size_t first = random_() % moments_.size();
    const Moment& early = moments_[first];
    const Moment& late = moments_[std::min(first + random_() % 30, moments_.size() - 1)];
    const size_t cut = random_() % std::min(early.main.size(), late.main.size()) / 512 * 512;
    const TempDir dir;
    write_file(dir.file(), early.main.substr(0, round % 3 == 0 ? 512 : cut) +
                               late.main.substr(round % 3 == 0 ? 512 : cut));
    if (const std::string& log = round % 2 == 0 ? early.log : late.log; !log.empty())
      write_file(dir.file() + "-commits", log);
    if (!salvage(dir.file(), dir.file("rescued")).losses.empty()) {
      ++warned;
      continue;
    }
    ++whole;
    EXPECT_EQ(std::ranges::count(committed_, contents_of(dir.file("rescued"))["t"]), 1);
  }
  EXPECT_GT(warned, 10);
  EXPECT_GT(whole, 10);
}

// No disk splits a sector so, but the header does not rely on that.
TEST_F(Mixtures, SalvageUnderAClosedMarkFromAnotherMomentGivesACommittedStateOrSaysSo) {
  const std::string first = moments_.front().main.substr(ClosedMark::offset, sizeof(ClosedMark));
  for (Moment moment : moments_) {
    const bool in_use = load<Mark>(&moment.main[InUseMark::offset]).number >
                        load<Mark>(&moment.main[ClosedMark::offset]).number;
    moment.main.replace(ClosedMark::offset, first.size(), first);
    const uint64_t served = expect_committed_state(moment);
    if (in_use) {
      EXPECT_EQ(served, row_count);
    }
  }
}

// The copies' generations have the same numbers and end at the same positions.
TEST(Splices, TheLogsOfTwoCopiesAreNeverJoined) {
  const TempDir dir;
  const Options options = tiny_options();
  instrumented::always_choose("open.skips_no_generations");
  const std::array<std::string, 4> tables = {"a1", "a2", "b1", "b2"};
  for (const std::string& table : tables)
    put_rows(Database::open(dir.file("a"), options), table, {{"key", "0"}});
  fs::copy_file(dir.file("a"), dir.file("b"));
  for (const std::string& table : tables) {
    crash_after(dir.file(table.substr(0, 1)), options, [&](Database& database) {
      put_rows(database, table, {{"key", "1"}});
    });
  }
  overwrite(dir.file("a-commits"), 0,
            read_file(dir.file("b-commits")).substr(0, segment_stride(options.geometry.segment_bytes)));
  EXPECT_FALSE(works([&] { contents_of(dir.file("a")); }));
  instrumented::always_choose(nullptr);
}

}  // namespace
}  // namespace wharf::test
