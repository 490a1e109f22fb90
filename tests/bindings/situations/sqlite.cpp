#include <optional>

#include "client.h"
#include "support/sql_connection.h"

using namespace wharf::test;

int main(int /*count*/, char** words) {
  const Settings settings(words);
#ifdef WHARF_EXTENSION  // without it, this is linked with the SQLite that has rows
  SqlConnection::load_extension(WHARF_EXTENSION);
  const char* const vfs = "wharf";
#else
  const char* const vfs = "wharf-rows";
#endif
  std::optional<SqlConnection> sql;
  const auto run = [&](Text begin, std::string value) {
    try {
      if (!sql)
        sql.emplace(std::string("file:") + settings.path + (settings.read_only ? "?mode=ro" : ""), vfs,
                    settings.timeout_ms);
      sql->run(begin);
      if (!value.empty())
        sql->run("create table if not exists t(k primary key, v); replace into t values('k', '" + value +
                 "')");
      if (value.empty()) value = sql->text("select v from t");
      if (!begin.empty()) sql->run("commit");
      return value;
    } catch (const SqlError& error) {
      if (sql) sqlite3_exec(sql->get(), "rollback", nullptr, nullptr, nullptr);
      throw Failure{error.code == SQLITE_IOERR_FSYNC, error.what()};
    }
  };
  return serve({{"read-statement", [&](Text) { return run("", ""); }},
                {"read-begin", [&](Text) { return run("begin", ""); }},
                {"transact-immediate", [&](Text) { return run("begin immediate", ""); }},
                {"write-statement", [&](Text value) { return run("", value); }},
                {"write-begin", [&](Text value) { return run("begin", value); }},
                {"write-immediate", [&](Text value) { return run("begin immediate", value); }}});
}
