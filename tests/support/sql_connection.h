// A SQLite connection for the tests and the tools, used as any program would use it.
#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>

namespace wharf::test {

struct SqlError : std::runtime_error {
  explicit SqlError(sqlite3* connection)
      : std::runtime_error(sqlite3_errmsg(connection)), code(sqlite3_extended_errcode(connection)) {}
  int code;
};

class SqlConnection {
 public:
  explicit SqlConnection(const std::string& uri, const char* vfs = "wharf", int busy_timeout_ms = 60'000) {
    sqlite3* opened = nullptr;
    const int code = sqlite3_open_v2(uri.c_str(), &opened,
                                     SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI, vfs);
    connection_.reset(opened);
    if (code != SQLITE_OK) throw SqlError(opened);
    sqlite3_busy_timeout(opened, busy_timeout_ms);
  }

  static void load_extension(const std::string& path) {
    const SqlConnection loader(":memory:", "unix");
    sqlite3_enable_load_extension(loader.get(), 1);
    char* message = nullptr;
    if (sqlite3_load_extension(loader.get(), path.c_str(), nullptr, &message) != SQLITE_OK)
      throw std::runtime_error(message);
  }

  sqlite3* get() const { return connection_.get(); }

  void run(const std::string& script) const {
    if (sqlite3_exec(get(), script.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) throw SqlError(get());
  }

  // It is kept for the next call with the same text.
  sqlite3_stmt* prepare(std::string_view sql) {
    if (const auto known = statements_.find(sql); known != statements_.end()) return known->second.get();
    sqlite3_stmt* statement = nullptr;
    if (sqlite3_prepare_v2(get(), sql.data(), static_cast<int>(sql.size()), &statement, nullptr) != SQLITE_OK)
      throw SqlError(get());
    return statements_.emplace(sql, statement).first->second.get();
  }

  // Each runs one statement to its end. This gives the first column of its last row, or 0.
  int64_t number(std::string_view sql, std::initializer_list<int64_t> parameters = {}) {
    int64_t last = 0;
    for_each_row(sql, parameters, [&](sqlite3_stmt* row) { last = sqlite3_column_int64(row, 0); });
    return last;
  }
  // The first column of every row, with spaces between.
  std::string text(std::string_view sql) {
    std::string all;
    for_each_row(sql, {}, [&](sqlite3_stmt* row) {
      const auto* column = reinterpret_cast<const char*>(sqlite3_column_text(row, 0));
      all.append(all.empty() ? "" : " ").append(column != nullptr ? column : "NULL");
    });
    return all;
  }
  void for_each_row(std::string_view sql, std::initializer_list<int64_t> parameters, const auto& visit) {
    const std::unique_ptr<sqlite3_stmt, Calls<sqlite3_reset>> statement(prepare(sql));
    for (int index = 0; const int64_t parameter : parameters)
      sqlite3_bind_int64(statement.get(), ++index, parameter);
    int code = 0;
    while ((code = sqlite3_step(statement.get())) == SQLITE_ROW) visit(statement.get());
    if (code != SQLITE_DONE) throw SqlError(get());
  }

 private:
  template <auto function>
  struct Calls {
    void operator()(auto* object) const { function(object); }
  };

  std::unique_ptr<sqlite3, Calls<sqlite3_close>> connection_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, Calls<sqlite3_finalize>>, std::less<>> statements_;
};

}  // namespace wharf::test
