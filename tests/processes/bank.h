// A workload with one fact that any lost, repeated, torn or stale write breaks. Each transfer moves money
// between two accounts, counts itself in both, and counts itself for its teller. So balances sum to zero, and
// the accounts' counts to twice the tellers'.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <deque>
#include <map>

#include "support/child.h"
#include "support/error_of.h"
#include "support/temp_dir.h"
#include "wharf/wharf.h"

namespace wharf::test {

using Contents = std::map<std::string, std::string>;

Contents read_all(Snapshot& snapshot, Table table);

class Bank : public testing::Test {
 protected:
  static constexpr uint32_t tellers_max = 16;
  static constexpr uint32_t nobody = tellers_max;
  static constexpr uint64_t log_bytes_max = 2 << 20;

  Bank();

  Database open() const { return Database::open(path_, options_); }
  static void transfer(Transaction& transaction, uint32_t teller, uint64_t draw);
  // Throws if the snapshot is not that of a prefix of the transfers. Returns each teller's count.
  static std::array<uint64_t, tellers_max> audit(Snapshot snapshot);

  // A teller transfers and audits until it is dismissed.
  void hire(uint32_t count);
  void dismiss(uint32_t teller);
  void dismiss_all();
  // One of the next tellers to reach `step` sends itself `signal`.
  void set_trap(const std::string& step, int signal);
  uint32_t await_victim();  // `nobody` if the trap is never sprung

  [[nodiscard]] bool commits_more(uint32_t teller);
  [[nodiscard]] static bool log_resets(Database& database, uint64_t times);
  // Every acknowledged transfer is there, and at most one more of each teller.
  void expect_exact_books(Database database);

  TempDir dir_;
  std::string path_ = dir_.file();
  Options options_;
  std::deque<Child> tellers_;

 private:
  struct Board {
    std::array<std::atomic<uint64_t>, tellers_max> acknowledged;
    std::array<std::atomic<bool>, tellers_max> dismissed;
    std::array<char, 64> step;
    std::atomic<int> signal;
    std::atomic<uint32_t> arrivals;
    std::atomic<uint32_t> victim = nobody;
  };

  void work(uint32_t teller);

  Shared<Board> board_;
};

}  // namespace wharf::test
