// The load command.
#include <unistd.h>

#include <cstring>
#include <map>

#include "commands.h"
#include "common/lmdb_layout.h"
#include "environment.h"
#include "formats/bytes.h"
#include "input.h"
#include "records/catalogue.h"
#include "wharf/limits.h"

namespace wharf::cli {
namespace {

using Use = Program::Use;

struct Arguments {
  std::optional<std::string> file;
  std::optional<uint64_t> length;
  ReadOptions reading;
  bool bulk = false;
  bool named_only = false;
  bool unnamed_only = false;
};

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
    if (!tables_.records().has_definition(name_, key)) store(lmdb::StoredKey(key, reversed_), value);
    ++rows_;
  }

  void end_table() final {}

  // The databases that the dump mentions and leaves out.
  std::vector<std::string> missing() {
    Snapshot snapshot = database().snapshot();
    return tables_.missing(snapshot);
  }

  // Whoever names a table of records expects to fill that, and not a new plain table beside it.
  void refuse_name_of_records(const std::string& name) {
    Snapshot snapshot = database().snapshot();
    const std::optional<Table> plain = snapshot.find_table(name);
    if (has_records_called(snapshot, name) && !(plain && snapshot.scan(*plain).first()))
      reject(
          fmt::format(R"("{}" is a table of records, and --table names a plain table; choose another name)",
                      escaped(name)));
  }

  void check_records() const { tables_.records().check(); }
  virtual void commit() = 0;

  std::string summary() const {
    return fmt::format("stored {} row{} in {}\n", rows_, rows_ == 1 ? "" : "s",
                       tables_.count() == 1 ? fmt::format("table \"{}\"", escaped(name_))
                                            : fmt::format("{} tables", tables_.count()));
  }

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
  uint64_t rows_ = 0;
};

// The keys that each table has been given. They are the rows of a transaction that is never committed, and which spills what
// does not fit in memory. The load's own cannot tell its writes from the rows that it replaces.
class SeenKeys {
 public:
  explicit SeenKeys(Database& database) : transaction_(database.begin()) {}

  void switch_to(const std::string& name) {
    const auto [entry, is_first] = tables_.try_emplace(name);
    current_ = &entry->second;
    if (!is_first) return;
    current_->table = transaction_.create_table(name);
    transaction_.erase(current_->table, Range{});
  }

  // Most inputs are sorted, and theirs need no search.
  bool is_new(Bytes key) {
    if (key > current_->highest) {
      current_->highest = key;
    } else if (transaction_.get(current_->table, key)) {
      return false;
    }
    transaction_.put(current_->table, key, "");
    return true;
  }

 private:
  struct Keys {
    Table table;
    std::string highest;
  };

  Transaction transaction_;
  std::map<std::string, Keys> tables_;
  Keys* current_ = nullptr;
};

class TransactionLoader final : public Loader {
 public:
  using Loader::Loader;

  void commit() override {
    keys_.reset();
    Transaction& transaction = transaction_.value();
    tables().save_orders(transaction);
    tables().save_listing(transaction, path());
    check_not_stopped();
    transaction.commit();
  }

 private:
  void begin(const std::string& name, unsigned order) override {
    if (!transaction_) {
      create_shared_tables(database(), path());
      transaction_ = database().begin();
      keys_.emplace(database());
    }
    tables().admit(*transaction_, name, order);
    table_ = transaction_->create_table(name);
    keys_.value().switch_to(name);
  }

  void store(Bytes stored_key, Bytes value) override {
    if ((bytes_ += stored_key.size() + value.size()) > limits::transaction_bytes_max) {
      reject("the input is too large for one transaction; use --bulk, or split it");
    }
    if (!keys_.value().is_new(stored_key))
      reject("this key has several values, and a table holds one for each; make the values part of the keys");
    transaction_.value().put(table_, stored_key, value);
  }

  std::optional<Transaction> transaction_;
  Table table_;
  // A bulk load needs none of these, since it refuses a key that is not above the last.
  std::optional<SeenKeys> keys_;
  uint64_t bytes_ = 0;
};

class BulkTableLoader final : public Loader {
 public:
  using Loader::Loader;
  BulkTableLoader(const BulkTableLoader&) = delete;
  BulkTableLoader& operator=(const BulkTableLoader&) = delete;

  ~BulkTableLoader() override {
    loader_.reset();
    if (created_.empty() && guards_.empty() && !saved_orders_) return;
    try {
      database().update([&](Transaction& transaction) {
        if (saved_orders_) tables().restore_orders(transaction);
        const auto drop_if_empty = [&](const std::string& name, Table table) {
          if (transaction.find_table(name) == table && !transaction.scan(table).first())
            transaction.drop_table(table);
        };
        for (const auto& [name, table] : guards_) drop_if_empty(name, table);
        for (const auto& [name, table] : created_) {
          if (!belongs_to_records(transaction, name)) drop_if_empty(name, table);
        }
      });
    } catch (const Error& error) {
      fmt::print(stderr, "wharf: empty tables are left behind: {}\n", error.what());
    }
  }

  void commit() override {
    saved_orders_ = true;
    database().update([&](Transaction& transaction) {
      tables().check_reordered_are_empty(transaction);
      tables().save_orders(transaction);
      if (!fills_catalogue_) guards_ = tables().records().create_guards(transaction);
      for (const auto& [name, definition] : definitions_) transaction.put(catalogue_, name, definition);
    });
    check_not_stopped();
    if (loader_) commit_rows(*loader_);
    keep_tables();
    try {
      database().update([&](Transaction& transaction) { tables().save_listing(transaction, path()); });
    } catch (const Error& error) {  // the load has taken effect, so it must not look like one to repeat
      fmt::print(
          stderr,
          "wharf: the LMDB drop-in will list the new tables only once it has opened them for writing: {}\n",
          error.what());
    }
  }

 private:
  void commit_rows(BulkLoader& loader) try {
    for (const auto& [name, table] : guards_) loader.switch_to(table);
    loader.commit();
  } catch (const Error& error) {
    if (error.code() == Errc::outcome_unknown) keep_tables();
    if (error.code() != Errc::not_found || guards_.empty()) throw;
    throw Error(Errc::conflict, "records were changed, or a table was dropped, during the load");
  }

  void keep_tables() {
    created_.clear();
    saved_orders_ = false;
  }

  void begin(const std::string& name, unsigned order) override {
    Snapshot before = database().snapshot();
    tables().admit(before, name, order);
    const std::optional<Table> existing = before.find_table(name);
    const Table table = existing ? *existing : created_[name] = database().table(name);
    adds_definitions_ = name == records::catalogue_name && existing && before.scan(table).first();
    if (adds_definitions_) {
      catalogue_ = table;
    } else {
      fills_catalogue_ |= name == records::catalogue_name;
      loader_ ? loader_->switch_to(table) : void(loader_ = database().bulk_load(table));
    }
  }

  void store(Bytes stored_key, Bytes value) override {
    adds_definitions_ ? void(definitions_.emplace(stored_key, value))
                      : loader_.value().append(stored_key, value);
  }

  std::map<std::string, Table> created_;
  bool saved_orders_ = false;
  // A catalogue that has other records cannot be loaded in bulk. It gets these just before the rows.
  Table catalogue_;
  std::map<std::string, std::string> definitions_;
  bool adds_definitions_ = false;
  bool fills_catalogue_ = false;  // then any other definition fails the commit, with no guard
  std::map<std::string, Table> guards_;
  std::optional<BulkLoader> loader_;
};

using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Stream open_input(const std::string& name) {
  if (Stream file{std::fopen(name.c_str(), "rbe"), std::fclose}) return file;
  const int error = errno;
  throw Error(error == ENOENT ? Errc::invalid_argument : Errc::io,
              fmt::format("{}: cannot open: {}", name, std::strerror(error)));
}

// mdb_dump gives either the unnamed database or the named ones, and a user who knows only one form loses the rest.
void check_nothing_is_left_out(Coverage coverage, const std::vector<std::string>& missing,
                               const Arguments& given) {
  if (!missing.empty() && !given.unnamed_only) {
    reject(
        fmt::format("the dump mentions the named database \"{}\" but lacks its rows. Load `(mdb_dump OLD; "
                    "mdb_dump -a OLD)`, or give --unnamed-only to do without them",
                    escaped(missing.back())));
  }
  if (coverage == Coverage::named_only && !given.named_only) {
    reject(
        "this dump has only named databases, and does not show whether the unnamed database has rows of its "
        "own. "
        "Load `(mdb_dump OLD; mdb_dump -a OLD)`, or give --named-only to do without them");
  }
  if (coverage != Coverage::named_only && given.named_only)
    reject("--named-only applies only to the output of `mdb_dump -a` or `-s`; leave it out");
}

Exit load(const Program& program, const Arguments& given) {
  std::unique_ptr<Loader> loader = std::make_unique<TransactionLoader>(program);
  if (given.bulk) loader = std::make_unique<BulkTableLoader>(program);
  try {
    const std::string name = given.file.value_or("-");
    const Stream file = name == "-" ? Stream(nullptr, std::fclose) : open_input(name);
    Input input(file ? file.get() : stdin, file ? name : "standard input", given.length);
    Tally tally("loading");
    const auto read = [&](std::span<char> into) {
      const size_t count = input.read(into);
      tally.add(count);
      return count;
    };
    const Coverage coverage = read_dump(read, given.reading, *loader);
    check_nothing_is_left_out(coverage, loader->missing(), given);
    loader->check_records();
    if (given.reading.table) loader->refuse_name_of_records(*given.reading.table);
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("{}. Nothing was loaded", error.what()));
  }
  loader->commit();
  // In a script that pipes a dump in, it is as quiet as mdb_load.
  if (given.file || given.reading.key || isatty(STDERR_FILENO) != 0)
    std::fputs(loader->summary().c_str(), stderr);
  return success;
}

}  // namespace

void add_load_command(Program& program) {
  const auto given = std::make_shared<Arguments>();
  ReadOptions& reading = given->reading;

  CLI::App& command =
      program.add("load", "Store the rows of a dump, or of a CSV, TSV or JSON file: all of them or none",
                  "  wharf load port.db ships.csv --table ships --key name\n"
                  "  sqlite3 -json old.db 'select * from ships' | wharf load port.db --table ships --key id\n"
                  "  (mdb_dump old; mdb_dump -a old) | wharf load port.db\n"
                  "  db_dump old.bdb | wharf load port.db --table ships\n"
                  R"(  echo '{"table":"ships","key":"Aurora","value":"berth 4"}' | wharf load port.db)",
                  [&program, given] { return load(program, *given); });
  add_word(command, "FILE", given->file, "What to load; standard input by default")->check(path_check());
  add_word(command, "-t,--table", reading.table,
           "The table for rows that name none, or a new name for a dump of one table");
  CLI::Option* key =
      add_word(command, "-k,--key", reading.key, "The column or JSON member that holds each row's key");
  add_word(command, "--value", reading.value,
           "The one that holds its value; by default the value is the whole row, as JSON")
      ->needs(key);
  const std::map<std::string, Format> formats = {{"lmdb", Format::lmdb},  {"json", Format::json},
                                                 {"jsonl", Format::json}, {"csv", Format::csv},
                                                 {"tsv", Format::csv},    {"scan", Format::scan}};
  command.add_option("-f,--format", "By default the input shows it, unless it is the output of `wharf scan`")
      ->type_name("TEXT")
      ->check(CLI::IsMember(formats))
      ->each([&reading, formats](const std::string& name) {
        reading.format = formats.at(name);
        if (name == "tsv" && !reading.delimiter) reading.delimiter = '\t';
      });
  command.add_option("--delimiter", "What separates columns; by default the header shows it")
      ->type_name("CHARACTER")
      ->each([&reading](const std::string& text) {
        if (text.size() != 1 && text != "\\t")
          throw CLI::ValidationError("give one character, or \\t for a tab");
        reading.delimiter = text.size() == 1 ? text[0] : '\t';
      });
  add_word(command, "--encoding", reading.encoding,
           "Such as windows-1252, if the input is not UTF-8 or UTF-16");
  add_length_option(command, given->length);
  command.add_flag("--bulk", given->bulk,
                   "For sorted rows and empty tables: faster, and with no scratch file");
  CLI::Option* named =
      command.add_flag("--named-only", given->named_only,
                       "Accept the output of mdb_dump -a or -s, which leaves out the unnamed database");
  command
      .add_flag("--unnamed-only", given->unnamed_only,
                "Accept the output of plain mdb_dump, though it leaves out named databases")
      ->excludes(named, key);
  command.add_flag(
      "--trust-backslashes", reading.trust_backslashes,
      "Take each backslash in the output of mdb_dump -p as an escape, as it is from LMDB 0.9.25");
}

}  // namespace wharf::cli
