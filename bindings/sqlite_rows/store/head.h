// The one row that marks a file as having rows, and holds what SQLite would keep in its header.
//
// It lies where a file with pages has its head, and has another layout number. So no release takes a file of the other layout
// for an empty one. Every transaction reads it, so none commits under a schema that has changed.
#pragma once

#include <array>
#include <optional>

#include "sqlite_rows/store/calls.h"
#include "wharf/wharf.h"

namespace wharf::sqlite_rows {

enum class Layout { none, pages, rows };

Layout layout_of(Snapshot& view);

struct Head {
  // Empty if no SQL has been stored. Errc::incompatible unless it has rows.
  static std::optional<Head> read(Snapshot& view, const std::string& path);
  void write(Transaction& writer) const;

  uint32_t layout = 2;
  std::array<uint32_t, ROWS_META_COUNT> meta{};
  uint64_t schema_stamp = 0;
};

}  // namespace wharf::sqlite_rows
