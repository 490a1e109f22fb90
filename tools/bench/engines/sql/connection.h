// What the engines that run the gateway in SQL share.
//
// Tuning: "orm" reads each row into the program and writes it back, where the arithmetic is otherwise in SQL. "rowids" has the
// database choose an id for each row, and is fixed as the data is loaded.
#pragma once

#include "engines/sql/tables.h"
#include "gateway/schema.h"

namespace bench::sql {

class SqlConnection : public Connection, protected Writer {
 public:
  void read(const ReadBody& body) override {
    transact(begin_read_, [&] { body(*this); });
  }
  void try_update(const WriteBody& body) override {
    transact(begin_write_, [&] { body(*this); });
  }

 protected:
  SqlConnection(std::unique_ptr<Session> session, const Store& store, std::string begin_read,
                std::string begin_write);

  void create_tables(const Dialect& dialect);
  // The transaction begins with its first statement, unless that is run on `session_`, which makes it one of its own.
  void transact(Query& begin, const std::function<void()>& body);
  Session& in_transaction();

  // The gateway's transactions, with the arithmetic in SQL. `filler` is that of the new row.
  virtual void move(const gateway::Order& order, Text code, Bytes filler) = 0;
  virtual void bill(const gateway::Order& order, Bytes filler) = 0;
  virtual void inspect(Text code, std::span<const Bytes, gateway::holds_max> fillers) = 0;

  std::unique_ptr<Session> session_;
  std::vector<Table> tables_;
  Query begin_read_;
  Query begin_write_;

 private:
  std::optional<Bytes> get(TableId table, Bytes key) override {
    return tables_[table].get(in_transaction(), key);
  }
  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    tables_[table].scan(in_transaction(), range, visit);
  }
  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    tables_[table].scan_backward(in_transaction(), rows_max, visit);
  }
  void put(TableId table, Bytes key, Bytes value) override {
    tables_[table].put(in_transaction(), key, value);
  }
  void erase(TableId table, Bytes key) override { tables_[table].erase(in_transaction(), key); }
  bool carry_out(const gateway::Order& order) override;

  bool is_orm_;
  bool has_ids_;
  Query* unsent_begin_ = nullptr;
  Query commit_{"COMMIT"};
};

}  // namespace bench::sql
