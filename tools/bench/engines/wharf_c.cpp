// Wharf through its C API, with default options.
#include <wharf/wharf_c.h>

#include <utility>

#include "engines/adapter.h"
#include "harness/clock.h"

namespace bench {
namespace {

// Whether there was a row.
bool check(wharf_status status) {
  if (status == WHARF_BUSY) throw Refused(wharf_error_message());
  if (status > WHARF_OK) throw std::runtime_error(wharf_error_message());
  return status == WHARF_OK;
}

wharf_bytes to_c(Bytes bytes) {
  return {bytes.data(), bytes.size()};
}

Bytes from_c(wharf_bytes bytes) {
  return {static_cast<const char*>(bytes.data), bytes.size};
}

class Calls final : public Writer {
 public:
  Calls(wharf_txn* handle, const std::vector<wharf_table>& tables) : handle_(handle), tables_(tables) {}

  std::optional<Bytes> get(TableId table, Bytes key) override {
    wharf_bytes value{};
    if (!check(wharf_get(handle_, tables_[table], to_c(key), &value))) return std::nullopt;
    return from_c(value);
  }
  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    walk(table, range, wharf_cursor_first, wharf_cursor_next, UINT64_MAX, visit);
  }
  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    walk(table, {}, wharf_cursor_last, wharf_cursor_previous, rows_max, visit);
  }
  void put(TableId table, Bytes key, Bytes value) override {
    check(wharf_put(handle_, tables_[table], to_c(key), to_c(value)));
  }
  void erase(TableId table, Bytes key) override { check(wharf_erase(handle_, tables_[table], to_c(key))); }

 private:
  using Move = decltype(&wharf_cursor_next);

  void walk(TableId table, KeyRange range, Move first, Move step, uint64_t rows_max, const Visitor& visit) {
    wharf_bytes key = to_c(range.begin);
    wharf_bytes value{};
    const wharf_bytes end = to_c(range.end);
    wharf_cursor* cursor = nullptr;
    check(wharf_scan(handle_, tables_[table], &key, range.end.empty() ? nullptr : &end, &cursor));
    const OnExit close([&] { wharf_cursor_close(cursor); });
    for (Move move = first; rows_max-- > 0 && check(move(cursor, &key, &value)); move = step) {
      visit(from_c(key), from_c(value));
    }
  }

  wharf_txn* handle_;
  const std::vector<wharf_table>& tables_;
};

class CConnection final : public Connection {
 public:
  CConnection(const Store& store, Access access) {
    wharf_options* options = nullptr;
    check(wharf_options_create(&options));
    const OnExit destroy([&] { wharf_options_destroy(options); });
    check(wharf_options_set(options, "create", access == Access::alone));
    check(wharf_options_set(options, "read_only", access == Access::observe));
    check(wharf_options_set(options, "timeout_ns", from_seconds(store.timeout_seconds)));
    check(wharf_open(store.path.c_str(), options, &database_));
    for (const std::string& name : store.tables)
      check(wharf_open_table(database_, name.c_str(), &tables_.emplace_back()));
  }
  ~CConnection() override { wharf_close(database_); }

  void read(const ReadBody& body) override {
    wharf_txn* snapshot = nullptr;
    check(wharf_snapshot(database_, &snapshot));
    const OnExit end([&] { wharf_end(snapshot); });
    Calls calls(snapshot, tables_);
    body(calls);
  }

  // An exception must not pass through a C function, so it goes round.
  void try_update(const WriteBody& body) override {
    std::exception_ptr thrown;
    auto attempt = [&](wharf_txn* transaction) -> wharf_status {
      try {
        Calls calls(transaction, tables_);
        body(calls);
      } catch (...) {
        thrown = std::current_exception();
      }
      return thrown ? WHARF_INTERRUPTED : WHARF_OK;
    };
    const auto call = [](void* context, wharf_txn* transaction) {
      return (*static_cast<decltype(attempt)*>(context))(transaction);
    };
    const wharf_status status = wharf_update(database_, call, &attempt, nullptr);
    if (thrown) std::rethrow_exception(thrown);
    check(status);
  }

  void load(TableId table, const RowSource& rows) override {
    wharf_loader* loader = nullptr;
    check(wharf_bulk_load(database_, tables_[table], &loader));
    const OnExit abandon([&] { wharf_loader_abandon(loader); });
    rows([&](Bytes key, Bytes value) { check(wharf_loader_append(loader, to_c(key), to_c(value))); });
    check(wharf_loader_commit(std::exchange(loader, nullptr), nullptr));
  }

 private:
  wharf_db* database_ = nullptr;
  std::vector<wharf_table> tables_;
};

}  // namespace

Adapter wharf_c_adapter() {
  return {"wharf-c", wharf_version(), std::make_unique<CConnection, const Store&, Access>};
}

}  // namespace bench
