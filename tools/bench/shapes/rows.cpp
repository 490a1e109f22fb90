#include "shapes/rows.h"

#include <cstdlib>

#include "gateway/schema.h"

namespace bench::shapes {
namespace {

namespace fs = std::filesystem;

double mean_row_bytes(const Shape& shape) {
  const auto low = static_cast<double>(shape.value_bytes_min);
  const auto high = static_cast<double>(shape.value_bytes_max);
  return static_cast<double>(shape.key_bytes) + (low == high ? low : (high - low) / std::log(high / low));
}

fs::path new_directory_in(const fs::path& parent) {
  fs::create_directories(parent);
  std::string path = fs::absolute(parent / "shape-XXXXXX");
  checked(mkdtemp(path.data()) == nullptr ? -1 : 0, "make a directory in " + parent.string());
  return path;
}

}  // namespace

std::map<std::string, Shape> named_shapes() {
  return {{"balanced", {}},
          {"read-mostly", {.read_share = 0.95}},
          {"delete-heavy", {.deleted_share = 0.8, .read_share = 0.1, .rows_per_write = 10}},
          {"long-keys", {.key_bytes = 500}},  // LMDB allows 511
          {"mixed-sizes", {.value_bytes_min = 8, .value_bytes_max = 64 << 10}},
          {"many-tables", {.tables = 1000}},
          {"bursts", {.read_share = 0, .bursts = true}}};
}

Rows::Rows(const CommonSettings& settings, const Shape& shape)
    : shape_(shape),
      count_(std::max<uint64_t>(1, std::llround(settings.gb * 1e9 / mean_row_bytes(shape)))),
      store_(settings.store) {
  store_.path = new_directory_in(settings.directory) / "shape.db";
  for (size_t table = 0; table < shape.tables; ++table)
    store_.tables.push_back(fmt::format("rows_{}", table));
}

Rows::~Rows() {
  std::error_code ignored;
  fs::remove_all(store_.path.parent_path(), ignored);
}

bool Rows::exists(uint64_t row, uint32_t version) const {
  return version == 0 || stream_for(~mix(row, version)).fraction() >= shape_.deleted_share;
}

// A place in the order, the row's number, then filler.
std::string Rows::key(uint64_t row, uint32_t version) const {
  const uint64_t place = shape_.keys_move && version > 0 ? mix(row, version) % count_ : row;
  std::string bytes(Bytes(gateway::encode<16>({place, row})));
  bytes.resize(shape_.key_bytes);
  write_filler(row, std::span(bytes).subspan(16));
  return bytes;
}

size_t Rows::value_bytes(uint64_t row, uint32_t version) const {
  if (shape_.value_bytes_min == shape_.value_bytes_max) return shape_.value_bytes_min;
  const auto low = static_cast<double>(shape_.value_bytes_min);
  const double spread = static_cast<double>(shape_.value_bytes_max) / low;
  return static_cast<size_t>(low * std::pow(spread, stream_for(mix(row, version)).fraction()));
}

std::string Rows::value(uint64_t row, uint32_t version) const {
  std::string bytes(value_bytes(row, version), 0);
  write_filler(mix(row, version), bytes);
  return bytes;
}

bool Rows::is_value(uint64_t row, uint32_t version, Bytes found) const {
  return exists(row, version) && found.size() == value_bytes(row, version) &&
         is_filler(mix(row, version), found);
}

uint64_t Rows::bytes(uint64_t row, uint32_t version) const {
  return exists(row, version) ? shape_.key_bytes + value_bytes(row, version) : 0;
}

void Rows::load(Connection& connection) const {
  for (TableId table = 0; table < shape_.tables; ++table) {
    connection.load(table, [&](const Visitor& append) {
      for (uint64_t row = table; row < count_; row += shape_.tables) append(key(row, 0), value(row, 0));
    });
  }
}

void Rows::put(Writer& writer, uint64_t row, uint32_t version) const {
  writer.put(table_of(row), key(row, version), value(row, version));
}

void Rows::erase(Writer& writer, uint64_t row, uint32_t version) const {
  writer.erase(table_of(row), key(row, version));
}

bool Rows::matches(Reader& reader, uint64_t row, uint32_t version) const {
  const auto found = reader.get(table_of(row), key(row, version));
  return found ? is_value(row, version, *found) : !exists(row, version);
}

uint64_t Rows::check_all(Reader& reader, const std::function<uint32_t(uint64_t row)>& version_of) const {
  uint64_t found_bytes = 0;
  for (TableId table = 0; table < shape_.tables; ++table) {
    std::string previous;
    reader.scan(table, {}, [&](Bytes found_key, Bytes found_value) {
      expect(found_key.size() == shape_.key_bytes && found_key > previous, "a scan gave a key out of place");
      const uint64_t row = gateway::word_at(found_key, 1);
      expect(row < count_ && table_of(row) == table && found_key == key(row, version_of(row)) &&
                 is_value(row, version_of(row), found_value),
             "row {} is not what was last committed", row);
      found_bytes += found_key.size() + found_value.size();
      previous = found_key;
    });
  }
  uint64_t live_bytes = 0;
  for (uint64_t row = 0; row < count_; ++row) live_bytes += bytes(row, version_of(row));
  expect(found_bytes == live_bytes, "rows of {} bytes in all are lost", live_bytes - found_bytes);
  return live_bytes;
}

}  // namespace bench::shapes
