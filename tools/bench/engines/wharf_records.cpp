// Wharf's records. The numbers that start a gateway row's value are integer columns, and its key and filler are blobs.
#include <wharf/records.h>

#include <map>

#include "engines/wharf.h"
#include "gateway/schema.h"

namespace bench {
namespace {

using namespace wharf::records;

class Shape {
 public:
  Shape(wharf::Database& database, const std::string& name)
      : numbers_(numbers_of(name)), records_(define(database, name)) {}

  const Records* operator->() const { return &records_; }

  Fields fields(Bytes key, Bytes value) const {
    Fields result;
    result.reserve(2 + numbers_.size());
    result.push_back({"key", Blob{std::string(key)}});
    result.push_back({"filler", Blob{std::string(value.substr(8 * numbers_.size()))}});
    for (size_t at = 0; at < numbers_.size(); ++at)
      result.push_back({numbers_[at], static_cast<int64_t>(gateway::word_at(value, at))});
    return result;
  }

  Bytes value(const Record& record, std::string& buffer) const {
    buffer.clear();
    for (const std::string& column : numbers_)
      buffer += Bytes(gateway::encode<8>({static_cast<uint64_t>(record.integer(column))}));
    return buffer += record.blob("filler");
  }

 private:
  static std::vector<std::string> numbers_of(const std::string& table) {
    std::map<std::string, std::vector<std::string>> known = {{"containers", {"moves", "holds"}},
                                                             {"accounts", {"balance"}},
                                                             {"events", {"container", "moves"}},
                                                             {"ledger", {"payer", "payee", "amount"}}};
    return known[table];
  }

  Records define(wharf::Database& database, const std::string& name) const {
    std::string definition = "key blob primary key, filler blob";
    for (const std::string& column : numbers_) definition += ", " + column + " integer not null";
    return Records::define(database, name, definition);
  }

  std::vector<std::string> numbers_;
  Records records_;
};

template <typename Interface, typename View>
class Reads : public Interface {
 public:
  Reads(View& view, const std::vector<Shape>& tables) : view_(view), tables_(tables) {}

  std::optional<Bytes> get(TableId table, Bytes key) override {
    const std::optional<Record> record = tables_[table]->get(view_, {Blob{std::string(key)}});
    return record ? std::optional(tables_[table].value(*record, buffer_)) : std::nullopt;
  }

  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    Query query{.order_by = "key", .begin = Blob{std::string(range.begin)}};
    if (!range.end.empty()) query.end = Blob{std::string(range.end)};
    visit_all(table, std::move(query), visit);
  }

  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    visit_all(table, {.reverse = true, .limit = rows_max}, visit);
  }

 protected:
  void visit_all(TableId table, Query&& query, const Visitor& visit) {
    for (const Record& record : tables_[table]->find(view_, std::move(query)))
      visit(record.blob("key"), tables_[table].value(record, buffer_));
  }

  View& view_;
  const std::vector<Shape>& tables_;
  std::string buffer_;
};

class Writes final : public Reads<Writer, wharf::Transaction> {
 public:
  using Reads::Reads;
  void put(TableId table, Bytes key, Bytes value) override {
    tables_[table]->put(view_, tables_[table].fields(key, value));
  }
  void erase(TableId table, Bytes key) override { tables_[table]->erase(view_, {Blob{std::string(key)}}); }
};

class RecordsConnection final : public Connection {
 public:
  RecordsConnection(const Store& store, Access access) : database_(open_wharf(store, access)) {
    for (const std::string& name : store.tables) tables_.emplace_back(database_, name);
  }

  void read(const ReadBody& body) override {
    wharf::Snapshot snapshot = database_.snapshot();
    Reads<Reader, wharf::Snapshot> reads(snapshot, tables_);
    body(reads);
  }

  void try_update(const WriteBody& body) override {
    refusing_when_busy([&] {
      database_.update([&](wharf::Transaction& transaction) {
        Writes writes(transaction, tables_);
        body(writes);
      });
    });
  }

  void load(TableId table, const RowSource& rows) override {
    wharf::Transaction batch = database_.begin();
    load_in_batches(
        rows, 256 << 10, [&](Bytes key, Bytes value) { Writes(batch, tables_).put(table, key, value); },
        [&] {
          std::ignore = batch.commit_deferred();
          batch = database_.begin();
        });
    batch.commit();
  }

  std::optional<wharf::Stats> stats() override { return database_.stats(); }

 private:
  wharf::Database database_;
  std::vector<Shape> tables_;
};

}  // namespace

Adapter wharf_records_adapter() {
  return {"wharf-records", BENCH_WHARF_VERSION, std::make_unique<RecordsConnection, const Store&, Access>};
}

}  // namespace bench
