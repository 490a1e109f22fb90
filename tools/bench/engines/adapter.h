// What adapters share. Each one defines an Adapter, and engine.cpp lists those that were built.
#pragma once

#include <mutex>

#include "engines/engine.h"

namespace bench {

struct Adapter {
  std::string name;
  std::string version;
  std::function<std::unique_ptr<Connection>(const Store&, Access)> connect;
};

Adapter wharf_adapter();
Adapter wharf_c_adapter();
Adapter wharf_records_adapter();
Adapter wharf_sql_adapter();
Adapter sqlite_adapter();
Adapter sqlite_sql_adapter();
Adapter postgres_adapter();
Adapter lmdb_adapter();
Adapter bdb_adapter();
Adapter rocksdb_adapter();

// For engines that a process may open only once: the handle that its connections share.
template <typename Handle>
std::shared_ptr<Handle> process_handle(const Store& store, Access access) {
  static std::mutex mutex;
  static std::weak_ptr<Handle> current;
  const std::lock_guard lock(mutex);
  auto handle = current.lock();
  if (!handle) current = handle = std::make_shared<Handle>(store, access);
  return handle;
}

template <typename Action>
class OnExit {
 public:
  explicit OnExit(Action action) : action_(std::move(action)) {}
  OnExit(const OnExit&) = delete;
  OnExit& operator=(const OnExit&) = delete;
  ~OnExit() { action_(); }

 private:
  Action action_;
};

// Calls `append` for each row, and `end_batch` each time they add up to `batch_bytes`.
inline void load_in_batches(const RowSource& rows, uint64_t batch_bytes, const Visitor& append,
                            const std::function<void()>& end_batch) {
  uint64_t bytes = 0;
  rows([&](Bytes key, Bytes value) {
    append(key, value);
    bytes += key.size() + value.size();
    if (bytes < batch_bytes) return;
    end_batch();
    bytes = 0;
  });
}

}  // namespace bench
