#include "overload.h"

#include <cmath>
#include <list>
#include <numeric>
#include <random>
#include <utility>

#include "cpu_time.h"
#include "harness/clock.h"
#include "harness/failure.h"
#include "harness/shared_memory.h"
#include "room.h"
#include "support/process.h"
#include "wharf/wharf.h"

namespace bench {
namespace {

using wharf::Database;
using wharf::test::Process;

constexpr int phases = 6, heavy_phase = 1, ticks_per_phase = 6;
constexpr double usual_share = 0.25, heavy_share = 2;  // of the saturated rate
constexpr double buckets_per_doubling = 8;

// The commits that ended in one tick, by the time since their requests arrived.
struct Tick {
  std::array<std::atomic<int64_t>, 512> waits;

  int64_t commits() const { return std::accumulate(waits.begin(), waits.end(), int64_t{0}); }
  double p99_ms() const {
    double left = 0.99 * static_cast<double>(commits());
    size_t bucket = 0;
    while ((left -= static_cast<double>(waits[bucket])) > 0) ++bucket;
    return std::exp2(static_cast<double>(bucket) / buckets_per_doubling) / millisecond_ns;
  }
};

struct Board {
  std::atomic<int> ready;
  std::atomic<uint64_t> saturates_at, paced_at;
  std::atomic<double> saturated_rate;
  std::atomic<int64_t> commits, refusals;
  std::array<Tick, size_t{phases} * ticks_per_phase> ticks;
};

std::string key_of(uint64_t row) {
  return fmt::format("{:08}", row);
}

class Writer {
 public:
  Writer(const Overload& settings, const std::string& path, int number, Board& board)
      : settings_(settings),
        board_(board),
        number_(number),
        random_(number),
        database_(Database::open(path)) {}

  void run(uint64_t phase_ns) {
    constexpr uint64_t nap_ns = 200 * millisecond_ns;
    for (++board_.ready; board_.saturates_at == 0;) sleep_for(nap_ns);
    for (sleep_until(board_.saturates_at); now_ns() < board_.saturates_at + 2 * phase_ns;) commit();
    if (settings_.only_saturates)
      return check_count(), sleep_until(board_.saturates_at + 2 * phase_ns + 2 * nap_ns);
    while (board_.paced_at == 0) sleep_for(nap_ns);

    const uint64_t start = board_.paced_at, end = start + phases * phase_ns;
    const double most_per_ns = heavy_share * board_.saturated_rate / settings_.processes / second_ns;
    for (uint64_t arrival = start;;) {
      arrival += static_cast<uint64_t>(std::exponential_distribution(most_per_ns)(random_));
      if (arrival >= end) break;
      if ((arrival - start) / phase_ns != heavy_phase &&
          !std::bernoulli_distribution(usual_share / heavy_share)(random_))
        continue;
      if (now_ns() < arrival) sleep_until(arrival);  // a timer that is due is set all the same
      commit();
      const uint64_t now = now_ns();
      if (now >= end) break;
      ++board_.ticks[(now - start) * ticks_per_phase / phase_ns]
            .waits[std::ceil(std::log2(now - arrival + 1) * buckets_per_doubling)];
    }
    check_count();
    sleep_until(end);
  }

 private:
  void check_count() {
    expect(database_.snapshot().get(counts_, key_of(number_)).value_or("0") == std::to_string(commits_),
           "the count of writer {} is not that of its commits", number_);
  }

  void commit() {
    const auto body = [&](wharf::Transaction& txn) {
      for (int put = 0; put < settings_.puts; ++put) {
        std::ranges::fill(value_, static_cast<char>(random_()));
        txn.put(rows_, key_of(random_() % settings_.rows), value_);
      }
      txn.put(counts_, key_of(number_),
              std::to_string(std::stoll(txn.get(counts_, key_of(number_)).value_or("0")) + 1));
    };
    try {
      if (settings_.exclusive) {
        wharf::Transaction txn = database_.begin_exclusive();
        body(txn);
        txn.commit();
      } else {
        database_.update(body);
      }
      ++commits_;
      ++board_.commits;
    } catch (const wharf::Error& error) {
      if (error.code() != wharf::Errc::busy) throw;
      ++board_.refusals;
    }
  }

  const Overload& settings_;
  Board& board_;
  int number_;
  std::mt19937_64 random_;
  Database database_;
  wharf::Table rows_ = database_.table("rows"), counts_ = database_.table("counts");
  std::string value_ = std::string(settings_.row_bytes, 'x');
  int64_t commits_ = 0;
};

void load(const Overload& settings, const std::string& path) {
  Database database = Database::open(path);
  database.table("counts");
  wharf::BulkLoader loader = database.bulk_load(database.table("rows"));
  const std::string value(settings.row_bytes, 'x');
  for (int row = 0; row < settings.rows; ++row) loader.append(key_of(row), value);
  loader.commit();
}

// Returns the longest time in which no commit ended.
uint64_t watch_until(uint64_t end_ns, const Board& board) {
  uint64_t longest = 0, moved_at = now_ns();
  for (int64_t seen = board.commits; now_ns() < end_ns; sleep_for(5 * millisecond_ns)) {
    if (std::exchange(seen, board.commits) != seen) moved_at = now_ns();
    longest = std::max(longest, now_ns() - moved_at);
  }
  return longest;
}

}  // namespace

void run_overload(const Overload& settings, double seconds, const std::string& path) {
  constexpr uint64_t notice_ns = 300 * millisecond_ns;
  check_room_for(settings.processes);
  load(settings, path);
  const uint64_t phase_ns = from_seconds(seconds);
  const Shared<Board> board;
  std::list<Process> writers;
  for (int number = 0; number < settings.processes; ++number) {
    writers.emplace_back([&] { Writer(settings, path, number, *board).run(phase_ns); });
    for (; board->ready + 3 < number || (number + 1 == settings.processes && board->ready <= number);
         sleep_for(millisecond_ns / 10))
      expect(!writers.back().poll(), "a writer {}", writers.back().ending());
  }

  board->saturates_at = now_ns() + notice_ns;
  sleep_until(board->saturates_at);
  uint64_t pause_ns = watch_until(board->saturates_at + phase_ns, *board);
  const int64_t warm_up = board->commits;
  const uint64_t cpu_before = cpu_ns(writers);
  pause_ns = std::max(pause_ns, watch_until(board->saturates_at + 2 * phase_ns - notice_ns / 10, *board));
  const auto commits = static_cast<double>(std::max<int64_t>(board->commits - warm_up, 1));
  const double saturated =
      commits * second_ns / static_cast<double>(now_ns() - board->saturates_at - phase_ns);
  fmt::print(
      "{} processes: {:.0f} commits/s saturated, at {:.0f} us of CPU each, and {:.0f} in the warm-up\n",
      settings.processes, saturated, static_cast<double>(cpu_ns(writers) - cpu_before) / 1e3 / commits,
      static_cast<double>(warm_up) / seconds);
  const auto join = [&] {
    const wharf::Stats stats = Database::open(path).stats();
    for (Process& writer : writers) {
      writer.join();
      expect(writer.has_succeeded(), "a writer {}", writer.ending());
    }
    fmt::print(
        "longest pause {} ms, {} busy, {} flushes, {} takeovers of the checkpoint, {} of the flush and {} of "
        "the turn, log of {} MiB\n",
        pause_ns / millisecond_ns, board->refusals.load(), stats.flushes, stats.checkpoint_takeovers,
        stats.flush_takeovers, stats.commit_takeovers, stats.log_file_bytes >> 20);
  };
  if (settings.only_saturates) return join();
  board->saturated_rate = saturated;
  board->paced_at = now_ns() + notice_ns;
  sleep_until(board->paced_at);
  pause_ns = std::max(pause_ns, watch_until(board->paced_at + phases * phase_ns, *board));
  join();

  const double tick_seconds = seconds / ticks_per_phase;
  std::string rates, tails;
  double heavy = 0;
  for (size_t index = 0; index < board->ticks.size(); ++index) {
    const double rate = static_cast<double>(board->ticks[index].commits()) / tick_seconds;
    if (index / ticks_per_phase == heavy_phase) heavy += rate / ticks_per_phase;
    const char* const gap = index % ticks_per_phase == 0 ? " |" : "";
    rates += fmt::format("{} {:.0f}", gap, 100 * rate / saturated);
    tails += fmt::format("{} {:.1f}", gap, board->ticks[index].p99_ms());
  }
  fmt::print("{:.0f}% of the saturated rate when overloaded\n", 100 * heavy / saturated);
  fmt::print("each {:.2f} s, % of the saturated rate:{}\nand p99, ms:{}\n", tick_seconds, rates, tails);
}

}  // namespace bench
