// One connection's statements on rows and on SQLite's own file, in turn.
#include "engines/sql/alone.h"

#include <algorithm>

#include "engines/sql/session.h"
#include "harness/clock.h"
#include "harness/draws.h"
#include "harness/failure.h"

namespace bench::sql {
namespace {

constexpr int rounds = 5;
constexpr double rows_per_gb = 4e6;

uint64_t cpu_ns() {
  return now_ns(CLOCK_PROCESS_CPUTIME_ID);
}

class Contender {
 public:
  Contender(Library library, const Store& store, int64_t rows)
      : session_(open_sqlite(library, store)), rows_(rows) {
    session_->execute(fmt::format(
        "PRAGMA journal_mode = WAL; BEGIN EXCLUSIVE;"
        "CREATE TABLE t(id INTEGER PRIMARY KEY, code TEXT UNIQUE, n INTEGER, filler BLOB);"
        "CREATE TABLE log(id INTEGER PRIMARY KEY, n INTEGER, filler BLOB);"
        "INSERT INTO t WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i + 1 < {}) "
        "SELECT i, printf('CNTR%012d', i), i, randomblob(200) FROM c; COMMIT; PRAGMA "
        "wal_checkpoint(TRUNCATE)",
        rows));
  }

  void point_query() {
    const int64_t id = draw();
    expect(number(by_id_, {id}) == id, "row {} is wrong", id);
  }
  void indexed_query() {
    const int64_t id = draw();
    expect(number(by_code_, {Text{fmt::format("CNTR{:012}", id)}}) == id, "row {} is wrong", id);
  }
  void scan() { expect(number(sum_) == rows_ * (rows_ - 1) / 2, "the sum is wrong"); }
  void count() { expect(number(count_) == rows_, "the count is wrong"); }
  void commit() {
    session_->run(begin_);
    session_->run(update_, {draw()});
    session_->run(insert_);
    session_->run(commit_);
  }

 private:
  int64_t draw() { return static_cast<int64_t>(draw_below(random_, rows_)); }
  int64_t number(Query& query, std::initializer_list<Value> arguments = {}) {
    int64_t found = -1;
    session_->run(query, arguments, [&](const Row& row) { found = row.integer(0); });
    return found;
  }

  std::unique_ptr<Session> session_;
  int64_t rows_;
  Random random_ = stream_for(1);
  Query by_id_{"SELECT n FROM t WHERE id = ?1"};
  Query by_code_{"SELECT n FROM t WHERE code = ?1"};
  Query sum_{"SELECT sum(n) FROM t"};
  Query count_{"SELECT count(*) FROM t"};
  Query begin_{"BEGIN"};
  Query update_{"UPDATE t SET filler = randomblob(200) WHERE id = ?1"};
  Query insert_{"INSERT INTO log(n, filler) VALUES (1, randomblob(100))"};
  Query commit_{"COMMIT"};
};

struct Cost {
  double time_us = 0;
  double cpu_us = 0;
};

Cost cost_of(Contender& contender, void (Contender::*action)(), uint64_t duration_ns) {
  const uint64_t begin_ns = now_ns(), cpu_before_ns = cpu_ns();
  uint64_t count = 0;
  for (uint64_t batch = 1; count == 0 || now_ns() < begin_ns + duration_ns; batch = count / 8 + 1) {
    for (uint64_t left = batch; left > 0; --left, ++count) (contender.*action)();
  }
  const double divisor = 1000 * static_cast<double>(count);
  return {static_cast<double>(now_ns() - begin_ns) / divisor,
          static_cast<double>(cpu_ns() - cpu_before_ns) / divisor};
}

double median(std::vector<Cost> costs, double Cost::*part) {
  std::ranges::sort(costs, {}, part);
  return costs[costs.size() / 2].*part;
}

}  // namespace

Json measure_alone(const CommonSettings& settings) {
  std::array<Store, 2> stores{settings.store, settings.store};
  std::filesystem::create_directories(settings.directory);
  if (!std::filesystem::is_empty(settings.directory))
    throw std::runtime_error("name an empty or new directory");
  stores[0].path = settings.directory / "rows.db";
  stores[1].path = settings.directory / "sqlite.db";
  const OnExit remove([&] { std::ranges::for_each(stores, &Store::remove_files); });
  const int64_t rows = std::llround(settings.gb * rows_per_gb);
  Contender ours(Library::rows, stores[0], rows), theirs(Library::sqlite, stores[1], rows);
  const std::array actions{std::pair{"point_query", &Contender::point_query},
                           std::pair{"indexed_query", &Contender::indexed_query},
                           std::pair{"scan", &Contender::scan}, std::pair{"count", &Contender::count},
                           std::pair{"commit", &Contender::commit}};
  const uint64_t duration_ns = from_seconds(settings.seconds / (2.0 * rounds * actions.size()));
  Json figures;
  for (const auto& [name, action] : actions) {
    std::vector<Cost> on_rows, on_sqlite;
    for (int round = 0; round < rounds; ++round) {
      on_rows.push_back(cost_of(ours, action, duration_ns));
      on_sqlite.push_back(cost_of(theirs, action, duration_ns));
    }
    for (const auto& [kind, part] : {std::pair{"time", &Cost::time_us}, std::pair{"cpu", &Cost::cpu_us}}) {
      figures[name][kind] = {{"rows_us", ratio(median(on_rows, part), 1)},
                             {"sqlite_us", ratio(median(on_sqlite, part), 1)},
                             {"ratio", ratio(median(on_rows, part), median(on_sqlite, part))}};
    }
  }
  return figures;
}

}  // namespace bench::sql
