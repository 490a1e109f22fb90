// A connection that takes SQL, whatever answers it.
#pragma once

#include <variant>

#include "engines/adapter.h"

namespace bench::sql {

struct Text {
  Bytes bytes;
};
using Value = std::variant<int64_t, Text, Bytes>;

// A statement, which its session prepares as it is first run. Parameters are ?1, ?2 and so on.
struct Query {
  std::string text;
  size_t number = 0;  // the session's for it, from 1
};

class Row {
 public:
  virtual ~Row() = default;
  virtual int64_t integer(int column) const = 0;
  virtual Bytes bytes(int column) const = 0;
};
using RowVisitor = std::function<void(const Row&)>;

// Any call may throw Refused.
class Session {
 public:
  virtual ~Session() = default;
  virtual void execute(const std::string& statements) = 0;
  virtual void run(Query& query, std::span<const Value> arguments, const RowVisitor& visit) = 0;
  virtual void roll_back() noexcept = 0;  // any open transaction

  void run(Query& query, std::initializer_list<Value> arguments = {}, const RowVisitor& visit = {}) {
    run(query, std::span(arguments.begin(), arguments.size()), visit);
  }
};

// Two libraries have SQLite's symbols, so neither is linked, and each is loaded by its path.
enum class Library { sqlite, rows };
std::string version_of(Library library);
// With full syncs, the store's timeout and a 64 MB cache.
std::unique_ptr<Session> open_sqlite(Library library, const Store& store);

}  // namespace bench::sql
