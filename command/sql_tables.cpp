// A plan only narrows what is read. SQLite checks every condition again, so a plan may give too many rows, but never
// too few, and where a value's type leaves a doubt, it is left out of the search.
#include "sql_tables.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <span>
#include <utility>

#include "formats/bytes.h"
#include "formats/dump.h"
#include "terminal.h"
#include "wharf/records.h"

namespace wharf::cli {
namespace {

using namespace records;

struct Name {
  SqlSource* source;
  std::string text;
  bool is_records;
  bool is_ambiguous = false;  // SQL ignores case, and has no separate names for records
};

struct Condition {
  size_t column;
  int comparison;
  bool is_list = false;  // the argument holds all the values of an IN
};

struct Plan {
  std::vector<Condition> conditions;  // one for each argument of xFilter, with the equalities first
  std::optional<size_t> next;         // the column that sorts what the equalities leave
  bool reverse = false;
};

struct SqlTable : sqlite3_vtab {
  SqlSource* source;
  std::optional<Records> records;
  Table plain;
  std::shared_ptr<const Schema> schema;
  std::deque<Plan> plans;
};

Range plain_range(const Query& query) {
  const auto text = [](const Value& value) { return value == Value() ? "" : std::get<std::string>(value); };
  if (!query.where.empty()) return {text(query.where[0].value), text(query.where[0].value) + '\0'};
  Range range;
  if (query.begin) range.begin = text(*query.begin);
  if (query.through) range.end = std::max(range.begin, text(*query.through) + '\0');
  return range;
}

struct SqlCursor : sqlite3_vtab_cursor {
  SqlTable& table() const { return *static_cast<SqlTable*>(pVtab); }
  bool has_row() const { return record || (rows && rows->valid()); }

  void start(std::vector<Query> queries) {
    record.reset();
    rows.reset();
    waiting = std::move(queries);
    run_waiting();
  }

  void step() {
    if (rows) {
      reverse ? rows->previous() : rows->next();
    } else {
      record = found.value().next();
    }
    run_waiting();
  }

  void run_waiting() {
    SqlTable& from = table();
    for (; !has_row() && !waiting.empty(); waiting.pop_back()) {
      Query& query = waiting.back();
      if (from.records) {
        record = found.emplace(from.records->find(from.source->snapshot, std::move(query))).next();
      } else {
        Cursor& scan = rows.emplace(from.source->snapshot.scan(from.plain, plain_range(query)));
        reverse = query.reverse;
        reverse ? scan.last() : scan.first();
      }
    }
  }

  std::vector<Query> waiting;  // a plan that gives several promises no order
  std::optional<Found> found;
  std::optional<Record> record;
  std::optional<Cursor> rows;
  bool reverse = false;
};

int guarded(SqlSource& source, const auto& call) noexcept {
  try {
    call();
    return SQLITE_OK;
  } catch (...) {
    source.failure = std::current_exception();
    return SQLITE_ERROR;
  }
}

std::string declaration(const Schema& schema) {
  std::string columns, key;
  for (const Column& column : schema.columns)
    columns += fmt::format("\"{}\" {}, ", column.name, to_string(column.type));
  for (const size_t place : schema.key)
    key += fmt::format("{}\"{}\"", key.empty() ? "" : ", ", schema.columns[place].name);
  return fmt::format("create table x({}primary key({})) without rowid", columns, key);
}

int connect(sqlite3* connection, void* context, int /*count*/, const char* const* /*words*/,
            sqlite3_vtab** out, char** /*error*/) {
  const Name& name = *static_cast<Name*>(context);
  return guarded(*name.source, [&] {
    if (name.is_ambiguous)
      reject(fmt::format("SQL cannot tell \"{}\" from another table whose name has the same letters",
                         escaped(name.text)));
    auto table = std::make_unique<SqlTable>();
    table->source = name.source;
    Snapshot& snapshot = name.source->snapshot;
    if (name.is_records) {
      table->schema = table->records.emplace(Records::open(snapshot, name.text)).schema(snapshot);
    } else {
      table->plain = snapshot.find_table(name.text).value();
      table->schema =
          std::make_shared<Schema>(Schema{name.text, {{"key", Type::text}, {"value", Type::text}}, {0}});
    }
    if (sqlite3_declare_vtab(connection, declaration(*table->schema).c_str()) != SQLITE_OK)
      reject(sqlite3_errmsg(connection));
    *out = table.release();
  });
}

// One way to run a statement's part: by the primary key, or by an index.
struct Candidate {
  Candidate(const SqlTable& on, const std::vector<size_t>& order, sqlite3_index_info& info) : table(&on) {
    const Schema& schema = *on.schema;
    bool is_certain = true;  // that the search will use every equality
    size_t fixed = 0;
    for (; fixed < order.size() &&
           take(info, order[fixed], SQLITE_INDEX_CONSTRAINT_EQ, SQLITE_INDEX_CONSTRAINT_ISNULL);
         ++fixed) {
      is_certain &= !may_equate_text_and_number(info, used.back());
      rows = fixed == 0 ? 20 : rows / 2;
    }
    if (fixed == order.size()) {
      rows = 1;
      return;
    }
    if (std::find(order.begin(), order.end(), order[fixed]) - order.begin() < static_cast<ptrdiff_t>(fixed))
      return;
    plan.next = order[fixed];
    if (take(info, order[fixed], SQLITE_INDEX_CONSTRAINT_GE, SQLITE_INDEX_CONSTRAINT_GT)) rows /= 8;
    if (take(info, order[fixed], SQLITE_INDEX_CONSTRAINT_LE, SQLITE_INDEX_CONSTRAINT_LT)) rows /= 8;
    // A query names one column to sort by. The order of those after it is sure only if the primary key serves it.
    is_sorted = is_certain && (info.nOrderBy == 1 || (info.nOrderBy > 1 && order == schema.key));
    for (const auto& term : std::span(info.aOrderBy, info.nOrderBy))
      is_sorted = is_sorted && fixed < order.size() && std::cmp_equal(term.iColumn, order[fixed++]) &&
                  term.desc == info.aOrderBy[0].desc;
    plan.reverse = is_sorted && info.aOrderBy[0].desc != 0;
  }

  bool may_equate_text_and_number(sqlite3_index_info& info, int at) const {
    const auto& offered = info.aConstraint[at];
    sqlite3_value* known = nullptr;
    return offered.op == SQLITE_INDEX_CONSTRAINT_EQ &&
           table->schema->columns[offered.iColumn].type == Type::text &&
           (sqlite3_vtab_rhs_value(&info, at, &known) != SQLITE_OK ||
            sqlite3_value_type(known) != SQLITE_TEXT);
  }

  bool may_be_offered_wrongly(sqlite3_index_info& info, int at) const {
    const SqlSource& source = *table->source;
    if (may_equate_text_and_number(info, at)) return source.may_have_row_in || source.may_have_collation;
    sqlite3_value* known = nullptr;
    return source.may_have_row_in && info.aConstraint[at].op == SQLITE_INDEX_CONSTRAINT_EQ &&
           sqlite3_vtab_rhs_value(&info, at, &known) != SQLITE_OK;
  }

  bool take(sqlite3_index_info& info, size_t column, int one, int other) {
    for (int at = 0; at < info.nConstraint; ++at) {
      const auto& offered = info.aConstraint[at];
      if (offered.usable == 0 || !std::cmp_equal(offered.iColumn, column) ||
          (offered.op != one && offered.op != other) ||
          sqlite3_stricmp(sqlite3_vtab_collation(&info, at), "binary") != 0 ||
          std::ranges::count(used, at) > 0)
        continue;
      if (may_be_offered_wrongly(info, at)) continue;
      const auto is_same = [&](const Condition& taken) { return taken.column == column; };
      if (one == SQLITE_INDEX_CONSTRAINT_EQ && std::ranges::any_of(plan.conditions, is_same)) return false;
      plan.conditions.push_back({column, offered.op});
      used.push_back(at);
      return true;
    }
    return false;
  }

  const SqlTable* table;
  Plan plan;
  std::vector<int> used;
  double rows = 1e6;  // no table's size is known, so these only rank the ways
  bool is_sorted = false;
};

void choose_plan(SqlTable& table, sqlite3_index_info& info) {
  const Schema& schema = *table.schema;
  const auto cost = [&](const Candidate& way, double per_row) {
    return way.rows * (per_row + (info.nOrderBy > 0 && !way.is_sorted ? 3 : 0));
  };
  Candidate best(table, schema.key, info);
  info.estimatedCost = cost(best, 1);
  for (const Index& index : schema.indexes) {
    Candidate way(table, schema.order_of(index), info);
    if (!index.ready || cost(way, 3) >= info.estimatedCost) continue;
    info.estimatedCost = cost(way, 3);
    best = std::move(way);
  }
  for (int argument = 0; const int at : best.used) {
    Condition& condition = best.plan.conditions[argument];
    info.aConstraintUsage[at].argvIndex = ++argument;
    // If SQLite passes the values of an IN one at a time, its own check compares text with a number as text.
    condition.is_list =
        schema.columns[condition.column].type == Type::text && sqlite3_vtab_in(&info, at, 1) != 0;
  }
  info.estimatedRows = std::llround(std::ceil(best.rows));
  info.orderByConsumed = best.is_sorted ? 1 : 0;
  info.idxNum = static_cast<int>(table.plans.size());
  std::string shown;  // by EXPLAIN QUERY PLAN
  for (const Condition& condition : best.plan.conditions)
    shown += (shown.empty() ? "by " : ", ") + schema.columns[condition.column].name;
  table.plans.push_back(std::move(best.plan));
  info.idxStr = sqlite3_mprintf("%s", shown.empty() ? "every row" : shown.c_str());
  info.needToFreeIdxStr = 1;
}

// The value of the column's type that compares with every other as `given` does, if there surely is one.
std::optional<Value> exactly(Type type, sqlite3_value* given) {
  const std::unique_ptr<sqlite3_value, void (*)(sqlite3_value*)> copy(sqlite3_value_dup(given),
                                                                      sqlite3_value_free);
  if (!copy) throw std::bad_alloc();
  if (type == Type::text || type == Type::blob) {
    if (sqlite3_value_type(given) != (type == Type::text ? SQLITE_TEXT : SQLITE_BLOB)) return std::nullopt;
    const auto* start = static_cast<const char*>(sqlite3_value_blob(copy.get()));
    std::string bytes(start, start + sqlite3_value_bytes(copy.get()));
    return type == Type::text ? Value(std::move(bytes)) : Value(Blob{std::move(bytes)});
  }
  const int kind = sqlite3_value_numeric_type(copy.get());
  const int64_t whole = sqlite3_value_int64(copy.get());
  const double real = sqlite3_value_double(copy.get());
  const bool is_both =
      real < 0x1p63 && static_cast<double>(whole) == real && static_cast<int64_t>(real) == whole;
  if (kind != SQLITE_INTEGER && kind != SQLITE_FLOAT) return std::nullopt;
  if (!is_both && (kind == SQLITE_INTEGER) != (type == Type::integer)) return std::nullopt;
  return type == Type::integer ? Value(whole) : Value(real);
}

// The values that a column can have if it meets an equality. Nothing if they cannot be listed.
std::optional<std::vector<Value>> values_meeting(const Condition& condition, Type type,
                                                 sqlite3_value* argument) {
  if (condition.comparison == SQLITE_INDEX_CONSTRAINT_ISNULL) return std::vector<Value>(1);
  std::vector<Value> values;
  sqlite3_value* given = argument;
  int status = condition.is_list ? sqlite3_vtab_in_first(argument, &given) : SQLITE_OK;
  for (; status == SQLITE_OK;
       status = condition.is_list ? sqlite3_vtab_in_next(argument, &given) : SQLITE_DONE) {
    // Text may be compared with a number as a number, and then '07' equals 7.
    if (type == Type::text && sqlite3_value_type(given) <= SQLITE_FLOAT) return std::nullopt;
    if (std::optional<Value> value = exactly(type, given)) values.push_back(std::move(*value));
  }
  if (status != SQLITE_DONE) throw Error(Errc::io, sqlite3_errstr(status));
  return values;
}

std::vector<Query> queries_for(const Schema& schema, const Plan& plan, sqlite3_value** arguments) {
  std::vector queries{
      Query{.order_by = plan.next ? schema.columns[*plan.next].name : "", .reverse = plan.reverse}};
  for (const Condition& condition : plan.conditions) {
    const Column& column = schema.columns[condition.column];
    sqlite3_value* given = *arguments++;
    if (condition.column == plan.next) {
      const bool is_lower = condition.comparison == SQLITE_INDEX_CONSTRAINT_GE ||
                            condition.comparison == SQLITE_INDEX_CONSTRAINT_GT;
      for (Query& query : queries) (is_lower ? query.begin : query.through) = exactly(column.type, given);
      continue;
    }
    const std::optional<std::vector<Value>> values = values_meeting(condition, column.type, given);
    if (!values) return {Query()};
    for (const Query& query : std::exchange(queries, {})) {
      for (const Value& value : *values) queries.emplace_back(query).where.push_back({column.name, value});
    }
  }
  return queries;
}

void start(SqlCursor& cursor, int plan, sqlite3_value** arguments) {
  cursor.start(queries_for(*cursor.table().schema, cursor.table().plans.at(plan), arguments));
}

void give_column(SqlCursor& cursor, sqlite3_context* result, int place) {
  const auto give_text = [&](Bytes text) {
    sqlite3_result_text64(result, text.empty() ? "" : text.data(), text.size(), SQLITE_TRANSIENT,
                          SQLITE_UTF8);
  };
  if (cursor.rows) return give_text(place == 0 ? cursor.rows->key() : cursor.rows->value());
  const Value& value = cursor.record.value().values.at(place);
  if (const auto* whole = std::get_if<int64_t>(&value)) sqlite3_result_int64(result, *whole);
  if (const auto* real = std::get_if<double>(&value)) sqlite3_result_double(result, *real);
  if (const auto* text = std::get_if<std::string>(&value)) give_text(*text);
  if (const auto* blob = std::get_if<Blob>(&value))
    sqlite3_result_blob64(result, blob->bytes.data(), blob->bytes.size(), SQLITE_TRANSIENT);
}

int with_cursor(sqlite3_vtab_cursor* base, const auto& call) {
  auto& cursor = *static_cast<SqlCursor*>(base);
  return guarded(*cursor.table().source, [&] { call(cursor); });
}

constexpr sqlite3_module module{
    .xConnect = connect,
    .xBestIndex =
        [](sqlite3_vtab* base, sqlite3_index_info* info) {
          auto& table = *static_cast<SqlTable*>(base);
          return guarded(*table.source, [&] { choose_plan(table, *info); });
        },
    .xDisconnect = [](sqlite3_vtab* table) { return delete static_cast<SqlTable*>(table), SQLITE_OK; },
    .xOpen =
        [](sqlite3_vtab* table, sqlite3_vtab_cursor** out) {
          return guarded(*static_cast<SqlTable*>(table)->source, [&] { *out = new SqlCursor(); });
        },
    .xClose = [](sqlite3_vtab_cursor* cursor) { return delete static_cast<SqlCursor*>(cursor), SQLITE_OK; },
    .xFilter =
        [](sqlite3_vtab_cursor* base, int plan, const char* /*shown*/, int /*count*/,
           sqlite3_value** arguments) {
          return with_cursor(base, [&](SqlCursor& cursor) { start(cursor, plan, arguments); });
        },
    .xNext =
        [](sqlite3_vtab_cursor* base) { return with_cursor(base, [](SqlCursor& cursor) { cursor.step(); }); },
    .xEof = [](sqlite3_vtab_cursor* base) { return static_cast<SqlCursor*>(base)->has_row() ? 0 : 1; },
    .xColumn =
        [](sqlite3_vtab_cursor* base, sqlite3_context* result, int place) {
          return with_cursor(base, [&](SqlCursor& cursor) { give_column(cursor, result, place); });
        },
};

// SQLite tells a virtual table nothing that sets such an IN apart (journal/records.md). But it always follows a ")", with
// only comments or space between, and SQLite takes some odd bytes for space. A false alarm costs only time.
bool may_have_row_in(std::string_view sql) {
  const auto is_visible = [](char byte) { return byte > ' ' && byte <= '~'; };
  for (size_t at = 0; (at = sql.find(')', at)) != std::string_view::npos;) {
    const std::string_view next(std::find_if(sql.begin() + ++at, sql.end(), is_visible), sql.end());
    const auto starts_with = [&](std::string_view word) {
      return next.size() >= word.size() &&
             sqlite3_strnicmp(next.data(), word.data(), static_cast<int>(word.size())) == 0;
    };
    if ((starts_with("in") && !starts_with("inner")) || starts_with("/*") || starts_with("--")) return true;
  }
  return false;
}

}  // namespace

// Only SQLite knows where a statement ends, so one that needs the careful plans is prepared twice.
int prepare_statement(sqlite3* connection, SqlSource& source, const char*& sql, Statement& statement) {
  const char* const start = sql;
  const auto prepare = [&] {
    sqlite3_stmt* prepared = nullptr;
    const int status = sqlite3_prepare_v2(connection, start, -1, &prepared, &sql);
    statement.reset(prepared);
    return status;
  };
  source.may_have_row_in = source.may_have_collation = false;
  if (const int status = prepare(); status != SQLITE_OK) return status;
  const std::string text(start, sql);
  source.may_have_row_in = may_have_row_in(text);
  source.may_have_collation = sqlite3_strlike("%collate%", text.c_str(), 0) == 0;
  return source.may_have_row_in || source.may_have_collation ? prepare() : SQLITE_OK;
}

void add_sql_tables(sqlite3* connection, SqlSource& source) {
  const auto is_before = [](const std::string& one, const std::string& other) {
    return sqlite3_stricmp(one.c_str(), other.c_str()) < 0;
  };
  std::map<std::string, Name, decltype(is_before)> names;
  for (const bool is_records : {true, false}) {
    for (const std::string& text :
         is_records ? Records::names(source.snapshot) : source.snapshot.table_names()) {
      const auto [entry, is_new] = names.try_emplace(text, Name{&source, text, is_records});
      entry->second.is_ambiguous = !is_new;
    }
  }
  for (const auto& [text, name] : names) {
    const auto destroy = [](void* context) { delete static_cast<Name*>(context); };
    if (sqlite3_create_module_v2(connection, text.c_str(), &module, new Name(name), destroy) != SQLITE_OK)
      throw std::bad_alloc();
  }
}

}  // namespace wharf::cli
