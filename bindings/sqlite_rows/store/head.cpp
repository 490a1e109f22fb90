#include "sqlite_rows/store/head.h"

#include <bit>
#include <cstring>

#include "sqlite/stored_file.h"

namespace wharf::sqlite_rows {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(Head) == 72);

constexpr Bytes head_key;

// Whatever is not ours counts as pages, whose reader refuses what it does not know.
Layout find(Snapshot& view, Head& head) {
  const std::optional<Table> table = view.find_table(sqlite::table_name);
  if (!table) return Layout::none;
  const std::optional<Bytes> row = view.peek(*table, head_key);
  if (!row || row->size() != sizeof head) return Layout::pages;
  std::memcpy(&head, row->data(), sizeof head);
  return head.layout == Head{}.layout ? Layout::rows : Layout::pages;
}

}  // namespace

Layout layout_of(Snapshot& view) {
  Head head;
  return find(view, head);
}

std::optional<Head> Head::read(Snapshot& view, const std::string& path) {
  Head head;
  const Layout found = find(view, head);
  if (found == Layout::pages)
    throw Error(Errc::incompatible,
                path + ": has been given pages since this connection opened it; open it again");
  return found == Layout::rows ? std::optional(head) : std::nullopt;
}

void Head::write(Transaction& writer) const {
  writer.put(writer.create_table(sqlite::table_name), head_key,
             {reinterpret_cast<const char*>(this), sizeof *this});
}

}  // namespace wharf::sqlite_rows
