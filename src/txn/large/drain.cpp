#include "txn/large/drain.h"

#include "base/hooks.h"
#include "tree/catalog.h"
#include "tree/cursor.h"
#include "tree/warm.h"
#include "tree/writer.h"

namespace wharf::txn {
namespace {

constexpr uint32_t tables_per_chunk_max = 16;

struct Entry {
  DirectoryKey key;
  std::string value;
};

std::optional<Entry> first_entry(PageReader& pages, const LayerSet& set) {
  tree::Cursor directory(pages, set.directory.root);
  if (!directory.first()) return std::nullopt;
  std::string buffer;
  return Entry{DirectoryKey::parse(pages, directory.key()),
               std::string(tree::read_value(pages, directory.value(), buffer))};
}

std::optional<Range> first_range(PageReader& pages, const LayerEntry& layer) {
  if (layer.erased.root == 0) return std::nullopt;
  tree::Cursor ranges(pages, layer.erased.root);
  if (!ranges.first()) return std::nullopt;
  std::string buffer;
  const KeyRange range = erased_range_at(pages, ranges, buffer);
  return Range{std::string(range.begin), std::optional<std::string>(range.end)};
}

bool is_empty(PageReader& pages, PageId root) {
  return !tree::Cursor(pages, root).first();
}

void discard(PageEditor& pages, uint64_t hidden_id, PageId root) {
  if (root == 0) return;
  tree::remove_hidden(pages, hidden_id);
  tree::discard_tree(pages, root);
}

// While a range is listed, puts of its keys go into the layer (apply.h). So whatever the base holds there is
// old, and each chunk can start again at the range's beginning.
void erase_ranges(Chunk& pages, const LayerEntry& layer, PageId base, uint32_t ranges_max) {
  for (uint32_t done = 0; done < ranges_max && (done == 0 || pages.pages_left() > 0); ++done) {
    const auto range = first_range(pages, layer);
    if (!range || tree::Writer(pages, base).erase_range(range->begin, view_of(*range).end)) return;
    tree::Writer(pages, layer.erased.root).erase(range->begin);
  }
}

void move_rows(Chunk& pages, PageId rows_root, PageId base, uint32_t rows_max) {
  std::optional<std::string> rest;
  {
    tree::Cursor rows(pages, rows_root);
    tree::Writer writer(pages, base);
    uint32_t moved = 0;
    for (rows.first(); rows.valid() && (moved == 0 || (moved < rows_max && pages.pages_left() > 0));
         rows.next(), ++moved) {
      if (rows.value().flag) {
        writer.erase(rows.key());
      } else {
        writer.adopt(rows.key(), rows.value());
      }
    }
    if (rows.valid()) rest = rows.key();
  }
  if (tree::Writer(pages.whole_commit(), rows_root).erase_range("", rest, tree::ValuePages::keep)) {
    throw EditorFull{};
  }
}

// Does one step for a table. Returns whether its entry is done with, and its trees are gone.
bool drain_layer(Chunk& pages, const Entry& entry, uint32_t rows_max) {
  const LayerEntry layer = LayerEntry::parse(pages, entry.value);
  const auto found = layer.created != 0
                         ? tree::create_table(pages, entry.value.substr(sizeof layer), entry.key.table())
                         : tree::find_table(pages, entry.key.table());
  if (!found) tree::fail_damaged(pages, layer.rows.root, "it is a layer of a table that does not exist");
  tree::TableRecord table = *found;

  if (first_range(pages, layer)) {
    erase_ranges(pages, layer, table.root, rows_max);
    return false;
  }
  if (is_empty(pages, layer.rows.root)) {
    if (layer.created == 0) {
      discard(pages, layer.rows.id, layer.rows.root);
      discard(pages, layer.erased.id, layer.erased.root);
      return true;
    }
  } else if (layer.has_tombstones != 0 || !is_empty(pages, table.root)) {
    move_rows(pages, layer.rows.root, table.root, rows_max);
    return false;
  }

  reached("txn.layer_became_table");
  tree::discard_tree(pages, std::exchange(table.root, layer.rows.root));
  tree::update_table(pages, table);
  tree::remove_hidden(pages, layer.rows.id);
  discard(pages, layer.erased.id, layer.erased.root);
  return true;
}

void retire_oldest(PageEditor& pages, PublishedSets published) {
  const LayerSet set = published.sets[0];
  discard(pages, set.directory.id, set.directory.root);
  discard(pages, set.names_id, set.names_root);
  std::shift_left(published.sets.begin(), published.sets.end(), 1);
  published.sets.back() = {};
  --published.count;
  published.write(pages);
}

}  // namespace

uint32_t warm_drain(PageReader& pages, const LayerSet& oldest, uint32_t budget_pages) {
  const auto entry = first_entry(pages, oldest);
  if (!entry || entry->key.kind() == DirectoryKey::Kind::dropped) return 1;
  const LayerEntry layer = LayerEntry::parse(pages, entry->value);
  const auto table = tree::find_table(pages, entry->key.table());
  if (!table) return 1;

  uint32_t count = 0;
  uint64_t leaves = 0;
  const bool erasing = first_range(pages, layer).has_value();
  tree::Cursor cursor(pages, erasing ? layer.erased.root : layer.rows.root);
  tree::Path path(pages, table->root);
  PageId last_leaf = 0;
  std::string buffer;
  for (cursor.first(); cursor.valid() && count < Chunk::rows_max && leaves < budget_pages; cursor.next()) {
    ++count;
    if (erasing) {
      const KeyRange range = erased_range_at(pages, cursor, buffer);
      leaves += tree::warm_range(pages, table->root, range.begin, range.end, budget_pages);
      continue;
    }
    const tree::Value value = cursor.value();
    path.seek(cursor.key());
    if (std::exchange(last_leaf, path.leaf().page.id()) == path.leaf().page.id()) continue;
    tree::warm(pages, table->root, cursor.key(), value.flag ? std::nullopt : std::optional(value.size()));
    ++leaves;
  }
  return std::max(count, 1U);
}

void drain(Chunk& pages, uint32_t rows_max) {
  for (uint32_t done = 0; done < tables_per_chunk_max && (done == 0 || pages.pages_left() > 0); ++done) {
    const PublishedSets published = PublishedSets::read(pages);
    if (published.count == 0) return;
    const LayerSet& set = published.sets[0];
    const auto entry = first_entry(pages, set);
    if (!entry) return retire_oldest(pages, published);

    if (entry->key.kind() == DirectoryKey::Kind::dropped) {
      tree::discard_tree(pages, tree::drop_table(pages, entry->key.table()).root);
    } else if (!drain_layer(pages, *entry, done == 0 ? rows_max : 1)) {
      return;
    }
    tree::Writer(pages, set.directory.root).erase(entry->key.bytes());
    PublishedSets(published).write(pages);  // the table's shape has changed
  }
}

}  // namespace wharf::txn
