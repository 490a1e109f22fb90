// Which tables the feed has, and for how long. Every change to that also changes the root page.
#pragma once

#include "tree/root_record.h"
#include "wharf/feed.h"

namespace wharf::feed {

struct Settings {
  static constexpr size_t offset = 384;  // in the root page's body, after the layer sets

  static Settings read(PageReader& pages);
  void write(PageEditor& pages);  // and raises the version

  uint64_t version = 0;  // it outlasts the feed
  uint64_t keep_milliseconds = 0;
  uint64_t keep_bytes = 0;
  uint64_t other_tables = 0;  // a FeedDetail
};

inline bool is_enabled(PageReader& pages) {
  return tree::read_root_record(pages).volumes_root != 0;
}

// A table of records that has no setting of its own has that of the records' name.
FeedDetail detail_of(PageReader& pages, Bytes table);
std::vector<FedTable> list_fed_tables(PageReader& pages);  // those with a setting of their own, by name
// With no name, it sets that of all other tables. Returns false, and changes nothing, if the setting is that already.
bool set_detail(PageEditor& pages, std::optional<Bytes> table, FeedDetail detail);

}  // namespace wharf::feed
