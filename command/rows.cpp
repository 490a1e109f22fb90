// tables, get, put, del, drop, scan and watch.
#include "commands.h"
#include "common/lmdb_layout.h"
#include "formats/bytes.h"
#include "formats/dump.h"
#include "input.h"

namespace wharf::cli {
namespace {

using Use = Program::Use;
using Text = std::optional<std::string>;

struct Arguments {
  Text table, key, value, prefix, from, to;
  bool hex = false;
  bool raw = false;
  bool reverse = false;
  bool keys_only = false;
  bool count_only = false;
  bool allow_empty = false;
  uint64_t limit = UINT64_MAX;
  std::optional<uint64_t> length;
  std::optional<Position> after;
  std::optional<double> seconds;

  std::string bytes(const Text& text) const {
    const Text decoded = hex ? from_hex(text.value_or("")) : text.value_or("");
    if (!decoded) reject(fmt::format("\"{}\" is not pairs of hex digits", text.value_or("")));
    return *decoded;
  }

  std::string shown(Bytes bytes) const { return hex ? to_hex(bytes) : escaped(bytes); }
  std::string table_name() const { return table.value_or(""); }

  // An empty argument is far more often a script's unset variable than a wish.
  void check_none_empty() const {
    const std::initializer_list<std::pair<const char*, const Text&>> named = {
        {"TABLE", table}, {"KEY", key}, {"--prefix", prefix}, {"--from", from}, {"--to", to}};
    for (const auto& [name, text] : named) {
      if (text == "" && !allow_empty)
        reject(fmt::format("{} is empty, so nothing was erased; give --allow-empty if you mean that", name));
    }
  }

  Range range() const {
    if (key) return {bytes(key), bytes(key) + '\0'};
    if (prefix) return Range::prefix(bytes(prefix));
    if (to && bytes(from) > bytes(to)) reject("--from is after --to, so no key lies between; swap them");
    return {bytes(from), to ? Text(bytes(to)) : std::nullopt};
  }
};

Exit tables(const Program& program, const Arguments& /*given*/) {
  for (const std::string& name : program.open(Use::read).snapshot().table_names())
    print("{}\n", escaped(name));
  return success;
}

Exit get(const Program& program, const Arguments& given) {
  Snapshot snapshot = program.open(Use::read).snapshot();
  const std::string key = given.bytes(given.key);
  const std::optional<Bytes> value =
      snapshot.peek(existing_table(program, snapshot, given.table_name()), key);
  if (!value) {
    throw Error(Errc::not_found, fmt::format(R"({}: there is no key "{}" in table "{}")", program.path(),
                                             given.shown(key), escaped(given.table_name())));
  }
  given.hex ? write_out(to_hex(*value)) : write_out(*value);
  if (!given.raw) write_out("\n");
  return success;
}

std::string read_all_input(std::optional<uint64_t> length) {
  Input input(stdin, "standard input", length);
  std::string bytes;
  std::vector<char> piece(1 << 16);
  while (const size_t count = input.read(piece)) {
    if (bytes.size() + count > limits::value_bytes_max) {
      reject(fmt::format("the value on standard input is over the limit of {} GiB",
                         limits::value_bytes_max >> 30));
    }
    bytes.append(piece.data(), count);
  }
  return bytes;
}

// A signal that comes before the commit prevents it.
void commit(Database database, const std::function<void(Transaction&)>& body) {
  database.update([&](Transaction& transaction) {
    body(transaction);
    check_not_stopped();
  });
}

Exit put(const Program& program, const Arguments& given) {
  if (given.raw == given.value.has_value()) reject("give either a VALUE or --stdin");
  const std::string key = given.bytes(given.key);
  const std::string value = given.raw ? read_all_input(given.length) : given.bytes(given.value);
  commit(program.open(Use::create), [&](Transaction& transaction) {
    transaction.put(transaction.create_table(given.table_name()), key, value);
  });
  return success;
}

Exit del(const Program& program, const Arguments& given) {
  if (!given.key && !given.prefix && !given.from && !given.to) reject("give a KEY, --prefix, --from or --to");
  given.check_none_empty();
  const Range range = given.range();
  commit(program.open(Use::change), [&](Transaction& transaction) {
    transaction.erase(existing_table(program, transaction, given.table_name()), range);
  });
  return success;
}

Exit drop(const Program& program, const Arguments& given) {
  given.check_none_empty();
  commit(program.open(Use::change), [&](Transaction& transaction) {
    const Table table = existing_table(program, transaction, given.table_name());
    lmdb::forget_table(transaction, given.table_name());
    transaction.drop_table(table);
  });
  return success;
}

Exit scan(const Program& program, const Arguments& given) {
  Snapshot snapshot = program.open(Use::read).snapshot();
  Cursor cursor = snapshot.scan(existing_table(program, snapshot, given.table_name()), given.range());
  uint64_t count = 0;
  for (given.reverse ? cursor.last() : cursor.first(); cursor.valid() && count < given.limit;
       given.reverse ? cursor.previous() : cursor.next(), ++count) {
    check_not_stopped();
    if (given.count_only) continue;
    print("{}{}\n", given.shown(cursor.key()), given.keys_only ? "" : '\t' + given.shown(cursor.value()));
  }
  if (given.count_only) print("{}\n", count);
  return success;
}

// The value is the newest, which may be from a later commit than the one reported.
std::string describe(Database& database, const Arguments& given, Table table, const Change& change) {
  std::string line =
      fmt::format("{}\t{}", change.position, change.kind == Change::Kind::certain ? "changed" : "maybe");
  if (!given.key) return line;
  Text value;
  try {
    value = database.snapshot().get(table, given.bytes(given.key));
  } catch (const Error& error) {
    if (error.code() != Errc::not_found) throw;  // the table was dropped
  }
  return value ? line + '\t' + given.shown(*value) : line;
}

Exit watch(const Program& program, const Arguments& given) {
  if (!given.table && (given.prefix || given.from || given.to)) reject("a range of keys needs a TABLE");
  Database database = program.open(Use::follow);
  Table table;
  Position seen = 0;
  {
    Snapshot snapshot = database.snapshot();
    if (given.table) table = existing_table(program, snapshot, *given.table);
    seen = given.after ? *given.after : snapshot.position();
  }
  fmt::print(stderr, "watching from position {}\n", seen);
  const std::chrono::nanoseconds timeout = given.seconds ? duration_of(*given.seconds) : no_timeout;
  for (uint64_t count = 0; count < given.limit; ++count) {
    const Change change = given.table ? wait_for_change(database, table, given.range(), seen, timeout)
                                      : wait_for_commit(database, seen, timeout);
    if (!change)
      throw Error(Errc::busy,
                  fmt::format("{}: no change up to position {}", program.path(), change.position));
    seen = change.position;
    print("{}\n", describe(database, given, table, change));
    flush_out();
  }
  return success;
}

void add_range_options(CLI::App& command, Arguments& given, CLI::Option* key) {
  CLI::Option* prefix = add_word(command, "--prefix", given.prefix, "Only keys that start with this");
  CLI::Option* from = add_word(command, "--from", given.from, "Only keys at or after this")->excludes(prefix);
  CLI::Option* to = add_word(command, "--to", given.to, "Only keys before this")->excludes(prefix);
  if (key != nullptr) key->excludes(prefix, from, to);
}

}  // namespace

void add_row_commands(Program& program) {
  const auto given = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* summary, const char* examples,
                       Exit (*run)(const Program&, const Arguments&)) -> CLI::App& {
    CLI::App& command =
        program.add(name, summary, examples, [&program, given, run] { return run(program, *given); });
    if (run == tables) return command;
    add_word(command, "TABLE", given->table, "The table's name")->required(run != watch);
    if (run != drop) command.add_flag("-x,--hex", given->hex, "Keys and values are in hex, both ways");
    if (run == del || run == drop)
      command.add_flag("--allow-empty", given->allow_empty, "Take an empty name, key or bound as it is");
    return command;
  };
  const auto add_key = [&](CLI::App& command) { return add_word(command, "KEY", given->key, "The key"); };

  add("tables", "List the tables", "  wharf tables port.db", tables);

  CLI::App& getter =
      add("get", "Print one value",
          "  wharf get port.db ships Aurora\n  wharf get port.db photos Aurora --raw > aurora.jpg", get);
  add_key(getter)->required();
  getter.add_flag("--raw", given->raw, "Add no newline");

  CLI::App& putter =
      add("put", "Store one value, creating the database and the table if need be",
          "  wharf put port.db ships Aurora \"berth 4\"\n  wharf put port.db counters --hex 00ff 2a\n"
          "  wharf put port.db photos Aurora --stdin < aurora.jpg\n  wharf put port.db tides -- -low -0.4m",
          put);
  add_key(putter)->required();
  add_word(putter, "VALUE", given->value, "The value");
  putter.add_flag("--stdin", given->raw, "Take the value, as it is, from standard input");
  add_length_option(putter, given->length)->needs("--stdin");

  CLI::App& eraser = add("del", "Erase one key, or a range of keys",
                         "  wharf del port.db ships Aurora\n  wharf del port.db events --prefix 2025-", del);
  add_range_options(eraser, *given, add_key(eraser));

  add("drop", "Remove a table and its rows", "  wharf drop port.db events", drop);

  CLI::App& scanner =
      add("scan", "Print rows in key order: key, tab, value, with other bytes than text as \\xx",
          "  wharf scan port.db ships --prefix Au\n  wharf scan port.db events --reverse --limit 10", scan);
  add_range_options(scanner, *given, nullptr);
  scanner.add_option("-n,--limit", given->limit, "At most this many rows")->transform(whole_number_check());
  scanner.add_flag("-r,--reverse", given->reverse, "Last key first");
  scanner.add_flag("-k,--keys", given->keys_only, "Leave out the values");
  scanner.add_flag("-c,--count", given->count_only, "Print only the number of rows");

  CLI::App& watcher =
      add("watch", "Print a line for each commit, or each that changes a table, a key or a range",
          "  wharf watch port.db\n  wharf watch port.db ships Aurora\n"
          "  wharf watch port.db jobs --prefix urgent/ --limit 1 --wait 60",
          watch);
  add_range_options(watcher, *given, add_key(watcher));
  watcher.add_option("--after", given->after, "Start from this position rather than from now")
      ->transform(whole_number_check());
  watcher.add_option("-n,--limit", given->limit, "Stop after this many changes")
      ->transform(whole_number_check());
  watcher.add_option("--wait", given->seconds, "Give up after this long without a change")
      ->check(seconds_check());
}

}  // namespace wharf::cli
