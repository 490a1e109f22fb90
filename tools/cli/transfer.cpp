// dump and load.
#include <map>

#include "commands.h"
#include "formats/dump.h"
#include "wharf/limits.h"

namespace wharf::cli {
namespace {

using Use = Program::Use;

struct Arguments {
  std::string format = "lmdb";
  std::optional<std::string> table;
  bool bulk = false;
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

// LMDB's pages may be half empty, and the map takes no space until it is used.
uint64_t map_bytes_for(const Stats& stats) {
  constexpr uint64_t unit = 64 << 20;
  return (8 * (stats.main_file_bytes + stats.backlog_bytes) / unit + 1) * unit;
}

Exit dump(const Program& program, const Arguments& given) {
  Database database = program.open(Use::read);
  Snapshot snapshot = database.snapshot();
  Tally tally("dumping");
  const auto write = [&](std::string_view text) {
    write_out(text);
    tally.add(text.size());
  };
  const std::unique_ptr<RowSink> writer = given.format == "jsonl"
                                              ? json_lines_writer(write)
                                              : lmdb_text_writer(write, map_bytes_for(database.stats()));
  for (const std::string& name : given.table ? std::vector{*given.table} : snapshot.table_names()) {
    const Table table = existing_table(program, snapshot, name);
    writer->begin_table(name);
    for (const auto [key, value] : snapshot.scan(table)) writer->row(key, value);
    writer->end_table();
  }
  return success;
}

// Nothing that it takes is visible before commit.
class Loader : public RowSink {
 public:
  virtual void commit() = 0;
  void end_table() override {}
};

class TransactionLoader final : public Loader {
 public:
  explicit TransactionLoader(const Program& program) : program_(program) {}

  void begin_table(const std::string& name) override {
    if (!transaction_) transaction_ = program_.open(Use::create).begin();
    table_ = transaction_->create_table(name);
  }

  void row(Bytes key, Bytes value) override {
    if ((bytes_ += key.size() + value.size()) > limits::transaction_bytes_max) {
      reject("the input is too large for one transaction; use --bulk, or split it");
    }
    transaction_.value().put(table_, key, value);
  }

  void commit() override { transaction_.value().commit(); }

 private:
  const Program& program_;
  std::optional<Transaction> transaction_;
  Table table_;
  uint64_t bytes_ = 0;
};

class BulkTableLoader final : public Loader {
 public:
  explicit BulkTableLoader(const Program& program) : program_(program) {}
  BulkTableLoader(const BulkTableLoader&) = delete;
  BulkTableLoader& operator=(const BulkTableLoader&) = delete;

  ~BulkTableLoader() override {
    loaders_.clear();
    if (created_.empty() || !database_) return;
    try {
      database_->update([&](Transaction& transaction) {
        for (const Table table : created_) {
          if (!transaction.scan(table).first()) transaction.drop_table(table);
        }
      });
    } catch (const Error& error) {
      fmt::print(stderr, "wharf: empty tables are left behind: {}\n", error.what());
    }
  }

  void begin_table(const std::string& name) override {
    if (!database_) database_ = program_.open(Use::create);
    if (!loaders_.contains(name)) {
      const bool exists = database_->snapshot().find_table(name).has_value();
      const Table table = database_->table(name);
      if (!exists) created_.push_back(table);
      loaders_.emplace(name, database_->bulk_load(table));
    }
    current_ = &loaders_.at(name);
  }

  void row(Bytes key, Bytes value) override { current_->append(key, value); }

  void commit() override {
    for (auto& [name, loader] : loaders_) loader.commit();
    created_.clear();
  }

 private:
  const Program& program_;
  std::optional<Database> database_;
  std::vector<Table> created_;
  std::map<std::string, BulkLoader> loaders_;
  BulkLoader* current_ = nullptr;
};

Exit load(const Program& program, const Arguments& given) {
  std::unique_ptr<Loader> loader = std::make_unique<TransactionLoader>(program);
  if (given.bulk) loader = std::make_unique<BulkTableLoader>(program);
  Tally tally("loading");
  const auto next_line = [&] {
    const std::string_view line = read_line();
    tally.add(line.size());
    return line;
  };
  try {
    read_dump(next_line, given.table, *loader);
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("{}. Nothing was loaded", error.what()));
  }
  loader->commit();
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
  dumper.add_option("-t,--table", given->table, "Only this table");

  CLI::App& loader = program.add(
      "load", "Store the rows of a dump in either format, from standard input, all or none",
      "  mdb_dump -a old-lmdb | wharf load port.db\n  db_dump old.bdb | wharf load port.db --table ships\n"
      R"(  echo '{"table":"ships","key":"Aurora","value":"berth 4"}' | wharf load port.db)",
      [&program, given] { return load(program, *given); });
  loader.add_option("-t,--table", given->table, "The table for rows that name none");
  loader.add_flag(
      "--bulk", given->bulk,
      "For sorted rows and empty tables: faster and with no 2 GiB limit. Once all the input is read, "
      "the tables are filled one by one");
}

}  // namespace wharf::cli
