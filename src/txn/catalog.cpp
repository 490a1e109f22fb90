#include "txn/catalog.h"

#include <set>

#include "tree/catalog.h"
#include "tree/cursor.h"
#include "txn/commit_count.h"
#include "txn/forward_tables.h"

namespace wharf::txn {
namespace {

std::optional<std::string> find_copy(PageReader& pages, PageId root, Bytes key) {
  const tree::Found found = tree::find(pages, root, key);
  if (!found.value) return std::nullopt;
  std::string buffer;
  return std::string(tree::read_value(pages, *found.value, buffer));
}

std::optional<std::string> find_entry(PageReader& pages, const LayerSet& set, DirectoryKey::Kind kind,
                                      uint64_t table) {
  return find_copy(pages, set.directory.root, DirectoryKey(kind, table).bytes());
}

uint64_t parse_table_id(const PageReader& pages, Bytes stored) {
  if (stored.size() != sizeof(uint64_t)) fail_layer_set_damaged(pages);
  return load<uint64_t>(stored.data());
}

Shape resolve(PageReader& pages, const PublishedSets& published, uint64_t table) {
  Shape shape;
  if (const auto record = tree::find_table(pages, table)) shape.base = record->root;
  for (const LayerSet& set : published.newest_first()) {
    if (find_entry(pages, set, DirectoryKey::Kind::dropped, table)) return {};
    const auto stored = find_entry(pages, set, DirectoryKey::Kind::layer, table);
    if (!stored) continue;
    const LayerEntry entry = LayerEntry::parse(pages, *stored);
    if (entry.created != 0) {
      shape.base = entry.rows.root;
    } else {
      shape.layers[shape.layer_count++] = {entry.rows.root, entry.erased.root, entry.rows.id};
    }
  }
  return shape;
}

}  // namespace

FeedDetail feed_detail_of(PageReader& pages, Bytes table) {
  return is_forward_table(table) ? FeedDetail::none : feed::detail_of(pages, table);
}

void Catalog::refresh(PageReader& pages) {
  const LogPosition stamp = pages.read(tree::root_page).stamp();
  if (stamp == stamp_ && shapes_.size() <= limits::tables_max) return;
  published_ = PublishedSets::read(pages);
  const tree::RootRecord root = tree::read_root_record(pages);
  leaks_version_ = root.leaks_version;
  has_feed_ = root.volumes_root != 0;
  feed_settings_version_ = feed::Settings::read(pages).version;
  feed_store_.reset();
  fed_.clear();
  shapes_.clear();
  recent_ = {};
  named_.clear();
  table_of_commit_count_.reset();
  stamp_ = stamp;
}

const Shape& Catalog::look_up(PageReader& pages, uint64_t table) {
  const auto found = shapes_.find(table);
  if (found != shapes_.end()) return found->second;
  return shapes_.emplace(table, resolve(pages, published_, table)).first->second;
}

uint64_t Catalog::table_named(PageReader& pages, Bytes name) const {
  for (const LayerSet& set : published_.newest_first()) {
    if (set.names_root == 0) continue;
    if (const auto stored = find_copy(pages, set.names_root, name)) return parse_table_id(pages, *stored);
  }
  return tree::find_table_id(pages, name).value_or(0);
}

uint64_t Catalog::known_table_named(PageReader& pages, Bytes name) {
  constexpr size_t names_max = 32;
  for (const auto& [known, table] : named_) {
    if (known == name) return table;
  }
  if (named_.size() == names_max) named_.clear();
  return named_.emplace_back(name, table_named(pages, name)).second;
}

uint64_t Catalog::table_of_commit_count(PageReader& pages) {
  if (!table_of_commit_count_) table_of_commit_count_ = table_named(pages, commit_count_table);
  return *table_of_commit_count_;
}

const feed::FeedStore& Catalog::feed_store(PageReader& pages) {
  if (!feed_store_) feed_store_ = feed::FeedStore::read(pages);
  return *feed_store_;
}

const FedTable& Catalog::fed(PageReader& pages, uint64_t table) {
  if (const auto found = fed_.find(table); found != fed_.end()) return found->second;
  const std::string name = name_of(pages, table);
  return fed_[table] = {name, feed_detail_of(pages, name)};
}

std::string Catalog::name_of(PageReader& pages, uint64_t table) const {
  if (auto record = tree::find_table(pages, table)) return std::move(record->name);
  for (const LayerSet& set : published_.oldest_first()) {
    const auto stored = find_entry(pages, set, DirectoryKey::Kind::layer, table);
    if (stored && LayerEntry::parse(pages, *stored).created != 0) return stored->substr(sizeof(LayerEntry));
  }
  fail_layer_set_damaged(pages);
}

std::vector<std::string> Catalog::names(PageReader& pages) const {
  std::set<std::string> names;
  for (tree::TableRecord& table : tree::list_tables(pages)) names.insert(names.end(), std::move(table.name));
  for (const LayerSet& set : published_.oldest_first()) {
    if (set.names_root == 0) continue;
    tree::Cursor cursor(pages, set.names_root);
    std::string buffer;
    for (cursor.first(); cursor.valid(); cursor.next()) {
      if (parse_table_id(pages, tree::read_value(pages, cursor.value(), buffer)) != 0) {
        names.emplace(cursor.key());
      } else {
        names.erase(std::string(cursor.key()));
      }
    }
  }
  std::erase_if(names, is_forward_table);
  return {names.begin(), names.end()};
}

uint64_t Catalog::table_count(PageReader& pages) const {
  if (has_layer_sets()) return published_.oldest_first().back().table_count;
  return tree::read_root_record(pages).table_count;
}

}  // namespace wharf::txn
