// The sql command.
#include <fmt/ranges.h>

#include <cmath>

#include "commands.h"
#include "formats/bytes.h"
#include "formats/dump.h"
#include "sql_tables.h"
#include "sqlite/stored_file.h"

namespace wharf::cli {
namespace {

struct Arguments {
  std::optional<std::string> statements;
  std::string format = "tsv";
  bool no_header = false;
};

std::string text_cell(std::string_view text, const std::string& format) {
  if (format == "tsv") return escaped(text);
  if (format == "jsonl") {
    if (!is_utf8(text)) reject("JSON cannot hold text that is not UTF-8; select hex() of that column");
    return json_string(text);
  }
  if (!text.empty() && !text.starts_with(byte_order_mark) &&
      text.find_first_of(",\"\r\n") == std::string_view::npos)
    return std::string(text);
  std::string cell = "\"";
  for (const char next : text) cell.append(next == '"' ? 2 : 1, next);
  return cell += '"';
}

std::string cell(sqlite3_stmt* statement, int column, const std::string& format) {
  const int type = sqlite3_column_type(statement, column);
  if (type == SQLITE_NULL) return format == "jsonl" ? "null" : "";
  if (type == SQLITE_INTEGER) return fmt::to_string(sqlite3_column_int64(statement, column));
  if (type == SQLITE_FLOAT) {
    const double real = sqlite3_column_double(statement, column);
    if (std::isinf(real)) return real > 0 ? "1e999" : "-1e999";
    const std::string text = fmt::to_string(real);
    return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
  }
  const auto* start = static_cast<const char*>(sqlite3_column_blob(statement, column));
  const Bytes bytes(start, sqlite3_column_bytes(statement, column));
  return text_cell(type == SQLITE_BLOB ? to_hex(bytes) : bytes, format);
}

// Returns SQLite's last status.
int print_rows(sqlite3_stmt* statement, const Arguments& given) {
  const bool is_json = given.format == "jsonl";
  const char* separator = given.format == "tsv" ? "\t" : ",";
  int status = sqlite3_step(statement);
  std::vector<std::string> names(sqlite3_column_count(statement));
  for (int column = 0; std::string & name : names)
    name = text_cell(sqlite3_column_name(statement, column++), given.format);
  if (!is_json && !given.no_header && !names.empty() && (status == SQLITE_ROW || status == SQLITE_DONE))
    cli::print("{}\n", fmt::join(names, separator));
  for (std::string line; status == SQLITE_ROW; status = sqlite3_step(statement)) {
    line = is_json ? "{" : "";
    for (int column = 0; column < std::ssize(names); ++column) {
      if (column > 0) line += separator;
      if (is_json) line.append(names[column]).append(1, ':');
      line += cell(statement, column, given.format);
    }
    write_out(line += is_json ? "}\n" : "\n");
  }
  return status;
}

std::string explained(std::string_view message, Snapshot& snapshot) {
  if (!message.starts_with("no such table") || !snapshot.find_table(sqlite::table_name))
    return escaped(message);
  return escaped(message) +
         ". This file holds a SQLite database, whose tables `wharf sql` does not read; query them with "
         "sqlite3 and " +
         (sqlite::has_sql_on_rows(snapshot) ? "the library of docs/guide/sql.md" : "the extension, wharf.so");
}

Exit sql(const Program& program, const Arguments& given) {
  SqlSource source{program.open(Program::Use::read).snapshot()};
  sqlite3* opened = nullptr;
  const int status =
      sqlite3_open_v2(":memory:", &opened, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  const std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection(opened, sqlite3_close);
  const auto check = [&](int result) {
    if (result == SQLITE_OK || result == SQLITE_DONE) return;
    if (source.failure) std::rethrow_exception(source.failure);
    check_not_stopped();
    throw Error(result == SQLITE_ERROR ? Errc::invalid_argument : Errc::io,
                explained(sqlite3_errmsg(opened), source.snapshot));
  };
  check(status);
  // Once a database has had a table, no pragma changes its encoding. Keys are searched and sorted as UTF-8.
  check(sqlite3_exec(opened, "create table t(x); drop table t", nullptr, nullptr, nullptr));
  add_sql_tables(opened, source);
  sqlite3_progress_handler(
      opened, 1000, [](void* /*none*/) { return stop_requested() ? 1 : 0; }, nullptr);
  const std::string statements = given.statements.value_or("");
  if (trimmed(statements).empty()) reject("the SQL is empty");
  for (const char* rest = statements.c_str(); *rest != '\0';) {
    Statement statement(nullptr, sqlite3_finalize);
    check(prepare_statement(opened, source, rest, statement));
    if (!statement) continue;  // a comment
    if (sqlite3_stmt_readonly(statement.get()) == 0)
      reject("this statement would write, and `wharf sql` only reads");
    check(print_rows(statement.get(), given));
  }
  return success;
}

}  // namespace

void add_sql_command(Program& program) {
  const auto given = std::make_shared<Arguments>();
  CLI::App& command = program.add(
      "sql", "Query records and plain tables with SQL, on one snapshot",
      "  wharf sql port.db 'select port, count(*) from ships group by port'\n"
      "  wharf sql port.db \"select key, value ->> 'berth' from plain where key >= 'A'\" --format csv",
      [&program, given] { return sql(program, *given); });
  add_word(command, "SQL", given->statements, "One or more statements in SQLite's dialect")->required();
  command.add_option("-f,--format", given->format, "Blobs are given in hex")
      ->check(CLI::IsMember({"tsv", "csv", "jsonl"}))
      ->capture_default_str();
  command.add_flag("--no-header", given->no_header, "Leave out the line of column names");
}

}  // namespace wharf::cli
