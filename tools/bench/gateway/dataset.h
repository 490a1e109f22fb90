#pragma once

#include "engines/engine.h"
#include "harness/figures.h"

namespace bench::gateway {

// The rows that `events` and `ledger` held when they were last checked. None of them may ever vanish.
struct CheckedRows {
  uint64_t events = 0;
  uint64_t ledger = 0;
};

// A directory of gateway data: the store `gateway.db`, and `gateway.json`, which says what was loaded and
// whether the load finished. One benchmark at a time may use it.
class Dataset {
 public:
  // Loads the directory if it is empty or its load was cut short. `store` gives the engine's settings.
  Dataset(const std::filesystem::path& directory, Store store, double gb);
  Dataset(const Dataset&) = delete;
  Dataset& operator=(const Dataset&) = delete;
  ~Dataset();

  static bool is_loaded(const std::filesystem::path& directory);

  const Store& store() const { return store_; }
  uint64_t container_count() const { return container_count_; }
  CheckedRows checked_rows() const { return checked_rows_; }
  void set_checked_rows(CheckedRows rows);

 private:
  bool read_manifest();
  void write_manifest(bool loaded) const;
  void load() const;

  std::filesystem::path directory_;
  Store store_;
  uint64_t container_count_;
  CheckedRows checked_rows_;
  int lock_ = -1;
};

}  // namespace bench::gateway
