// Reading and writing the rows of the catalogue's trees, for tables.cpp, hidden.cpp, epochs.cpp and nonces.cpp alone.
#pragma once

#include "tree/cursor.h"
#include "tree/root_record.h"
#include "tree/writer.h"

namespace wharf::tree::catalog_rows {

using RootField = PageId RootRecord::*;

inline std::string key_of(uint64_t id) {
  return pack(__builtin_bswap64(id));
}

// Takes a catalogue row apart.
class Fields {
 public:
  Fields(PageReader& pages, const PageRef& leaf, const Value& value)
      : pages_(&pages), leaf_(leaf.id()), rest_(read_value(pages, value, buffer_)) {}
  Fields(const Fields&) = delete;
  Fields& operator=(const Fields&) = delete;

  std::string_view take_bytes(size_t size) {
    require(size <= rest_.size());
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }
  template <class T>
  T take() {
    return load<T>(take_bytes(sizeof(T)).data());
  }
  PageId take_root() {
    const auto root = take<PageId>();
    require(root == 0 || is_within({root, 1}, limits::pages_max));
    return root;
  }
  uint64_t id_in(std::string_view key) const {
    require(key.size() == sizeof(uint64_t));
    return __builtin_bswap64(load<uint64_t>(key.data()));
  }
  size_t bytes_left() const { return rest_.size(); }
  void require(bool condition) const {
    if (!condition) fail_damaged(*pages_, leaf_, "a row of the catalogue is malformed");
  }

 private:
  PageReader* pages_;
  PageId leaf_;
  std::string buffer_;
  std::string_view rest_;
};

inline uint64_t decode_id(std::string_view /*key*/, Fields& fields) {
  return fields.take<uint64_t>();
}

template <class Row>
std::optional<Row> find_row(PageReader& pages, RootField tree, std::string_view key,
                            Row (*decode)(std::string_view, Fields&)) {
  const PageId root = read_root_record(pages).*tree;
  if (root == 0) return std::nullopt;
  const Found found = find(pages, root, key);
  if (!found.value) return std::nullopt;
  Fields fields(pages, found.leaf, *found.value);
  return decode(key, fields);
}

inline Writer writer_of(PageEditor& pages, RootField tree) {
  PageId id = read_root_record(pages).*tree;
  if (id == 0) {
    id = create_tree(pages);
    change_root_record(pages, [&](RootRecord& root) { root.*tree = id; });
  }
  return {pages, id};
}

}  // namespace wharf::tree::catalog_rows
