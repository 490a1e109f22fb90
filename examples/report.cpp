// A report beside writers. It reads one snapshot while other processes move money, and its sums are right.
// Usage: report NEW_DATABASE
#include <sys/wait.h>
#include <unistd.h>
#include <wharf/wharf.h>

#include <iostream>
#include <random>

namespace {

constexpr int account_count = 100;
constexpr int writer_count = 4;
constexpr int transfers_each = 250;

void move_money(wharf::Database& db, wharf::Table accounts) {
  std::mt19937 random(getpid());
  for (int transfer = 0; transfer < transfers_each; ++transfer) {
    // Chosen outside the body, which may run more than once.
    const std::string payer = std::to_string(random() % account_count);
    const std::string payee = std::to_string(random() % account_count);
    const long amount = 1 + static_cast<long>(random() % 1000);
    db.update([&](wharf::Transaction& txn) {
      for (const auto& [account, change] : {std::pair(payer, -amount), std::pair(payee, amount)}) {
        txn.put(accounts, account,
                std::to_string(std::stol(txn.get(accounts, account).value_or("0")) + change));
      }
    });
  }
}

struct Report {
  bool operator==(const Report&) const = default;
  long total = 0;
  long owed = 0;
};

Report make_report(wharf::Snapshot& snapshot, wharf::Table accounts) {
  Report report;
  for (const auto [account, text] : snapshot.scan(accounts)) {
    const long balance = std::stol(std::string(text));
    report.total += balance;
    report.owed -= std::min(balance, 0L);
  }
  return report;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return std::cerr << "usage: report NEW_DATABASE\n", 2;
  wharf::Database db = wharf::Database::open(argv[1]);
  const wharf::Table accounts = db.table("accounts");
  move_money(db, accounts);

  wharf::Snapshot morning = db.snapshot();
  const Report at_first = make_report(morning, accounts);
  for (int writer = 0; writer < writer_count; ++writer) {
    if (fork() != 0) continue;
    move_money(db, accounts);
    _exit(0);
  }

  bool right = true;
  for (int running = writer_count, status = 0; running > 0; usleep(1000)) {
    wharf::Snapshot now = db.snapshot();
    right &= make_report(now, accounts).total == 0;
    running -= waitpid(-1, &status, WNOHANG) > 0;
    right &= status == 0;
  }
  right &= make_report(morning, accounts) == at_first;  // it held up no writer, and has not changed

  wharf::Snapshot evening = db.snapshot();
  std::cout << "owed in the morning: " << at_first.owed
            << ", in the evening: " << make_report(evening, accounts).owed
            << (right ? "; every report balanced\n" : "; something went wrong\n");
  return right ? 0 : 1;
}
