#include "engines/engine.h"

#include "engines/adapter.h"
#include "harness/system.h"

namespace bench {
namespace {

namespace fs = std::filesystem;

std::vector<Adapter> adapters() {
  return {
      wharf_adapter(),     wharf_c_adapter(),    wharf_records_adapter(),
#ifdef BENCH_ROWS
      wharf_sql_adapter(),
#endif
#ifdef BENCH_SQLITE
      sqlite_adapter(),    sqlite_sql_adapter(),
#endif
#ifdef BENCH_POSTGRES
      postgres_adapter(),
#endif
#ifdef BENCH_LMDB
      lmdb_adapter(),
#endif
#ifdef BENCH_BDB
      bdb_adapter(),
#endif
#ifdef BENCH_ROCKSDB
      rocksdb_adapter(),
#endif
  };
}

std::vector<fs::path> side_files(const fs::path& path) {
  std::vector<fs::path> files;
  const std::string prefix = path.filename().string() + "-";
  for (const auto& entry : fs::directory_iterator(path.parent_path())) {
    if (entry.path().filename().string().starts_with(prefix) ||
        entry.path().filename() == "." + prefix + "door")
      files.push_back(entry);
  }
  return files;
}

[[noreturn]] void wharf_only(const std::string& feature) {
  throw std::runtime_error(feature + " need --engine wharf");
}

}  // namespace

void Connection::update(const WriteBody& body) {
  while (true) {
    try {
      return try_update(body);
    } catch (const Refused&) {
      continue;
    }
  }
}

Ticket Connection::try_update_deferred(const WriteBody& /*body*/) {
  wharf_only("deferred waits");
}

void Connection::try_update_many(std::span<const WriteBody> /*bodies*/, std::vector<Ticket>& /*tickets*/) {
  wharf_only("batches");
}

bool Connection::is_durable(Ticket /*ticket*/) {
  wharf_only("deferred waits");
}

void Connection::await_durable(Ticket /*ticket*/) {
  wharf_only("deferred waits");
}

void Connection::update_exclusively(const WriteBody& /*body*/) {
  wharf_only("exclusive transactions");
}

void Connection::watch(TableId /*table*/, Bytes /*key*/, const std::function<uint64_t()>& /*on_wake*/) {
  wharf_only("watchers");
}

std::unique_ptr<Connection> Store::connect(Access access) const {
  for (const Adapter& adapter : adapters()) {
    if (adapter.name == engine) return adapter.connect(*this, access);
  }
  throw std::runtime_error("this build has no engine named " + engine);
}

uint64_t Store::main_bytes() const {
  return allocated_bytes(path);
}

uint64_t Store::side_bytes() const {
  uint64_t total = 0;
  for (const fs::path& file : side_files(path)) total += allocated_bytes(file);
  return total;
}

void Store::remove_files() const {
  fs::remove_all(path);
  for (const fs::path& file : side_files(path)) fs::remove_all(file);
}

std::vector<std::pair<std::string, std::string>> available_engines() {
  std::vector<std::pair<std::string, std::string>> engines;
  for (const Adapter& adapter : adapters()) engines.emplace_back(adapter.name, adapter.version);
  return engines;
}

}  // namespace bench
