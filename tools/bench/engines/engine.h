// The little that a workload needs from a store, so that the same code runs on Wharf and on its peers.
#pragma once

#include <wharf/stats.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace bench {

namespace gateway {
struct Order;
}

using Bytes = std::string_view;
using TableId = size_t;  // an index into Store::tables

// From `begin` up to, but not including, `end`. An empty `end` is the end of the table.
struct KeyRange {
  Bytes begin;
  Bytes end;

  bool ends_before(Bytes key) const { return !end.empty() && key >= end; }
};

using Visitor = std::function<void(Bytes key, Bytes value)>;
using RowSource = std::function<void(const Visitor& append)>;

// Returned bytes last until the next call. A visitor must not call the Reader.
class Reader {
 public:
  virtual ~Reader() = default;
  virtual std::optional<Bytes> get(TableId table, Bytes key) = 0;
  virtual void scan(TableId table, KeyRange range, const Visitor& visit) = 0;
  // The last `rows_max` rows of the table, from its end.
  virtual void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) = 0;
};

class Writer : public Reader {
 public:
  virtual void put(TableId table, Bytes key, Bytes value) = 0;
  virtual void erase(TableId table, Bytes key) = 0;
  // Does one of the gateway's transactions whole, in the engine's own language. False if it has no such way.
  virtual bool carry_out(const gateway::Order& /*order*/) { return false; }
};

using ReadBody = std::function<void(Reader&)>;
using WriteBody = std::function<void(Writer&)>;
using Ticket = uint64_t;

// The transaction did not commit, and may be tried again.
class Refused : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One thread's use of a store.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual void read(const ReadBody& body) = 0;  // in one snapshot
  // Serializable, and durable on return. `body` may run more than once. May throw Refused.
  virtual void try_update(const WriteBody& body) = 0;
  void update(const WriteBody& body);  // tries until it commits
  // Fills an empty table from ascending rows, durably, by the engine's fastest way.
  virtual void load(TableId table, const RowSource& rows) = 0;

  // Background work that the engine leaves to the application. Called often, by one connection.
  virtual void maintain() {}

  // Only Wharf has the rest. The defaults throw, apart from stats.
  virtual std::optional<wharf::Stats> stats() { return std::nullopt; }
  virtual Ticket try_update_deferred(const WriteBody& body);
  // Appends a ticket for each that it has ordered, even if it throws.
  virtual void try_update_many(std::span<const WriteBody> bodies, std::vector<Ticket>& tickets);
  virtual bool is_durable(Ticket ticket);
  virtual void await_durable(Ticket ticket);
  virtual void update_exclusively(const WriteBody& body);
  // Calls `on_wake` at once and after each change of `key`, until the time that it last returned has come.
  virtual void watch(TableId table, Bytes key, const std::function<uint64_t()>& on_wake);
};

enum class Access {
  alone,    // no other process has it open: create the tables, and recover if need be
  shared,   // beside others
  observe,  // beside others, only for stats and maintain
};

// A store and how to open it. Its data is at `path`; its side files are `path` plus "-" and a suffix.
struct Store {
  std::string engine = "wharf";
  std::set<std::string> tuning;  // see docs/reference/benchmarks.md
  double timeout_seconds = 10;
  size_t cache_bytes = size_t{8} << 30;  // RocksDB's
  std::string server;                    // PostgreSQL's connection string
  std::filesystem::path path;
  std::vector<std::string> tables;

  std::unique_ptr<Connection> connect(Access access) const;
  bool needs_threads() const { return engine == "rocksdb"; }

  uint64_t main_bytes() const;
  uint64_t side_bytes() const;  // the log included
  std::filesystem::path log_path() const { return path.string() + "-commits"; }
  void remove_files() const;
};

// The engines in this build, each with its version.
std::vector<std::pair<std::string, std::string>> available_engines();

}  // namespace bench
