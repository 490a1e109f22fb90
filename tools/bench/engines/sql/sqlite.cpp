// The gateway in SQLite's dialect: on Wharf's rows, and on SQLite's own file in WAL mode.
//
// On rows a write begins with plain BEGIN. Tuning: "immediate" uses BEGIN IMMEDIATE, as SQLite's own file always needs.
// "many" does too, and stores PRAGMA wharf_writers=many.
#include "engines/sql/connection.h"
#include "engines/wharf.h"

namespace bench {
namespace {

using namespace sql;

constexpr uint64_t load_batch_bytes = 8 << 20;

int64_t integer(uint64_t number) {
  return static_cast<int64_t>(number);
}

class SqliteSqlConnection final : public SqlConnection {
 public:
  SqliteSqlConnection(Library library, const Store& store, Access access)
      : SqlConnection(
            open_sqlite(library, store), store, "BEGIN",
            library == Library::sqlite || store.tuning.contains("many") || store.tuning.contains("immediate")
                ? "BEGIN IMMEDIATE"
                : "BEGIN") {
    if (library == Library::rows && access == Access::observe) observed_ = open_wharf(store, access);
    if (access != Access::alone) return;
    session_->execute("PRAGMA journal_mode = WAL");
    create_tables({});
    const std::string writers = store.tuning.contains("many") ? "many" : "default";
    Query stored{"PRAGMA wharf_writers"};
    bool differs = false;
    session_->run(stored, {}, [&](const Row& row) { differs = row.bytes(0) != writers; });
    if (differs) session_->execute("PRAGMA wharf_writers = " + writers);
  }

  void load(TableId table, const RowSource& rows) override {
    session_->execute("BEGIN EXCLUSIVE");
    load_in_batches(
        rows, load_batch_bytes, [&](Bytes key, Bytes value) { tables_[table].insert(*session_, key, value); },
        [&] { session_->execute("COMMIT; BEGIN EXCLUSIVE"); });
    session_->execute("COMMIT");
  }

  std::optional<wharf::Stats> stats() override {
    return observed_ ? std::optional(observed_->stats()) : std::nullopt;
  }

 private:
  void move(const gateway::Order& order, Text code, Bytes filler) override {
    const gateway::Stamp& stamp = order.stamp;
    in_transaction().run(add_move_, {code});
    session_->run(add_event_, {code, integer(stamp.clock_ns), stamp.worker, stamp.sequence,
                               integer(order.container), filler});
  }

  void bill(const gateway::Order& order, Bytes filler) override {
    const auto& [payer, payee, amount] = order.transfer;
    const gateway::Stamp& stamp = order.stamp;
    in_transaction().run(add_to_balance_, {integer(payer), -amount});
    session_->run(add_to_balance_, {integer(payee), amount});
    session_->run(add_transfer_, {integer(stamp.clock_ns), stamp.worker, stamp.sequence, integer(payer),
                                  integer(payee), amount, filler});
  }

  // A fourth hold is never added: the second statement finds three that the container counts, and deletes them.
  void inspect(Text code, std::span<const Bytes, gateway::holds_max> fillers) override {
    in_transaction().run(add_hold_, {code, fillers[0], fillers[1], fillers[2]});
    session_->run(clear_holds_, {code});
    session_->run(count_holds_, {code});
  }

  std::optional<wharf::Database> observed_;
  Query add_move_{"UPDATE containers SET moves = moves + 1 WHERE code = ?1"};
  Query add_event_{
      "INSERT INTO events(clock, worker, sequence, container, moves, filler) "
      "SELECT ?2, ?3, ?4, ?5, moves, ?6 FROM containers WHERE code = ?1"};
  Query add_to_balance_{"UPDATE accounts SET balance = balance + ?2 WHERE id = ?1"};
  Query add_transfer_{
      "INSERT INTO ledger(clock, worker, sequence, payer, payee, amount, filler) VALUES (?1, ?2, ?3, ?4, ?5, "
      "?6, ?7)"};
  Query add_hold_{
      "INSERT INTO holds(container, slot, filler) SELECT code, holds, CASE holds WHEN 0 THEN ?2 WHEN 1 THEN "
      "?3 ELSE ?4 END "
      "FROM containers WHERE code = ?1 AND holds < 3"};
  Query clear_holds_{
      "DELETE FROM holds WHERE container = ?1 AND (SELECT holds FROM containers WHERE code = ?1) = 3"};
  Query count_holds_{
      "UPDATE containers SET holds = (SELECT count(*) FROM holds WHERE container = ?1) WHERE code = ?1"};
};

auto connector(Library library) {
  return [library](const Store& store, Access access) {
    return std::make_unique<SqliteSqlConnection>(library, store, access);
  };
}

}  // namespace

Adapter wharf_sql_adapter() {
  return {"wharf-sql", BENCH_WHARF_VERSION, connector(Library::rows)};
}

Adapter sqlite_sql_adapter() {
  return {"sqlite-sql", version_of(Library::sqlite), connector(Library::sqlite)};
}

}  // namespace bench
