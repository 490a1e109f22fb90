#include "engines/sql/connection.h"

#include <utility>

namespace bench::sql {

SqlConnection::SqlConnection(std::unique_ptr<Session> session, const Store& store, std::string begin_read,
                             std::string begin_write)
    : session_(std::move(session)),
      tables_(store.tables.begin(), store.tables.end()),
      begin_read_{std::move(begin_read)},
      begin_write_{std::move(begin_write)},
      is_orm_(store.tuning.contains("orm")),
      has_ids_(store.tuning.contains("rowids")) {}

void SqlConnection::create_tables(const Dialect& dialect) {
  for (const Table& table : tables_) session_->execute(table.definition(dialect, has_ids_));
  for (const Table& table : tables_) {
    if (table.name() != "events") continue;
    bool has_ids = true;
    try {
      session_->execute("SELECT id FROM events LIMIT 0");
    } catch (const Refused&) {
      throw;
    } catch (const std::runtime_error&) {
      has_ids = false;
    }
    if (has_ids != has_ids_)
      throw std::runtime_error(
          fmt::format("this data was loaded {} --tune rowids", has_ids ? "with" : "without"));
  }
}

void SqlConnection::transact(Query& begin, const std::function<void()>& body) {
  const OnExit roll_back([&] { session_->roll_back(); });
  unsent_begin_ = &begin;
  body();
  if (unsent_begin_ == nullptr) session_->run(commit_);
}

Session& SqlConnection::in_transaction() {
  if (unsent_begin_ != nullptr) session_->run(*std::exchange(unsent_begin_, nullptr));
  return *session_;
}

bool SqlConnection::carry_out(const gateway::Order& order) {
  using namespace gateway;
  if (is_orm_) return false;
  if (order.table == ledger) {
    bill(order, Bytes(order.transfer.value(order.stamp)).substr(3 * sizeof(uint64_t)));
  } else if (order.table == events) {
    move(order, {Container::key_of(order.container)},
         Bytes(Event{}.value(order.stamp)).substr(2 * sizeof(uint64_t)));
  } else {
    const auto filler = [&](uint64_t slot) { return Hold{order.container, slot}.value(); };
    inspect({Container::key_of(order.container)},
            std::array<Bytes, holds_max>{filler(0), filler(1), filler(2)});
  }
  return true;
}

}  // namespace bench::sql
