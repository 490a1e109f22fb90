// Data of other shapes than the gateway's. A row is a function of its number and its version, so one
// version number for each row is a full model of what a store must hold.
#pragma once

#include <map>

#include "engines/engine.h"
#include "harness/settings.h"

namespace bench::shapes {

struct Shape {
  size_t key_bytes = 16;  // at least 16
  size_t value_bytes_min = 200;
  size_t value_bytes_max = 200;  // sizes between the two are spread evenly on a logarithmic scale
  size_t tables = 1;
  double deleted_share = 0;  // of writes
  bool keys_move = false;    // a write erases the row, and inserts it under a new random key
  double read_share = 0.5;   // of transactions
  size_t rows_per_write = 1;
  bool bursts = false;  // work for a tenth of each second
};

std::map<std::string, Shape> named_shapes();

// A store of one shape, in a directory of its own under --dir that is removed on destruction.
class Rows {
 public:
  Rows(const CommonSettings& settings, const Shape& shape);
  Rows(const Rows&) = delete;
  Rows& operator=(const Rows&) = delete;
  ~Rows();

  const Store& store() const { return store_; }
  const Shape& shape() const { return shape_; }
  uint64_t count() const { return count_; }

  bool exists(uint64_t row, uint32_t version) const;
  uint64_t bytes(uint64_t row, uint32_t version) const;  // key and value
  // Loads version 0 of every row, in key order.
  void load(Connection& connection) const;
  void put(Writer& writer, uint64_t row, uint32_t version) const;
  void erase(Writer& writer, uint64_t row, uint32_t version) const;
  // Whether the store has this version of the row, to the byte.
  bool matches(Reader& reader, uint64_t row, uint32_t version) const;
  // Throws WrongAnswer unless the store holds exactly these versions. Returns their size in bytes.
  uint64_t check_all(Reader& reader, const std::function<uint32_t(uint64_t row)>& version_of) const;

 private:
  TableId table_of(uint64_t row) const { return row % shape_.tables; }
  std::string key(uint64_t row, uint32_t version) const;
  std::string value(uint64_t row, uint32_t version) const;
  size_t value_bytes(uint64_t row, uint32_t version) const;
  bool is_value(uint64_t row, uint32_t version, Bytes found) const;

  Shape shape_;
  uint64_t count_;
  Store store_;
};

}  // namespace bench::shapes
