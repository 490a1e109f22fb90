// feed enable, disable, status, read and expire.
#include <cmath>

#include "commands.h"
#include "common/feed_names.h"
#include "common/utf8.h"
#include "formats/bytes.h"
#include "formats/dump.h"
#include "formats/times.h"
#include "records/catalogue.h"

namespace wharf::cli {
namespace {

using Use = Program::Use;
using bindings::name_of;
using Word = std::optional<std::string>;

struct Arguments {
  std::vector<std::string> tables;
  bool all = false;
  std::optional<FeedDetail> detail;
  std::optional<double> keep_seconds;
  std::optional<uint64_t> keep_bytes;
  Word after, since, until, through, before, table, label;
  bool snapshot = false;
  bool follow = false;
  bool decodes = false;
  uint64_t limit = UINT64_MAX;
};

// A name with the usual suffix for bytes could be another column's.
std::string column_member(const std::string& column, Bytes bytes) {
  return is_utf8(bytes) ? json_member(column.c_str(), bytes)
                        : fmt::format(R"("{}":{{"hex":"{}"}})", column, to_hex(bytes));
}

std::string json_of(const records::Record& record) {
  std::string members;
  for (size_t place = 0; place < record.values.size(); ++place) {
    const std::string& column = record.schema->columns[place].name;
    const records::Value& value = record.values[place];
    if (place > 0) members += ',';
    if (const auto* text = std::get_if<std::string>(&value)) {
      members += column_member(column, *text);
    } else if (const auto* blob = std::get_if<records::Blob>(&value)) {
      members += column_member(column, blob->bytes);
    } else if (const auto* whole = std::get_if<int64_t>(&value)) {
      members += fmt::format(R"("{}":{})", column, *whole);
    } else if (const auto* real = std::get_if<double>(&value)) {
      members += fmt::format(R"("{}":{})", column,
                             std::isinf(*real) ? (*real < 0 ? "-1e999" : "1e999") : fmt::to_string(*real));
    } else {
      members += fmt::format(R"("{}":null)", column);
    }
  }
  return '{' + members + '}';
}

// Gives the members that stand for a change of a record.
class RecordDecoder {
 public:
  explicit RecordDecoder(Database& database) : database_(database) {}

  // Nullopt for a plain row, and for one whose records have been dropped since.
  std::optional<std::string> members_of(Point commit, const RowChange& change) {
    const std::optional<std::string> name = records::find_owner(change.table);
    const records::Records* table =
        name && change.kind <= RowChange::Kind::erase ? find(*name, commit) : nullptr;
    if (table == nullptr) return std::nullopt;
    std::string members;
    const auto add = [&](const char* member, std::optional<Bytes> row) {
      const std::optional<records::Record> record = table->decode(database_, commit, change.key, row);
      if (record) members += fmt::format(R"(,"{}":{})", member, json_of(*record));
      return record.has_value();
    };
    const bool is_whole = add("key", std::nullopt) && (!change.value || add("value", change.value)) &&
                          (!change.old_value || add("old_value", change.old_value));
    return is_whole ? std::optional(members) : std::nullopt;
  }

 private:
  const records::Records* find(const std::string& name, Point commit) try {
    if (!opened_.contains(name)) {
      Snapshot snapshot = database_.snapshot(Freshness::at_least(commit));
      opened_.emplace(name, records::Records::open(snapshot, name));
    }
    return &opened_.at(name);
  } catch (const Error& error) {
    if (error.code() != Errc::not_found) throw;
    return nullptr;
  }

  Database& database_;
  std::map<std::string, records::Records> opened_;
};

bool is_of_an_index(Bytes table) {
  const std::optional<std::string> name = records::find_owner(table);
  return name && table != records::rows_table_name(*name);
}

// One line of JSON for each change. The last of a commit says so, so a line is held until the next is known.
class ChangeLines {
 public:
  ChangeLines(Database& database, bool decodes) {
    if (decodes) decoder_.emplace(database);
  }

  void begin_commit(Point point, const FeedCommit* commit) {
    point_ = point;
    head_ = fmt::format(R"({{"point":"{}")", point_text(point));
    if (commit == nullptr) return;
    head_ += fmt::format(R"(,"time":"{}")", time_text(commit->time));
    if (!commit->label.empty()) head_ += ',' + json_member("label", commit->label);
  }

  void add(const RowChange& change) {
    if (decoder_ && is_of_an_index(change.table)) return;
    if (!held_.empty()) write_out(held_ + "}\n");
    held_ = fmt::format(R"({},"op":"{}")", head_, name_of(change.kind));
    const auto add_bytes = [&](const char* name, std::optional<Bytes> bytes) {
      if (bytes) held_ += ',' + json_member(name, *bytes);
    };
    using enum RowChange::Kind;
    if (!change.all_tables) add_bytes("table", change.table);
    if (const std::optional<std::string> members =
            decoder_ ? decoder_->members_of(point_, change) : std::nullopt) {
      held_ += *members;
    } else {
      if (change.kind <= erase_range) add_bytes("key", change.key);
      add_bytes("value", change.value);
      add_bytes("end", change.end);
      add_bytes("old_value", change.old_value);
    }
    if (change.kind == RowChange::Kind::add && change.value)
      held_ += fmt::format(R"(,"amount":{})", change.amount);
    if (change.kind == set_detail) add_bytes("detail", name_of(change.detail));
    if (change.knows_old && !change.old_value)
      held_ += change.kind < erase_range ? R"(,"old_value":null)" : R"(,"rows_listed":true)";
  }

  bool end_commit() {
    if (held_.empty()) return false;
    write_out(std::exchange(held_, {}) + ",\"last\":true}\n");
    return true;
  }

 private:
  std::optional<RecordDecoder> decoder_;
  Point point_;
  std::string head_;
  std::string held_;
};

FeedStatus status_of_feed(const Program& program, Database& database) {
  FeedStatus status = feed_status(database);
  if (status.enabled) return status;
  throw Error(Errc::not_found,
              fmt::format("{}: has no feed; `wharf feed enable` starts one", program.path()));
}

// Whether a name on the command line stands for that table.
bool stands_for(std::string_view name, std::string_view table) {
  return table == name || records::find_owner(table) == name;
}

FeedDetail detail_of(const FeedStatus& feed, const std::string& table) {
  for (const std::string& name : {table, records::find_owner(table).value_or(table)}) {
    const auto own = std::ranges::find(feed.tables, name, &FedTable::name);
    if (own != feed.tables.end()) return own->detail;
  }
  return feed.other_tables;
}

// A misspelt name is allowed, since its table may come later or be gone, but it must not pass in silence.
void warn_of_names_without_changes(Database& database, const std::vector<std::string>& names) {
  const std::vector<std::string> tables = database.snapshot().table_names();
  const FeedStatus feed = feed_status(database);
  for (const std::string& name : names) {
    const auto is_meant = [&](const std::string& table) { return stands_for(name, table); };
    const auto is_recorded = [&](const std::string& table) {
      return is_meant(table) && detail_of(feed, table) != FeedDetail::none;
    };
    if (std::ranges::none_of(tables, is_meant)) {
      fmt::print(stderr, "wharf: there is no table \"{}\" at present; `wharf tables` lists them\n",
                 escaped(name));
    } else if (std::ranges::none_of(tables, is_recorded)) {
      fmt::print(stderr, "wharf: the feed leaves out \"{}\" at present; `wharf feed enable` adds it\n",
                 escaped(name));
    }
  }
}

void check_tables_or_all(const Arguments& given) {
  if (given.tables.empty() != given.all) reject("name the tables, or else give --all");
}

Exit enable(const Program& program, const Arguments& given) {
  check_tables_or_all(given);
  FeedOptions options{.detail = given.detail, .keep_bytes = given.keep_bytes};
  if (given.keep_seconds)
    options.keep_age = std::chrono::floor<std::chrono::milliseconds>(duration_of(*given.keep_seconds));
  Database database = program.open(Use::change);
  report_done(point_text(enable_feed(database, given.tables, options)) + '\n');
  warn_of_names_without_changes(database, given.tables);
  return success;
}

Exit disable(const Program& program, const Arguments& given) {
  check_tables_or_all(given);
  Database database = program.open(Use::change);
  disable_feed(database, given.tables);
  return success;
}

Exit status(const Program& program, const Arguments& /*given*/) {
  Database database = program.open(Use::read);
  const FeedStatus feed = status_of_feed(program, database);
  print("starts after  {}  {}\n", point_text(feed.start), time_text(feed.start_time));
  print("last commit   {}  {}\n", point_text(feed.last), time_text(feed.last_time));
  print("size          {} of {}\n", size_text(static_cast<double>(feed.bytes)),
        size_text(static_cast<double>(feed.retention.bytes)));
  print("keeps         {:g} hours\n",
        std::chrono::duration<double, std::ratio<3600>>(feed.retention.age).count());
  for (const FedTable& table : feed.tables)
    print("table         {}: {}\n", escaped(table.name), name_of(table.detail));
  print("other tables  {}\n", name_of(feed.other_tables));
  return success;
}

// Brings the tables' details up to a later point.
void advance_details(Database& database, FeedStatus& status, Point point) {
  Feed feed = database.feed(status.last);
  for (const FeedCommit* commit; (commit = feed.next()) != nullptr && commit->point.number <= point.number;) {
    for (const RowChange& change : *commit) {
      if (change.kind != RowChange::Kind::set_detail) break;  // such a commit has nothing else
      if (change.all_tables) {
        status.other_tables = change.detail;
      } else {
        std::erase_if(status.tables, [&](const FedTable& table) { return table.name == change.table; });
        status.tables.push_back({std::string(change.table), change.detail});
      }
    }
  }
}

// Returns the snapshot's point.
Point print_snapshot(const Program& program, Database& database, const Arguments& given) {
  FeedStatus feed = status_of_feed(program, database);
  Snapshot snapshot = database.snapshot();
  advance_details(database, feed, snapshot.point());
  ChangeLines lines(database, given.decodes);
  lines.begin_commit(snapshot.point(), nullptr);
  for (const std::string& name : snapshot.table_names()) {
    const FeedDetail detail = detail_of(feed, name);
    if (detail == FeedDetail::none || !stands_for(given.table.value_or(name), name)) continue;
    lines.add({.kind = RowChange::Kind::create_table, .table = name});
    Cursor rows = snapshot.scan(existing_table(program, snapshot, name));
    for (rows.first(); rows.valid(); rows.next()) {
      check_not_stopped();
      lines.add({.table = name,
                 .key = rows.key(),
                 .value = detail == FeedDetail::keys ? std::nullopt : std::optional(rows.value())});
    }
  }
  lines.end_commit();
  return snapshot.point();
}

// Tells which of the commits, in order, were made before a time. Their dates alone do not, since a clock may have been stepped.
class Boundary {
 public:
  Boundary(Database& database, FeedTime time) : database_(database), time_(time) {}

  bool has_before_it(const FeedCommit& commit) {
    if (!is_passed_ && commit.point.number > last_before_) {
      try {
        last_before_ = feed_point_before(database_, time_).number;
      } catch (const Error& error) {
        if (error.code() != Errc::feed_expired || commit.point.number <= feed_status(database_).start.number)
          throw;
      }
      is_passed_ = commit.point.number > last_before_;
    }
    return !is_passed_;
  }

 private:
  Database& database_;
  FeedTime time_;
  uint64_t last_before_ = 0;  // as far as the feed had got
  bool is_passed_ = false;
};

Exit read(const Program& program, const Arguments& given) {
  const std::optional<Point> after = given.after ? std::optional(parse_point(*given.after)) : std::nullopt;
  const std::optional<FeedTime> since = given.since ? std::optional(parse_time(*given.since)) : std::nullopt;
  const std::optional<FeedTime> until = given.until ? std::optional(parse_time(*given.until)) : std::nullopt;
  Database database = program.open(given.follow ? Use::follow : Use::read);
  Feed feed = database.feed(after            ? *after
                            : since          ? feed_point_before(database, *since)
                            : given.snapshot ? print_snapshot(program, database, given)
                                             : status_of_feed(program, database).start);
  if (given.table) warn_of_names_without_changes(database, {*given.table});
  // Without --follow it ends, however fast others commit.
  const uint64_t last = given.follow ? UINT64_MAX : database.snapshot().point().number;
  ChangeLines lines(database, given.decodes);
  std::optional<Boundary> begin, end;
  if (since) begin.emplace(database, *since);
  if (until) end.emplace(database, *until);
  for (uint64_t count = 0; count < given.limit;) {
    const FeedCommit* commit = feed.next();
    if (commit == nullptr && given.follow) {
      flush_out();
      commit = feed.next(no_timeout);
    }
    if (commit == nullptr || commit->point.number > last || (end && !end->has_before_it(*commit))) break;
    if ((begin && begin->has_before_it(*commit)) || given.label.value_or(commit->label) != commit->label)
      continue;
    lines.begin_commit(commit->point, commit);
    for (const RowChange& change : *commit) {
      check_not_stopped();
      if (!given.table || change.all_tables || stands_for(*given.table, change.table)) lines.add(change);
    }
    count += lines.end_commit() ? 1 : 0;
  }
  return success;
}

Exit expire(const Program& program, const Arguments& given) {
  if (!given.through && !given.before) reject("give --through POINT or --before TIME");
  std::optional<Point> through = given.through ? std::optional(parse_point(*given.through)) : std::nullopt;
  const FeedTime before = given.before ? parse_time(*given.before) : FeedTime();
  Database database = program.open(Use::change);
  const FeedStatus feed = status_of_feed(program, database);
  try {
    if (!through) through = feed_point_before(database, before);
  } catch (const Error& error) {
    if (error.code() != Errc::feed_expired) throw;  // all that came before the time is gone already
  }
  expire_feed(database, through.value_or(feed.start));
  return success;
}

}  // namespace

void add_feed_commands(Program& program) {
  const auto given = std::make_shared<Arguments>();
  program.add_group("feed", "Record and read every change to the chosen tables");
  const auto add = [&](const char* name, const char* summary, const char* examples,
                       Exit (*run)(const Program&, const Arguments&)) -> CLI::App& {
    return program.add(std::string("feed ") + name, summary, examples,
                       [&program, given, run] { return run(program, *given); });
  };

  CLI::App& enabler = add("enable", "Record those tables' changes, and print the point from which they are",
                          "  wharf feed enable port.db ships berths --old-values\n"
                          "  wharf feed enable port.db --all --keep 7d --keep-size 20GB",
                          enable);
  add_words(enabler, "TABLE", given->tables, "Tables, which need not exist yet");
  enabler.add_flag("--all", given->all, "Every table that has no setting of its own, now or later");
  const auto add_detail = [&](const char* name, FeedDetail detail, const char* description) {
    return enabler.add_flag_callback(
        name, [given, detail] { given->detail = detail; }, description);
  };
  CLI::Option* keys = add_detail("--keys-only", FeedDetail::keys, "Leave out the values");
  CLI::Option* old =
      add_detail("--old-values", FeedDetail::old_values, "Also record what each row was")->excludes(keys);
  add_detail("--values", FeedDetail::values, "No longer record what each row was")->excludes(keys, old);
  const std::map<std::string, double> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  enabler
      .add_option("--keep", given->keep_seconds, "How long to keep commits, in s, m, h or d [24h at first]")
      ->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description("AGE"))
      ->check(seconds_check().description(""));
  enabler.add_option("--keep-size", given->keep_bytes, "The most that the feed may take [4GB at first]")
      ->transform(CLI::AsSizeValue(false).description("SIZE"))
      ->transform(CLI::Validator(as_decimal, ""));

  CLI::App& disabler =
      add("disable", "Leave tables out from now on, or end the feed",
          "  wharf feed disable port.db sessions\n  wharf feed disable port.db --all", disable);
  add_words(disabler, "TABLE", given->tables, "Tables to leave out");
  disabler.add_flag("--all", given->all, "End the feed, and erase all of it");

  add("status", "Show what the feed has, and its settings", "  wharf feed status port.db", status);

  CLI::App& reader = add("read", "Print the changes as JSON Lines, by default all that the feed has",
                         "  wharf feed read port.db --snapshot --follow\n"
                         "  wharf feed read port.db --after 1200@1f3a90c27be4d508\n"
                         "  wharf feed read port.db --since 2027-01-08T14:02Z --label 'billing 4.2'",
                         read);
  CLI::Option* after = add_word(reader, "--after", given->after, "Start after this point");
  CLI::Option* since = add_word(reader, "--since", given->since, "Start at this time")->excludes(after);
  reader.add_flag("--snapshot", given->snapshot, "Start with the rows as they are now")
      ->excludes(after, since);
  add_word(reader, "--until", given->until, "Stop at the first commit from this time on");
  add_word(reader, "--table", given->table, "Only this table's changes");
  add_word(reader, "--label", given->label, "Only commits with this label");
  reader.add_flag("--records", given->decodes, "Show records by their columns, and leave their indexes out");
  reader.add_flag("-f,--follow", given->follow, "Wait for more");
  reader.add_option("-n,--limit", given->limit, "Stop after this many commits")
      ->transform(whole_number_check());

  CLI::App& expirer = add("expire", "Erase the feed's oldest commits now",
                          "  wharf feed expire port.db --before 2027-01-08T00:00+01:00\n"
                          "  wharf feed expire port.db --through \"$(wharf point port.db)\"",
                          expire);
  add_word(expirer, "--through", given->through, "Up to and with this point")
      ->excludes(add_word(expirer, "--before", given->before, "Those made before this time"));
}

}  // namespace wharf::cli
