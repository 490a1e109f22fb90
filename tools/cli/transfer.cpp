// dump and load.
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <map>
#include <set>

#include "commands.h"
#include "common/lmdb_layout.h"
#include "environment.h"
#include "formats/bytes.h"
#include "wharf/limits.h"

namespace wharf::cli {
namespace {

using Use = Program::Use;

struct Arguments {
  std::string format = "lmdb";
  std::optional<std::string> table;
  bool as_stored = false;
  bool bulk = false;
  bool trust_backslashes = false;
};

// Shows the bytes that have gone by.
class Tally {
 public:
  explicit Tally(std::string_view phase) : progress_{phase} {}

  void add(uint64_t bytes) {
    const uint64_t before = std::exchange(progress_.done_bytes, progress_.done_bytes + bytes);
    if (before >> 20 != progress_.done_bytes >> 20) bar_.show(progress_);
  }

 private:
  ProgressBar bar_;
  Progress progress_;
};

// Standard output, such that a dump which stops early ends where one of its pieces does.
class DumpOutput {
 public:
  // A pipe takes so few bytes whole or not at all, even from a process that is killed.
  void write(std::string_view piece) {
    if (unsent_.size() + piece.size() > PIPE_BUF) send(std::exchange(unsent_, {}));
    if (piece.size() > PIPE_BUF) return send(piece);
    unsent_ += piece;
  }
  void flush() { send(std::exchange(unsent_, {})); }

 private:
  // A full disk cuts a write at any byte, so what it took is taken back, unless someone else writes there too.
  static void send(std::string_view text) {
    const off_t before = file_size();
    try {
      write_out(text);
      flush_out();
    } catch (const Error&) {
      __fpurge(stdout);
      const off_t after = file_size();
      if (before < after && after - before < std::ssize(text) && lseek(STDOUT_FILENO, 0, SEEK_CUR) == after &&
          ftruncate(STDOUT_FILENO, before) == 0)
        lseek(STDOUT_FILENO, before, SEEK_SET);
      throw;
    }
  }
  static off_t file_size() {
    struct stat status {};
    return fstat(STDOUT_FILENO, &status) == 0 ? status.st_size : INT64_MAX;
  }

  std::string unsent_;
};

// LMDB's pages may be half empty, and the map takes no space until it is used. The file's size says little about
// the keys, since Wharf stores what they share only once.
uint64_t map_bytes_for(const Stats& stats, Snapshot& snapshot, const std::vector<std::string>& names) {
  constexpr uint64_t unit = 64 << 20;
  uint64_t bytes = 8 * (stats.main_file_bytes + stats.backlog_bytes);
  for (const std::string& name : names) {
    const std::optional<Table> table = snapshot.find_table(name);
    if (!table) continue;
    try {
      Cursor cursor = snapshot.scan(*table);
      for (bool more = cursor.first(); more; more = cursor.next()) {
        check_not_stopped();
        bytes += 3 * cursor.key().size();
      }
    } catch (const Error&) {
      break;  // the dump gives what it can, and then fails there too
    }
  }
  return (bytes / unit + 1) * unit;
}

void dump_as_stored(Snapshot& snapshot, Table table, const std::string& name, RowSink& sink) {
  sink.begin_table(name, 0);
  for (const auto [key, value] : snapshot.scan(table)) sink.row(key, value);
  sink.end_table();
}

Exit dump(const Program& program, const Arguments& given) {
  Database database = program.open(Use::read);
  Snapshot snapshot = database.snapshot();
  Tally tally("dumping");
  DumpOutput output;
  const auto write = [&](std::string_view text) {
    check_not_stopped();
    output.write(text);
    tally.add(text.size());
  };
  std::vector<std::string> names = given.as_stored ? snapshot.table_names() : names_to_dump(snapshot);
  if (given.table) names = {*given.table};
  const std::unique_ptr<DumpWriter> writer =
      given.format == "jsonl"
          ? json_lines_writer(write)
          : lmdb_text_writer(write, map_bytes_for(database.stats(), snapshot, names), names.size());
  try {
    for (const std::string& name : names) {
      const Table table = existing_table(program, snapshot, name);
      (given.as_stored ? dump_as_stored : dump_table)(snapshot, table, name, *writer);
    }
  } catch (const Error&) {
    output.flush();  // the rows up to the damage
    throw;
  }
  writer->finish();
  output.flush();
  sync_stream(stdout, "standard output");
  return success;
}

// Nothing that it takes is visible before commit.
class Loader : public RowSink {
 public:
  explicit Loader(const Program& program) : program_(program) {}

  void begin_table(const std::string& name, unsigned order) final {
    if (!database_) database_ = program_.open(Use::create);
    begin(name, order);
    name_ = name;
    reversed_ = order != 0;
  }

  void row(Bytes key, Bytes value) final {
    tables_.note_row(name_, key, value);
    store(lmdb::StoredKey(key, reversed_), value);
  }

  void end_table() final {}

  // Returns the names of the databases that the dump mentions and leaves out.
  virtual std::vector<std::string> commit() = 0;

 protected:
  virtual void begin(const std::string& name, unsigned order) = 0;
  virtual void store(Bytes stored_key, Bytes value) = 0;

  Database& database() { return database_.value(); }
  LoadedTables& tables() { return tables_; }
  const std::string& path() const { return program_.path(); }

 private:
  const Program& program_;
  std::optional<Database> database_;
  LoadedTables tables_;
  std::string name_;
  bool reversed_ = false;
};

class TransactionLoader final : public Loader {
 public:
  using Loader::Loader;

  std::vector<std::string> commit() override {
    Transaction& transaction = transaction_.value();
    tables().save_orders(transaction);
    tables().save_listing(transaction, path());
    std::vector<std::string> missing = tables().missing(transaction);
    check_not_stopped();
    transaction.commit();
    return missing;
  }

 private:
  void begin(const std::string& name, unsigned order) override {
    if (!transaction_) {
      create_shared_tables(database(), path());
      transaction_ = database().begin();
    }
    tables().admit(*transaction_, name, order);
    table_ = transaction_->create_table(name);
    keys_.clear();
  }

  void store(Bytes stored_key, Bytes value) override {
    if ((bytes_ += stored_key.size() + value.size()) > limits::transaction_bytes_max) {
      reject("the input is too large for one transaction; use --bulk, or split it");
    }
    if (!keys_.emplace(stored_key).second)
      reject("this key has several values, and a table holds one for each; make the values part of the keys");
    transaction_.value().put(table_, stored_key, value);
  }

  std::optional<Transaction> transaction_;
  Table table_;
  std::set<std::string> keys_;  // since the table began. A bulk load refuses a second value by itself
  uint64_t bytes_ = 0;
};

class BulkTableLoader final : public Loader {
 public:
  using Loader::Loader;
  BulkTableLoader(const BulkTableLoader&) = delete;
  BulkTableLoader& operator=(const BulkTableLoader&) = delete;

  ~BulkTableLoader() override {
    loaders_.clear();
    if (created_.empty()) return;
    try {
      database().update([&](Transaction& transaction) {
        for (const Table table : created_) {
          if (!transaction.scan(table).first()) transaction.drop_table(table);
        }
      });
    } catch (const Error& error) {
      fmt::print(stderr, "wharf: empty tables are left behind: {}\n", error.what());
    }
  }

  std::vector<std::string> commit() override {
    database().update([&](Transaction& transaction) { tables().save_orders(transaction); });
    for (auto& [name, loader] : loaders_) loader.commit();
    created_.clear();
    std::vector<std::string> missing;
    database().update([&](Transaction& transaction) {
      tables().save_listing(transaction, path());
      missing = tables().missing(transaction);
    });
    return missing;
  }

 private:
  void begin(const std::string& name, unsigned order) override {
    Snapshot before = database().snapshot();
    tables().admit(before, name, order);
    if (!loaders_.contains(name)) {
      const Table table = database().table(name);
      if (!before.find_table(name)) created_.push_back(table);
      loaders_.emplace(name, database().bulk_load(table));
    }
    current_ = &loaders_.at(name);
  }

  void store(Bytes stored_key, Bytes value) override { current_->append(stored_key, value); }

  std::vector<Table> created_;
  std::map<std::string, BulkLoader> loaders_;
  BulkLoader* current_ = nullptr;
};

Exit load(const Program& program, const Arguments& given) {
  std::unique_ptr<Loader> loader = std::make_unique<TransactionLoader>(program);
  if (given.bulk) loader = std::make_unique<BulkTableLoader>(program);
  Tally tally("loading");
  const auto read = [&](std::span<char> into) {
    const size_t count = read_from(stdin, "standard input", into);
    tally.add(count);
    return count;
  };
  Coverage coverage = Coverage::whole;
  try {
    coverage = read_dump(read, {given.table, given.trust_backslashes}, *loader);
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("{}. Nothing was loaded", error.what()));
  }
  for (const std::string& name : loader->commit()) {
    fmt::print(
        stderr,
        "wharf: the dump mentions the named database \"{}\" but lacks its rows; load `mdb_dump -a` too\n",
        escaped(name));
  }
  if (coverage == Coverage::named_only) {
    fmt::print(stderr,
               "wharf: this dump has only named databases. If the unnamed one has rows of its own, load "
               "plain `mdb_dump` too\n");
  }
  return success;
}

}  // namespace

void add_transfer_commands(Program& program) {
  const auto given = std::make_shared<Arguments>();

  CLI::App& dumper = program.add(
      "dump", "Write one snapshot as text, to standard output",
      "  wharf dump port.db | mdb_load new-lmdb\n  wharf dump port.db --table ships --format jsonl | jq .key",
      [&program, given] { return dump(program, *given); });
  dumper.add_option("-f,--format", given->format, "That of mdb_dump, or JSON Lines")
      ->check(CLI::IsMember({"lmdb", "jsonl"}))
      ->capture_default_str();
  add_word(dumper, "-t,--table", given->table, "Only this table");
  dumper
      .add_flag("--as-stored", given->as_stored,
                "For Wharf 0.1, which would lose the drop-in's key orders: its notes too, and keys as they "
                "are stored")
      ->excludes("--table");

  CLI::App& loader = program.add(
      "load", "Store the rows of a dump in either format, from standard input; all or none without --bulk",
      "  (mdb_dump old; mdb_dump -a old) | wharf load port.db\n  db_dump old.bdb | wharf load "
      "port.db --table ships\n"
      R"(  echo '{"table":"ships","key":"Aurora","value":"berth 4"}' | wharf load port.db)",
      [&program, given] { return load(program, *given); });
  add_word(loader, "-t,--table", given->table, "The table for rows that name none");
  loader.add_flag(
      "--bulk", given->bulk,
      "For sorted rows and empty tables: faster and with no 2 GiB limit. Once all the input is read, "
      "the tables are filled one by one");
  loader.add_flag("--trust-backslashes", given->trust_backslashes,
                  "Take each backslash in the output of mdb_dump -p as an escape, as it is from LMDB 0.9.25");
}

}  // namespace wharf::cli
