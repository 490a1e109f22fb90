#include "herd.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <list>

#include "harness/clock.h"
#include "harness/failure.h"
#include "harness/shared_memory.h"
#include "room.h"
#include "support/process.h"
#include "wharf/wharf.h"

#ifdef WHARF_CROWD_HAS_LMDB
#include <lmdb.h>
#endif

namespace bench {
namespace {

using wharf::test::Process;

constexpr int struck_every = 25, herd_max = 10'000;

struct Store {
  const char* name;
  // Opens and closes. Unless it only `looks`, it puts that row. Returns whether the row was there before.
  bool (*visit)(const std::string& path, const std::string& key, bool looks);
  std::vector<double> p99_ms{};
};

bool visit_wharf(const std::string& path, const std::string& key, bool looks) {
  wharf::Database database = wharf::Database::open(path);
  const wharf::Table table = database.table("herd");
  const bool was_there = database.snapshot().get(table, key) == key;
  if (!looks) database.update([&](wharf::Transaction& txn) { txn.put(table, key, key); });
  database.close();
  return was_there;
}

#ifdef WHARF_CROWD_HAS_LMDB
bool visit_lmdb(const std::string& path, const std::string& key, bool looks) {
  const auto check = [](int result) { expect(result == 0, "LMDB: {}", mdb_strerror(result)); };
  MDB_env* opened = nullptr;
  check(mdb_env_create(&opened));
  const std::unique_ptr<MDB_env, void (*)(MDB_env*)> env(opened, mdb_env_close);
  check(mdb_env_set_mapsize(opened, size_t{1} << 30));
  check(mdb_env_open(opened, path.c_str(), MDB_NOSUBDIR, 0644));
  MDB_txn* txn = nullptr;
  MDB_dbi table = 0;
  std::string bytes = key;
  MDB_val row{bytes.size(), bytes.data()}, found{};
  check(mdb_txn_begin(opened, nullptr, 0, &txn));
  check(mdb_dbi_open(txn, nullptr, 0, &table));
  const bool was_there = mdb_get(txn, table, &row, &found) == 0;
  if (!looks) check(mdb_put(txn, table, &row, &row, 0));
  check(mdb_txn_commit(txn));
  return was_there;
}
#endif

// Those who are struck are left out of the times.
double time_round(const Store& store, int processes, int round, const std::string& path) {
  const auto key_of = [&](int index) { return fmt::format("{}.{}", index, round); };
  const Shared<std::array<std::atomic<uint64_t>, herd_max>> ends;
  const uint64_t start = now_ns() + processes * (2 * millisecond_ns);
  std::list<Process> herd;
  std::vector<const Process*> struck;
  for (int index = 0; index < processes; ++index) {
    herd.emplace_back([&] {
      sleep_until(start);
      expect(!store.visit(path, key_of(index), false), "{} has a row that nobody put", store.name);
      (*ends)[index] = now_ns();
    });
    if (index % struck_every == struck_every - 1) struck.push_back(&herd.back());
  }
  sleep_until(start + millisecond_ns);
  for (bool kills = false; const Process* victim : struck)
    victim->signal((kills = !kills) ? SIGKILL : SIGSTOP);
  sleep_for(100 * millisecond_ns);
  for (const Process* victim : struck) victim->resume();
  for (Process& program : herd)
    expect((program.join(), program.has_succeeded() || program.was_killed()), "a program failed");

  std::vector<double> times;
  for (int index = 0; index < processes; ++index) {
    const uint64_t end = (*ends)[index];
    expect(end == 0 || store.visit(path, key_of(index), true), "{} lacks a row", store.name);
    if (index % struck_every != struck_every - 1)
      times.push_back(static_cast<double>(end - start) / millisecond_ns);
  }
  std::ranges::sort(times);
  return times[times.size() * 99 / 100];
}

}  // namespace

void run_herd(int processes, int rounds, const std::string& path) {
  if (processes > herd_max)
    throw std::runtime_error(fmt::format("a herd has {} processes at most", herd_max));
  check_room_for(processes);
  std::vector<Store> stores{{"wharf", visit_wharf}};
#ifdef WHARF_CROWD_HAS_LMDB
  stores.push_back({"lmdb", visit_lmdb});
#endif
  for (const Store& store : stores) store.visit(path + store.name, "first", false);
  for (int round = 0; round < rounds; ++round) {
    for (Store& store : stores)
      store.p99_ms.push_back(time_round(store, processes, round, path + store.name));
  }
  for (const Store& store : stores)
    fmt::print("{:5} {} at once, p99 of each round in ms: {:.0f}\n", store.name, processes,
               fmt::join(store.p99_ms, " "));
}

}  // namespace bench
