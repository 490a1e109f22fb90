// Placing, walking and freeing the pages of large values.
#pragma once

#include <functional>
#include <optional>

#include "tree/node.h"
#include "tree/page_sink.h"
#include "tree/value.h"

namespace wharf::tree {

constexpr uint32_t pages_for(uint64_t bytes, uint32_t body_bytes) {
  return (bytes + body_bytes - 1) / body_bytes;
}

// How much of a value goes in pages of its own: none if the row fits in a leaf, and otherwise all but the
// part page at its end, if that fits. So a value just over a page's size does not take two.
constexpr uint32_t paged_bytes_for(uint32_t body_bytes, uint64_t key_bytes, uint64_t value_bytes) {
  const uint32_t room = row_bytes_max(body_bytes);
  if (key_bytes + value_bytes <= room) return 0;
  const uint32_t part_page = value_bytes % body_bytes;
  return value_bytes - (key_bytes + sizeof(PagedPart) + part_page <= room ? part_page : 0);
}

// Writes those bytes in pages, and has `value` name them.
void write_pages(PageSink& sink, uint32_t body_bytes, std::string_view bytes, Value& value);

// Writes that part of `bytes`. The result's local bytes are the rest of them, not a copy.
inline Value write_value(PageSink& sink, uint32_t body_bytes, uint64_t key_bytes, std::string_view bytes,
                         bool flag) {
  const uint32_t paged_bytes = paged_bytes_for(body_bytes, key_bytes, bytes.size());
  if (paged_bytes == 0) return {.local = bytes, .flag = flag};
  Value value{.local = bytes.substr(paged_bytes), .paged_bytes = paged_bytes, .flag = flag};
  write_pages(sink, body_bytes, bytes.substr(0, paged_bytes), value);
  return value;
}

// The same in the page of `old`, if both take just one, so that only the bytes that differ are logged.
std::optional<Value> try_rewrite_value(PageEditor& pages, const Value& old, std::string_view bytes,
                                       bool flag);

void free_value(PageEditor& pages, const Value& value);

// Calls `on_data` for each run of the value's bytes in order, and `on_run_page` for each run page.
void walk_value(PageReader& pages, const Value& value, const std::function<void(Run)>& on_data,
                const std::function<void(PageId)>& on_run_page = {});

}  // namespace wharf::tree
