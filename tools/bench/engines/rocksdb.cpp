// RocksDB's TransactionDB, shared by threads: synced and recycled logs, Bloom filters, no compression, an
// 8 GB block cache and a column family for each table. It locks keys but not ranges; the gateway's one
// range read is guarded by its container's lock.
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/transaction_db.h>
#include <rocksdb/version.h>

#include "engines/adapter.h"

namespace bench {
namespace {

constexpr int background_threads = 8;
constexpr size_t recycled_logs = 8;
constexpr uint64_t log_bytes_max = 256 << 20;
constexpr uint64_t load_file_bytes = 256 << 20;

// Whether the row was found.
bool check(const rocksdb::Status& status) {
  if (status.ok() || status.IsNotFound()) return status.ok();
  if (status.IsBusy() || status.IsTimedOut() || status.IsTryAgain()) throw Refused(status.ToString());
  throw std::runtime_error("RocksDB: " + status.ToString());
}

rocksdb::Options options_for(const Store& store) {
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.block_cache = rocksdb::NewLRUCache(store.cache_bytes);
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.IncreaseParallelism(background_threads);
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  options.compression = rocksdb::kNoCompression;
  options.level_compaction_dynamic_level_bytes = true;
  options.wal_dir = store.log_path();
  options.max_total_wal_size = log_bytes_max;
  options.recycle_log_file_num = recycled_logs;
  options.wal_recovery_mode =
      rocksdb::WALRecoveryMode::kSkipAnyCorruptedRecords;  // others turn recycling off
  return options;
}

struct Database {
  Database(const Store& store, Access /*access*/)
      : options(options_for(store)), load_file(store.path.string() + "-load") {
    std::vector<rocksdb::ColumnFamilyDescriptor> families;
    for (const std::string& name : store.tables) families.emplace_back(name, options);
    families.emplace_back(rocksdb::kDefaultColumnFamilyName, options);
    rocksdb::TransactionDB* opened = nullptr;
    check(rocksdb::TransactionDB::Open(options, {}, store.path, families, &tables, &opened));
    handle.reset(opened);
  }
  ~Database() {
    for (auto* table : tables) handle->DestroyColumnFamilyHandle(table);
  }

  rocksdb::Options options;
  std::string load_file;
  std::vector<rocksdb::ColumnFamilyHandle*> tables;
  std::unique_ptr<rocksdb::TransactionDB> handle;
};

// Reads from a snapshot, or reads and writes in a transaction.
class View final : public Writer {
 public:
  View(const Database& database, const rocksdb::Snapshot* snapshot, rocksdb::Transaction* transaction)
      : database_(database), transaction_(transaction) {
    options_.snapshot = snapshot;
  }

  std::optional<Bytes> get(TableId table, Bytes key) override {
    value_.Reset();
    auto* family = database_.tables[table];
    const bool found =
        check(transaction_ != nullptr ? transaction_->GetForUpdate(options_, family, key, &value_)
                                      : database_.handle->Get(options_, family, key, &value_));
    return found ? std::optional(value_.ToStringView()) : std::nullopt;
  }

  void scan(TableId table, KeyRange range, const Visitor& visit) override {
    const rocksdb::Slice end(range.end);
    const auto rows = iterate(table, range.end.empty() ? nullptr : &end);
    for (rows->Seek(range.begin); rows->Valid() && !range.ends_before(rows->key().ToStringView());
         rows->Next()) {
      visit(rows->key().ToStringView(), rows->value().ToStringView());
    }
    check(rows->status());
  }

  void scan_backward(TableId table, uint64_t rows_max, const Visitor& visit) override {
    const auto rows = iterate(table, nullptr);
    for (rows->SeekToLast(); rows->Valid() && rows_max-- > 0; rows->Prev()) {
      visit(rows->key().ToStringView(), rows->value().ToStringView());
    }
    check(rows->status());
  }

  void put(TableId table, Bytes key, Bytes value) override {
    check(transaction_->Put(database_.tables[table], rocksdb::Slice(key), rocksdb::Slice(value)));
  }
  void erase(TableId table, Bytes key) override {
    check(transaction_->Delete(database_.tables[table], rocksdb::Slice(key)));
  }

 private:
  std::unique_ptr<rocksdb::Iterator> iterate(TableId table, const rocksdb::Slice* end) const {
    rocksdb::ReadOptions options = options_;
    options.iterate_upper_bound = end;
    auto* family = database_.tables[table];
    return std::unique_ptr<rocksdb::Iterator>(transaction_ != nullptr
                                                  ? transaction_->GetIterator(options, family)
                                                  : database_.handle->NewIterator(options, family));
  }

  const Database& database_;
  rocksdb::Transaction* transaction_;
  rocksdb::ReadOptions options_;
  rocksdb::PinnableSlice value_;
};

class RocksConnection final : public Connection {
 public:
  RocksConnection(const Store& store, Access access) : database_(process_handle<Database>(store, access)) {}

  void read(const ReadBody& body) override {
    const rocksdb::Snapshot* snapshot = database_->handle->GetSnapshot();
    const OnExit release([&] { database_->handle->ReleaseSnapshot(snapshot); });
    View view(*database_, snapshot, nullptr);
    body(view);
  }

  void try_update(const WriteBody& body) override {
    rocksdb::WriteOptions durable;
    durable.sync = true;
    rocksdb::TransactionOptions options;
    options.deadlock_detect = true;
    const std::unique_ptr<rocksdb::Transaction> transaction(
        database_->handle->BeginTransaction(durable, options));
    View view(*database_, nullptr, transaction.get());
    body(view);
    check(transaction->Commit());
  }

  // Writes sorted files and hands them over, which skips the log and compaction.
  void load(TableId table, const RowSource& rows) override {
    std::optional<rocksdb::SstFileWriter> file;
    const auto append = [&](Bytes key, Bytes value) {
      if (!file)
        check(file.emplace(rocksdb::EnvOptions(), database_->options, nullptr, false)
                  .Open(database_->load_file));
      check(file->Put(key, value));
    };
    const auto ingest = [&] {
      if (!file) return;
      check(file->Finish());
      file.reset();
      rocksdb::IngestExternalFileOptions options;
      options.move_files = true;
      check(database_->handle->IngestExternalFile(database_->tables[table], {database_->load_file}, options));
    };
    load_in_batches(rows, load_file_bytes, append, ingest);
    ingest();
  }

 private:
  std::shared_ptr<Database> database_;
};

}  // namespace

Adapter rocksdb_adapter() {
  return {"rocksdb", rocksdb::GetRocksVersionAsString(),
          std::make_unique<RocksConnection, const Store&, Access>};
}

}  // namespace bench
