#include "situations/host_connections.h"

#include "engines/wharf.h"
#include "gateway/schema.h"

namespace bench::gateway {
namespace {

struct RowName {
  TableId table;
  std::string key;
};

// Notes a transaction's event or ledger row, whose key no other transaction has.
class NotingWriter final : public Writer {
 public:
  NotingWriter(Writer& writer, std::optional<RowName>& noted) : writer_(writer), noted_(noted) {}

  std::optional<Bytes> get(TableId table, Bytes key) override { return writer_.get(table, key); }
  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    writer_.scan(table, range, visit);
  }
  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    writer_.scan_backward(table, rows_max, visit);
  }
  void put(TableId table, Bytes key, Bytes value) override {
    if (table == events || table == ledger) noted_ = {table, std::string(key)};
    writer_.put(table, key, value);
  }
  void erase(TableId table, Bytes key) override { writer_.erase(table, key); }
  bool carry_out(const Order& order) override {
    if (order.table != holds) noted_ = {order.table, std::string(order.stamp.key())};
    return writer_.carry_out(order);
  }

 private:
  Writer& writer_;
  std::optional<RowName>& noted_;
};

class AnyPrimary final : public Connection {
 public:
  AnyPrimary(const Hosts& hosts, const Store& store) : hosts_(hosts), store_(store) { move(); }

  void read(const ReadBody& body) override { connection_->read(body); }
  void load(TableId table, const RowSource& rows) override { connection_->load(table, rows); }

  // After not_primary it runs again without looking, so a commit that had taken effect would show twice.
  void try_update(const WriteBody& body) override {
    std::optional<RowName> row;
    for (bool is_in_doubt = false;; move()) {
      try {
        return connection_->try_update([&](Writer& writer) {
          if (is_in_doubt && row && writer.get(row->table, row->key)) return;
          NotingWriter noting(writer, row);
          body(noting);
        });
      } catch (const Refused&) {
        if (!is_in_doubt) throw;
      } catch (const wharf::Error& error) {
        if (error.code() != wharf::Errc::not_primary && error.code() != wharf::Errc::outcome_unknown) throw;
        is_in_doubt |= error.code() == wharf::Errc::outcome_unknown;
      }
    }
  }

 private:
  void move() {
    const size_t host = hosts_.await_primary(store_);
    if (std::exchange(host_, host) != host)
      connection_ = hosts_.store_of(host, store_).connect(Access::shared);
  }

  const Hosts& hosts_;
  const Store& store_;
  size_t host_ = SIZE_MAX;
  std::unique_ptr<Connection> connection_;
};

// For standbys that may lag.
class ReadsAfterThePrimary final : public Connection {
 public:
  ReadsAfterThePrimary(const Store& primary, const Store& standby)
      : primary_(open_wharf(primary, Access::observe)),
        standby_(open_wharf(standby, Access::observe)),
        connection_(standby.connect(Access::shared)) {}

  void read(const ReadBody& body) override {
    (void)standby_.snapshot(wharf::Freshness::at_least(primary_.snapshot().point()));
    connection_->read(body);
  }
  void try_update(const WriteBody& body) override { connection_->try_update(body); }
  void load(TableId table, const RowSource& rows) override { connection_->load(table, rows); }

 private:
  wharf::Database primary_;
  wharf::Database standby_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<Connection> connect_to_any_primary(const Hosts& hosts, const Store& store) {
  return std::make_unique<AnyPrimary>(hosts, store);
}

std::unique_ptr<Connection> connect_for_fresh_reads(const Hosts& hosts, size_t host, const Store& store) {
  const Store standby = hosts.store_of(host, store);
  if (hosts.has_quorum()) return standby.connect(Access::shared);
  return std::make_unique<ReadsAfterThePrimary>(store, standby);
}

}  // namespace bench::gateway
