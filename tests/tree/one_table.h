// A database in memory with one table, and the means to make rows for it.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "memory_pages.h"
#include "support/error_of.h"
#include "support/random.h"
#include "tree/catalog.h"
#include "tree/check.h"
#include "tree/cursor.h"
#include "tree/destroy.h"
#include "tree/run_page.h"
#include "tree/value_pages.h"
#include "tree/writer.h"

namespace wharf::tree {

using Rows = std::map<std::string, std::string>;

using test::error_of;
using test::Random;

inline std::string number_key(uint64_t number) {
  const uint64_t big_endian = __builtin_bswap64(number);
  return {bytes_of(big_endian).data(), sizeof big_endian};
}

inline std::string container_key(uint64_t number) {
  const std::string digits = std::to_string(number);
  return "CNTR" + std::string(12 - digits.size(), '0') + digits;
}

inline CheckReport expect_sound(PageReader& pages) {
  CheckReport report = check(pages);
  for (const Damage& damage : report.damage) ADD_FAILURE() << damage.owner << ": " << damage.cause;
  return report;
}

inline Rows rows_of(PageReader& pages, PageId root) {
  Rows rows;
  std::string buffer;
  Cursor cursor(pages, root);
  for (cursor.first(); cursor.valid(); cursor.next()) {
    rows.emplace_hint(rows.end(), cursor.key(), read_value(pages, cursor.value(), buffer));
  }
  return rows;
}

inline uint64_t pages_in_use(PageReader& pages) {
  const CheckReport report = expect_sound(pages);
  return report.page_count - report.free_pages;
}

// What docs/internals/tree-format.md says that a put edits at most.
inline uint32_t put_pages_max(Writer& writer, uint32_t body_bytes, uint64_t value_bytes) {
  const uint32_t data_pages = pages_for(value_bytes, body_bytes);
  const uint32_t run_pages = data_pages > 1 ? pages_for(data_pages, runs_max(body_bytes)) : 0;
  return writer.erase_pages_max() + data_pages + run_pages;
}

// Each change is a commit of its own.
struct OneTable {
  explicit OneTable(uint32_t page_bytes = 4096, uint32_t commit_pages_max = 512)
      : pages(page_bytes, commit_pages_max), record(create_table(pages, "rows", 1)) {
    pages.commit();
  }

  Writer writer() { return {pages, record.root}; }
  void put(std::string_view key, std::string_view value) {
    writer().put(key, value);
    pages.commit();
  }
  void erase(std::string_view key) {
    writer().erase(key);
    pages.commit();
  }
  // Writes the value's pages in as many commits as they take, and then gives it to the row.
  void put_in_pieces(std::string_view key, std::string_view value, bool flag = false) {
    struct Sink final : PageSink {
      explicit Sink(MemoryPages& of) : pages(of) {}
      tree::Run take(uint32_t wanted) override {
        pages.commit();
        return allocate_run(pages, std::min(wanted, pages.pages_left() / 2));
      }
      void write(PageId id, ByteSpan body) override { CommitSink(pages).write(id, body); }
      MemoryPages& pages;
    } sink(pages);
    const Value written = write_value(sink, pages.body_bytes(), key.size(), value, flag);
    pages.commit();
    writer().adopt(key, written);
    pages.commit();
  }
  std::optional<std::string> get(std::string_view key) {
    const Found found = find(pages, record.root, key);
    std::string buffer;
    if (!found.value) return std::nullopt;
    return std::string(read_value(pages, *found.value, buffer));
  }
  Rows rows() { return rows_of(pages, record.root); }

  TreeSummary summary() {
    const CheckReport report = expect_sound(pages);
    return *std::ranges::find(report.trees, record.id, &TreeSummary::table_id);
  }
  double leaf_fill() {
    const TreeSummary tree = summary();
    return static_cast<double>(tree.leaf_used_bytes) /
           static_cast<double>(tree.leaf_pages * node_capacity(pages.body_bytes()));
  }

  MemoryPages pages;
  TableRecord record;
};

}  // namespace wharf::tree
