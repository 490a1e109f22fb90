// wharf-wake-time: how long after a commit returns in one process a waiter for its key returns in another.
#include <CLI/CLI.hpp>
#include <atomic>

#include "support/child.h"
#include "wharf/operations.h"

namespace {

using Clock = std::chrono::steady_clock;
using namespace wharf;

constexpr size_t commits = 2000;
constexpr std::chrono::milliseconds interval(5);

struct Board {
  std::atomic<size_t> seen;
  std::array<Clock::time_point, commits> committed_at;
};

int measure(const std::string& path) {
  Database database = Database::open(path);
  const Table table = database.table("wharf-wake-time");
  Position after = database.snapshot().position();
  const test::Shared<Board> board;
  test::Child writer([&] {
    for (size_t index = 0; index < commits; ++index) {
      do {
        std::this_thread::sleep_for(interval);
      } while (board->seen < index);
      database.update([&](Transaction& transaction) { transaction.add(table, "key", 1); });
      board->committed_at[index] = Clock::now();
    }
  });

  std::vector<Clock::time_point> woke_at;
  size_t possible = 0;
  while (woke_at.size() < commits) {
    const Change change = wait_for_change(database, table, {}, after, test::patience);
    if (!change) throw std::runtime_error("a change was missed");
    after = change.position;
    woke_at.push_back(Clock::now());
    possible += change.kind == Change::Kind::possible ? 1 : 0;
    board->seen = woke_at.size();
  }
  if (!writer.succeeds()) return 1;
  database.update([&](Transaction& transaction) { transaction.drop_table(table); });

  std::vector<double> lags(commits);
  for (size_t index = 0; index < commits; ++index) {
    lags[index] =
        std::chrono::duration<double, std::micro>(woke_at[index] - board->committed_at[index]).count();
  }
  std::ranges::sort(lags);
  std::printf(
      "%zu changes, %zu reported as only possible; microseconds after the commit returned: p50 %.0f, p99 "
      "%.0f, max %.0f\n",
      commits, possible, lags[commits / 2], lags[commits * 99 / 100], lags.back());
  return 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::string path;
  CLI::App app("Times wait_for_change, in a table that it creates and drops.");
  app.add_option("DB", path, "A database, which others may be using")->required();
  CLI11_PARSE(app, argument_count, arguments);
  return measure(path);
}
