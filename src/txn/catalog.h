// The tables as transactions see them: the tree's catalogue with the published layer sets over it.
#pragma once

#include <unordered_map>

#include "feed/feed_store.h"
#include "txn/large/layer_set.h"

namespace wharf::txn {

struct Layer {
  PageId rows = 0;
  PageId erased = 0;  // 0 if it erases no range
  uint64_t id = 0;    // of the hidden tree of its rows. A later layer may have the same pages
  bool operator==(const Layer&) const = default;
};

// The trees that make up one table.
struct Shape {
  PageId base = 0;  // 0 if there is no such table
  uint32_t layer_count = 0;
  std::array<Layer, layer_sets_max> layers;

  bool exists() const { return base != 0; }
  std::span<const Layer> newest_first() const { return {layers.data(), layer_count}; }
  bool operator==(const Shape&) const = default;
};

FeedDetail feed_detail_of(PageReader& pages, Bytes table);

// It keeps shapes for as long as the root page is the same. Each call takes pages that have the root
// page last given to `refresh`.
class Catalog {
 public:
  void refresh(PageReader& pages);
  LogPosition stamp() const { return stamp_; }  // of the root page
  uint64_t leaks_version() const { return leaks_version_; }
  bool has_layer_sets() const { return published_.count != 0; }

  const Shape& shape(PageReader& pages, uint64_t table) {
    Recent& recent = recent_[table % recent_.size()];
    if (recent.table == table && recent.shape != nullptr) return *recent.shape;
    const Shape& found = look_up(pages, table);
    recent = {table, &found};
    return found;
  }
  uint64_t table_named(PageReader& pages, Bytes name) const;  // 0 if there is none
  uint64_t known_table_named(PageReader& pages, Bytes name);  // the same, and it remembers the last few names
  std::string name_of(PageReader& pages, uint64_t table) const;
  std::vector<std::string> names(PageReader& pages) const;  // in order
  uint64_t table_count(PageReader& pages) const;
  uint64_t table_of_commit_count(PageReader& pages);  // 0 if there is none

  bool has_feed() const { return has_feed_; }
  uint64_t feed_settings_version() const { return feed_settings_version_; }
  // These two are only for a database that has one.
  const feed::FeedStore& feed_store(PageReader& pages);
  const FedTable& fed(PageReader& pages, uint64_t table);

 private:
  struct Recent {
    uint64_t table = 0;
    const Shape* shape = nullptr;
  };
  const Shape& look_up(PageReader& pages, uint64_t table);

  LogPosition stamp_ = last_position;
  uint64_t leaks_version_ = 0;
  PublishedSets published_;
  std::unordered_map<uint64_t, Shape> shapes_;
  std::array<Recent, 64> recent_;
  std::vector<std::pair<std::string, uint64_t>> named_;
  std::optional<uint64_t> table_of_commit_count_;
  bool has_feed_ = false;
  uint64_t feed_settings_version_ = 0;
  std::optional<feed::FeedStore> feed_store_;
  std::unordered_map<uint64_t, FedTable> fed_;
};

// The whole database at one position.
struct View {
  PageReader& pages;
  Catalog& catalog;

  const Shape& shape(uint64_t table) const { return catalog.shape(pages, table); }
};

}  // namespace wharf::txn
