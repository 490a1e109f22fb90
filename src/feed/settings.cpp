#include "feed/settings.h"

#include "base/record_tables.h"
#include "tree/catalog_rows.h"
#include "tree/host_list_room.h"
#include "tree/tables.h"

namespace wharf::feed {
namespace {

using tree::RootRecord;
using tree::catalog_rows::Fields;

static_assert(Settings::offset + sizeof(Settings) <= tree::host_list_offset);

constexpr auto detail_max = static_cast<uint8_t>(FeedDetail::old_values);

FeedDetail decode_detail(std::string_view /*key*/, Fields& fields) {
  const auto detail = fields.take<uint8_t>();
  fields.require(detail <= detail_max && fields.bytes_left() == 0);
  return static_cast<FeedDetail>(detail);
}

std::optional<FeedDetail> own_detail(PageReader& pages, Bytes table) {
  return tree::catalog_rows::find_row(pages, &RootRecord::fed_tables_root, table, decode_detail);
}

}  // namespace

Settings Settings::read(PageReader& pages) {
  const auto settings = load<Settings>(pages.read(tree::root_page).body() + offset);
  if (settings.other_tables > detail_max)
    tree::fail_damaged(pages, tree::root_page, "the feed's settings are malformed");
  return settings;
}

void Settings::write(PageEditor& pages) {
  ++version;
  store(pages.edit(tree::root_page) + offset, *this);
}

FeedDetail detail_of(PageReader& pages, Bytes table) {
  std::optional<FeedDetail> detail = own_detail(pages, table);
  if (const std::optional<std::string> owner = records::find_owner(table); owner && !detail)
    detail = own_detail(pages, *owner);
  return detail.value_or(static_cast<FeedDetail>(Settings::read(pages).other_tables));
}

std::vector<FedTable> list_fed_tables(PageReader& pages) {
  std::vector<FedTable> tables;
  const PageId root = tree::read_root_record(pages).fed_tables_root;
  if (root == 0) return tables;
  tree::Cursor cursor(pages, root);
  for (cursor.first(); cursor.valid(); cursor.next()) {
    Fields fields(pages, cursor.leaf(), cursor.value());
    tables.push_back({std::string(cursor.key()), decode_detail(cursor.key(), fields)});
  }
  return tables;
}

bool set_detail(PageEditor& pages, std::optional<Bytes> table, FeedDetail detail) {
  Settings settings = Settings::read(pages);
  if (table) {
    tree::check_table_name(pages, *table);
    if (own_detail(pages, *table) == detail) return false;
    tree::catalog_rows::writer_of(pages, &RootRecord::fed_tables_root)
        .put(*table, pack(static_cast<uint8_t>(detail)));
  } else if (std::exchange(settings.other_tables, static_cast<uint64_t>(detail)) ==
             static_cast<uint64_t>(detail)) {
    return false;
  }
  settings.write(pages);
  return true;
}

}  // namespace wharf::feed
