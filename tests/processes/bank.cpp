#include "processes/bank.h"

#include <cstring>
#include <random>

#include "platform/instrumented/hooks.h"

namespace wharf::test {
namespace {

constexpr uint32_t accounts = 300;
constexpr uint32_t transfers_per_audit = 50;
// A checkpoint's first writes are of pages that hold no accounts, where a late write would not show.
constexpr uint32_t arrivals_to_spring = 3;

struct Account {
  int64_t balance = 0;
  uint64_t transfers = 0;
  std::array<char, 120> filler{};  // changes with each transfer, so that the log fills quickly
};

template <typename T>
T decode(std::optional<Bytes> bytes) {
  T value{};
  if (!bytes) return value;
  if (bytes->size() != sizeof value) throw std::runtime_error("a value has the wrong size");
  std::memcpy(&value, bytes->data(), sizeof value);
  return value;
}

void credit(Transaction& transaction, uint64_t number, int64_t amount) {
  const Table table = transaction.create_table("accounts");
  const std::string key = std::to_string(number % accounts);
  auto account = decode<Account>(transaction.peek(table, key));
  account.balance += amount;
  account.filler.fill(static_cast<char>(++account.transfers));
  transaction.put(table, key, {reinterpret_cast<const char*>(&account), sizeof account});
}

Contents read_named(Snapshot& snapshot, std::string_view name) {
  const std::optional<Table> table = snapshot.find_table(name);
  return table ? read_all(snapshot, *table) : Contents{};
}

}  // namespace

Contents read_all(Snapshot& snapshot, Table table) {
  Contents contents;
  for (const auto [key, value] : snapshot.scan(table)) contents.emplace(key, value);
  return contents;
}

Bank::Bank() {
  options_.geometry = Geometry::tiny();
  options_.log_bytes_max = log_bytes_max;
  options_.timeout = 2 * patience;  // a sleeper wakes within its timeout
}

void Bank::transfer(Transaction& transaction, uint32_t teller, uint64_t draw) {
  const auto amount = static_cast<int64_t>(draw % 1000);
  credit(transaction, draw >> 16, amount);
  credit(transaction, draw >> 40, -amount);
  transaction.add(transaction.create_table("tellers"), std::to_string(teller), 1);
}

std::array<uint64_t, Bank::tellers_max> Bank::audit(Snapshot snapshot) {
  Account sum;
  for (const auto& [key, value] : read_named(snapshot, "accounts")) {
    sum.balance += decode<Account>(value).balance;
    sum.transfers += decode<Account>(value).transfers;
  }
  std::array<uint64_t, tellers_max> counts{};
  for (const auto& [key, value] : read_named(snapshot, "tellers")) {
    counts.at(std::stoul(key)) = decode<uint64_t>(value);
    sum.transfers -= 2 * decode<uint64_t>(value);
  }
  if (sum.balance != 0 || sum.transfers != 0) throw std::runtime_error("the books do not balance");
  return counts;
}

void Bank::work(uint32_t teller) {
  instrumented::on_step([&](std::string_view step) {
    if (board_->signal == 0 || step != board_->step.data()) return;
    if (++board_->arrivals < arrivals_to_spring) return;
    if (const int signal = board_->signal.exchange(0)) {
      board_->victim = teller;
      raise(signal);
    }
  });
  Database database = open();
  std::mt19937_64 random(teller);
  while (!board_->dismissed[teller]) {
    const uint64_t draw = random();
    database.update([&](Transaction& transaction) { transfer(transaction, teller, draw); });
    const uint64_t count = ++board_->acknowledged[teller];
    if (count % transfers_per_audit == 0 && audit(database.snapshot())[teller] != count) {
      throw std::runtime_error("a snapshot misses an acknowledged transfer");
    }
  }
}

void Bank::hire(uint32_t count) {
  for (; count > 0; --count) {
    const auto teller = static_cast<uint32_t>(tellers_.size());
    tellers_.emplace_back([&] { work(teller); });
  }
}

void Bank::dismiss(uint32_t teller) {
  board_->dismissed[teller] = true;
  EXPECT_TRUE(tellers_[teller].succeeds()) << "teller " << teller;
}

void Bank::dismiss_all() {
  for (uint32_t teller = 0; teller < tellers_.size(); ++teller) dismiss(teller);
}

void Bank::set_trap(const std::string& step, int signal) {
  board_->step = {};
  step.copy(board_->step.data(), board_->step.size() - 1);
  board_->arrivals = 0;
  board_->victim = nobody;
  board_->signal = signal;
}

uint32_t Bank::await_victim() {
  return eventually([&] { return board_->victim != nobody; }) ? board_->victim.load() : nobody;
}

bool Bank::commits_more(uint32_t teller) {
  const uint64_t goal = board_->acknowledged[teller] + 10;
  return eventually([&] { return board_->acknowledged[teller] >= goal; });
}

bool Bank::log_resets(Database& database, uint64_t times) {
  const uint64_t goal = database.stats().log_resets + times;
  return eventually([&] { return database.stats().log_resets >= goal; });
}

void Bank::expect_exact_books(Database database) {
  const std::array<uint64_t, tellers_max> counts = audit(database.snapshot());
  for (uint32_t teller = 0; teller < tellers_.size(); ++teller) {
    const uint64_t acknowledged = board_->acknowledged[teller];
    EXPECT_GE(counts[teller], acknowledged) << "teller " << teller;
    EXPECT_LE(counts[teller], acknowledged + (board_->dismissed[teller] ? 0 : 1)) << "teller " << teller;
  }
}

}  // namespace wharf::test
