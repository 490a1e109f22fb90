// Where everything else in the file is found from.
#pragma once

#include "tree/run.h"

namespace wharf::tree {

// The start of root_page. All zeros is an empty database.
struct RootRecord {
  uint32_t has_space_page;
  PageId names_root;  // the catalogue's three trees; 0 until first needed
  PageId tables_root;
  PageId hidden_root;
  uint64_t leaks_version;  // odd while there may be any (leaks.h). It rises whenever they change
  uint64_t table_count;
  uint64_t tables_version;  // raised so that the page changes with every table's record
  PageId ceiling;           // 0 unless the end of the file is being emptied; see space.h
  PageId unsorted;
  PageId parked;
  PageId epochs_root;     // the ended epochs; see epochs.h
  uint64_t ended_epochs;  // how many rows that tree has
  uint64_t epoch_tag;     // of the newest epoch; 0 before the first commit
  CommitNumber epoch_first;
  LogPosition epoch_begin;
  PageId volumes_root;       // 0 unless there is a feed; see volumes.h
  PageId fed_tables_root;    // see feed/settings.h
  uint64_t volumes_version;  // raised so that the page changes with every volume's record
  CommitNumber nonces_from;  // the first commit that had a nonce, or 0; see nonces.h
  uint64_t nonces_tag;       // `epoch_tag`, unless a release that does not know that tree has written since
  PageId nonces_root;
  uint32_t spare;
};
// The rest of root_page, from here on, belongs to the layer above.
inline constexpr uint32_t root_record_bytes_max = 128;
static_assert(sizeof(RootRecord) <= root_record_bytes_max);

RootRecord read_root_record(PageReader& pages);

inline void write_root_record(PageEditor& pages, const RootRecord& root) {
  store(pages.edit(root_page), root);
}

void change_root_record(PageEditor& pages, const auto& change) {
  RootRecord root = read_root_record(pages);
  change(root);
  write_root_record(pages, root);
}

}  // namespace wharf::tree
