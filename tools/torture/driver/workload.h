// What a client does inside one snapshot or transaction. Every read and write goes into the record.
#pragma once

#include <map>
#include <vector>

#include "driver/dataset.h"
#include "driver/recorder.h"
#include "driver/settings.h"

namespace torture {

struct Identity {
  uint32_t round = 0;
  uint32_t client = 0;
  uint32_t life = 0;
};

// Looks around through one snapshot or transaction.
class Reader {
 public:
  Reader(wharf::Snapshot& snapshot, Recorder& recorder, const Settings& settings, Random random)
      : snapshot_(snapshot), recorder_(recorder), settings_(settings), random_(random) {}

  void browse();
  void read_everything();

 protected:
  using Rows = std::vector<std::pair<Key, Value>>;

  std::optional<wharf::Table> find_table(Key key);
  std::optional<std::string> get(Key key);
  // Walks in either direction, and stops early after `rows_max`.
  Rows scan(Key first, Key last, size_t rows_max = SIZE_MAX);
  Key pick_shared_key();
  uint32_t pick_client();
  void read_something();

  wharf::Snapshot& snapshot_;
  Recorder& recorder_;
  const Settings& settings_;
  Random random_;

 private:
  std::map<uint32_t, std::optional<wharf::Table>> tables_;
};

// One run of a transaction's body. The same `random` gives the same keys. All of its reads come before its
// writes, except for echoes.
class Writer : private Reader {
 public:
  Writer(wharf::Transaction& transaction, Recorder& recorder, const Settings& settings, Random random,
         Identity identity, uint64_t attempt_id);

  void change_something(bool may_be_large);
  wharf::Table recreate_bulk_table();

 private:
  void modify_shared_keys();
  void modify_shared_range(uint32_t keys);
  void modify_owned_keys();
  void fill_owned_keys();
  void write_and_undo();
  void sign();

  wharf::Table table(Key key);
  std::string fresh_value(size_t size);
  size_t pick_value_bytes();
  void put(Key key, const std::optional<std::string>& value, Value before);

  wharf::Transaction& transaction_;
  Identity identity_;
  uint64_t attempt_id_;
  Random filler_;
};

}  // namespace torture
