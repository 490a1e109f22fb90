#include "txn/large/drain.h"

#include "base/hooks.h"
#include "tree/catalog.h"
#include "tree/cursor.h"
#include "tree/graft.h"
#include "tree/leaks.h"
#include "tree/writer.h"

namespace wharf::txn {
namespace {

constexpr uint32_t tables_per_chunk_max = 16;

struct Entry {
  DirectoryKey key;
  std::string value;
};

// The steps that have cursors are never inlined, so that those are not all on the stack at once.
[[gnu::noinline]] std::optional<Range> first_range(PageReader& pages, const LayerEntry& layer) {
  if (layer.erased.root == 0) return std::nullopt;
  tree::Cursor ranges(pages, layer.erased.root);
  if (!ranges.first()) return std::nullopt;
  std::string buffer;
  const KeyRange range = erased_range_at(pages, ranges, buffer);
  return Range{std::string(range.begin), std::optional<std::string>(range.end)};
}

void discard(PageEditor& pages, uint64_t hidden_id, PageId root) {
  if (root == 0) return;
  tree::remove_hidden(pages, hidden_id);
  tree::discard_tree(pages, root);
}

// While a range is listed, puts of its keys go into the layer (apply.h). So whatever the base holds there is
// old, and each chunk can start again at the range's beginning.
[[gnu::noinline]] void erase_ranges(Chunk& pages, const LayerEntry& layer, PageId base, uint32_t ranges_max) {
  std::optional<std::string> rest;
  {
    tree::Cursor ranges(pages, layer.erased.root);
    tree::Writer writer(pages, base);
    std::string buffer;
    ranges.first();
    uint32_t done = 0;
    const auto has_room = [&, leaves_max = pages.pages_left()] {
      return done < ranges_max && writer.descents() < leaves_max && pages.pages_left() > 0;
    };
    while (ranges.valid() && !rest && (done == 0 || has_room())) {
      Range joined{std::string(ranges.key())};
      do {
        joined.end = erased_range_at(pages, ranges, buffer).end;
        ++done;
      } while (ranges.next() && joined.end && has_room() &&
               writer.has_no_row_between(*joined.end, ranges.key()));
      if (writer.erase_range(joined.begin, view_of(joined).end)) rest = joined.begin;
    }
    if (!rest && ranges.valid()) rest = ranges.key();
  }
  tree::Writer(pages.whole_commit(), layer.erased.root)
      .erase_range("", rest);  // any that stay are done again
}

// What one chunk may still do. Pages that it only reads take time too.
struct Allowance {
  int64_t rows;
  int64_t leaves;  // of the base
};

// Copies rows from the layer's first leaf, and at least one. Returns whether the layer has more.
[[gnu::noinline]] bool copy_rows(Chunk& pages, PageId rows_root, PageId base, Allowance& left) {
  std::optional<std::string> rest;
  {
    tree::Cursor rows(pages, rows_root);
    tree::Writer writer(pages, base);
    rows.first();
    const PageId leaf = rows.leaf().id();
    const auto step = [&] {
      return rows.next() && --left.rows > 0 && rows.leaf().id() == leaf && writer.descents() < left.leaves &&
             pages.pages_left() > 0;
    };
    std::string erased;
    for (bool goes_on = rows.valid(); goes_on;) {
      if (const tree::Value value = rows.value(); !value.flag) {
        writer.adopt(rows.key(), value);
        goes_on = step();
        continue;
      }
      erased = rows.key();
      goes_on = step();
      if (goes_on && rows.value().flag) {
        writer.erase_before(erased, rows.key());
      } else {
        writer.erase(erased);
      }
    }
    left.leaves -= writer.descents();
    if (rows.valid()) rest = rows.key();
  }
  if (tree::Writer(pages.whole_commit(), rows_root).erase_range("", rest, tree::ValuePages::keep)) {
    throw EditorFull{};
  }
  return rest.has_value();
}

void move_rows(Chunk& pages, PageId rows_root, PageId base, uint32_t rows_max) {
  Allowance left{rows_max, std::min(rows_max, pages.pages_left())};
  do {
    const uint32_t leaves_max = std::min<int64_t>(left.leaves, pages.pages_left());
    const uint32_t grafted = tree::graft_leaves(pages.whole_commit(), rows_root, base, leaves_max);
    if (grafted != 0 || !copy_rows(pages, rows_root, base, left)) return;
  } while (left.rows > 0 && left.leaves > 0 && pages.pages_left() > 0);
}

tree::TableRecord table_of(PageReader& pages, const Entry& entry) {
  const auto found = tree::find_table(pages, entry.key.table());
  if (!found) fail_layer_set_damaged(pages);
  return *found;
}

// Does one step for a table. Returns whether its entry is done with, and its trees are gone.
bool drain_layer(Chunk& pages, const Entry& entry, uint32_t rows_max) {
  const LayerEntry layer = LayerEntry::parse(pages, entry.value);
  tree::TableRecord table =
      layer.created != 0 ? tree::create_table(pages, entry.value.substr(sizeof layer), entry.key.table())
                         : table_of(pages, entry);

  if (first_range(pages, layer)) {
    erase_ranges(pages, layer, table.root, rows_max);
    return false;
  }
  if (layer.created == 0 && tree::is_empty(pages, layer.rows.root)) {
    discard(pages, layer.rows.id, layer.rows.root);
    discard(pages, layer.erased.id, layer.erased.root);
    return true;
  }
  if (layer.has_tombstones != 0 || !tree::is_empty(pages, table.root)) {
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

// Gives the table a new, empty base in place of one that a layer erases whole.
void replace_base(PageEditor& pages, const Entry& entry, bool may_have_readers) {
  tree::TableRecord table = table_of(pages, entry);
  const PageId old = std::exchange(table.root, tree::create_tree(pages));
  // A discarded tree's leaves are freed unchanged, so validation must not go by them. After a note of leaks it does not.
  if (may_have_readers) {
    reached("txn.noted_leaks");
    tree::note_leaks(pages);
  }
  tree::discard_tree(pages, old);
  tree::update_table(pages, table);
  tree::Writer(pages, LayerEntry::parse(pages, entry.value).erased.root).erase("");
}

std::optional<LayerEntry> find_layer(PageReader& pages, const LayerSet& set, uint64_t table) {
  const tree::Found found =
      tree::find(pages, set.directory.root, DirectoryKey(DirectoryKey::Kind::layer, table).bytes());
  if (!found.value) return std::nullopt;
  std::string buffer;
  return LayerEntry::parse(pages, tree::read_value(pages, *found.value, buffer));
}

// For a layer that lies over stuck ones. Like the base, they have only old rows in a range that it lists. The range goes last.
void erase_range_past(Chunk& pages, std::span<const LayerSet> older, const Entry& entry) {
  reached("txn.erases_past_stuck_layer");
  const LayerEntry layer = LayerEntry::parse(pages, entry.value);
  const Range range = first_range(pages, layer).value();
  const auto is_cleared = [&](PageId root) {
    return !tree::Writer(pages, root).erase_range(range.begin, view_of(range).end);
  };
  for (const LayerSet& set : older) {
    const std::optional<LayerEntry> stuck = find_layer(pages, set, entry.key.table());
    if (stuck && !is_cleared(stuck->rows.root)) return;
  }
  if (is_cleared(table_of(pages, entry).root))
    tree::Writer(pages.whole_commit(), layer.erased.root).erase(range.begin);
}

// Of a table that a later set drops or erases whole. Returns whether the older sets had any.
bool discard_older_layer(PageEditor& pages, std::span<const LayerSet> older, uint64_t table) {
  for (const LayerSet& set : older) {
    const std::optional<LayerEntry> layer = find_layer(pages, set, table);
    if (!layer) continue;
    reached("txn.discarded_stuck_layer");
    tree::Writer(pages, set.directory.root).erase(DirectoryKey(DirectoryKey::Kind::layer, table).bytes());
    discard(pages, layer->rows.id, layer->rows.root);
    discard(pages, layer->erased.id, layer->erased.root);
    return true;
  }
  return false;
}

// The catalogue has taken in all the tables that the set creates and drops. Its names must go before those of
// a later set are taken in, which they would hide.
void retire(PageEditor& pages, PublishedSets published, uint32_t index) {
  LayerSet& set = published.sets[index];
  discard(pages, std::exchange(set.names_id, 0), std::exchange(set.names_root, 0));
  if (tree::is_empty(pages, set.directory.root)) {
    discard(pages, set.directory.id, set.directory.root);
    if (index > 0) published.sets[index - 1].table_count = set.table_count;
    std::shift_left(published.sets.begin() + index, published.sets.end(), 1);
    published.sets.back() = {};
    --published.count;
  }
  published.write(pages);
}

// One whose table has no layer in the set before.
[[gnu::noinline]] std::optional<Entry> entry_to_hand_down(PageReader& pages, const LayerSet& set,
                                                          const LayerSet& older) {
  std::string buffer;
  tree::Cursor directory(pages, set.directory.root);
  for (directory.first(); directory.valid(); directory.next()) {
    if (tree::find(pages, older.directory.root, directory.key()).value) continue;
    return Entry{DirectoryKey::parse(pages, directory.key()),
                 std::string(tree::read_value(pages, directory.value(), buffer))};
  }
  return std::nullopt;
}

// The layer's trees get that set's owner, by which a backup tells that they are published. They get new ids too, or
// a cleanup that has listed them under their old owner could take them for garbage.
void hand_down(PageEditor& pages, const Entry& entry, const LayerSet& older) {
  LayerEntry layer = LayerEntry::parse(pages, entry.value);
  for (Hidden* hidden : {&layer.rows, &layer.erased}) {
    if (hidden->root == 0) continue;
    tree::remove_hidden(pages, hidden->id);
    hidden->id = tree::add_hidden(pages, hidden->root, older.owner).id;
  }
  tree::Writer(pages, older.directory.root)
      .put(entry.key.bytes(), Bytes(bytes_of(layer).data(), sizeof layer));
}

}  // namespace

struct Drain::Step {
  uint32_t set = 0;
  std::optional<Entry> entry;   // none if the set is to be retired
  bool replaces_table = false;  // it drops the table, or erases all of it
  bool replaces_base = false;   // it erases all of it, and not leaf by leaf
  bool hands_down = false;      // it is stuck, and goes to the set before, to free a place
  bool erases_past = false;     // it has a range to erase, and earlier layers of its table are stuck
};

// Creating or dropping a table reads only the catalogue, so no such entry is ever passed.
std::optional<Drain::Step> Drain::next_step(PageReader& pages, const PublishedSets& published, Edits edits) {
  passed_.clear();
  sets_passed_ = 0;
  std::string buffer;
  for (const LayerSet& set : published.oldest_first()) {
    blame_ = {};
    tree::Cursor directory(pages, set.directory.root);
    const bool has_entries = directory.first();
    for (; directory.valid(); blame_ = {}, directory.next()) {
      Entry entry{DirectoryKey::parse(pages, directory.key()),
                  std::string(tree::read_value(pages, directory.value(), buffer))};
      const uint64_t table = entry.key.table();
      bool replaces_table = entry.key.kind() == DirectoryKey::Kind::dropped;
      bool replaces_base = false;
      if (!replaces_table) {
        const LayerEntry layer = LayerEntry::parse(pages, entry.value);
        if (const auto failure = failed_.find(layer.rows.id); failure != failed_.end()) {
          passed_.emplace(table, failure->second);
          continue;
        }
        if (layer.created == 0) blame_.layer = layer.rows.id;
        replaces_table = erases_everything(pages, layer.erased.root);
        replaces_base =
            replaces_table && (edits == Edits::kept_private || unread_bases_.contains(layer.rows.id));
        blame_.can_replace_base = replaces_table && !replaces_base;
        if (!replaces_table && passed_.contains(table)) {
          const bool has_range = first_range(pages, layer).has_value();
          if (!has_range && !tree::is_empty(pages, layer.rows.root)) continue;
          return Step{.set = sets_passed_, .entry = std::move(entry), .erases_past = has_range};
        }
      }
      passed_.erase(table);
      return Step{sets_passed_, std::move(entry), replaces_table, replaces_base};
    }
    if (!has_entries || set.names_root != 0) return Step{sets_passed_};
    ++sets_passed_;
  }
  if (edits == Edits::kept_private || !leaves_only_the_last_place()) return std::nullopt;
  for (uint32_t set = sets_passed_ - 1; set > 0; --set) {
    if (std::optional<Entry> entry = entry_to_hand_down(pages, published.sets[set], published.sets[set - 1]))
      return Step{.set = set, .entry = std::move(entry), .hands_down = true};
  }
  return std::nullopt;
}

void Drain::take_steps(Chunk& pages, Edits edits) {
  for (uint32_t done = 0; done < tables_per_chunk_max && (done == 0 || pages.pages_left() > 0); ++done) {
    PublishedSets published = PublishedSets::read(pages);
    const std::optional<Step> step = next_step(pages, published, edits);
    if (!step) return;
    if (!step->entry) return retire(pages, published, step->set);

    const Entry& entry = *step->entry;
    if (step->replaces_table &&
        discard_older_layer(pages, published.oldest_first().first(step->set), entry.key.table())) {
      return published.write(pages);
    }
    if (entry.key.kind() == DirectoryKey::Kind::dropped) {
      tree::discard_tree(pages, tree::drop_table(pages, entry.key.table()).root);
    } else if (step->hands_down) {
      hand_down(pages, entry, published.sets[step->set - 1]);
    } else if (step->erases_past) {
      return erase_range_past(pages, published.oldest_first().first(step->set), entry);
    } else if (step->replaces_base) {
      return replace_base(pages, entry, edits == Edits::committed);
    } else if (!drain_layer(pages, entry, done == 0 ? Chunk::rows_max : 1)) {
      return;
    }
    tree::Writer(pages, published.sets[step->set].directory.root).erase(entry.key.bytes());
    published.write(pages);        // the table's shape has changed
    if (step->hands_down) return;  // or its next failure would undo this
  }
}

void Drain::check_a_place_is_left() const {
  if (sets_passed_ < layer_sets_max) return;
  const Error& cause = passed_.begin()->second;
  throw Error(cause.code(),
              concat(cause.what(), ". Such trouble keeps ", layer_sets_max,
                     " large transactions from being merged, so there is no place for another"));
}

bool Drain::chunk(Lane& lane, Chunker& chunker, const std::vector<uint64_t>* only_sets) {
  for (;;) {
    bool found = false;
    bool in_the_commit = false;  // and not in the steps that it is built from
    const auto work = [&] {
      blame_ = {};
      lane.pin(Start::ordered);
      const PublishedSets published = PublishedSets::read(lane);
      const std::optional<Step> step = next_step(lane, published, Edits::committed);
      found = step && (only_sets == nullptr || !step->entry ||
                       std::ranges::count(*only_sets, published.sets[step->set].directory.id) != 0);
      if (!found) return;
      if (!must_finish_ && blame_.layer != 0 && sometimes("txn.passes_layer"))
        fail(Errc::io, lane.path(), "a test has this layer pass for stuck");
      if (beats_ != nullptr) beats_->add();
      lane.unpin();
      in_the_commit = true;
      chunker.commit(lane, [&](Chunk& pages) {
        in_the_commit = false;
        take_steps(pages, Edits::committed);
        // A step that cannot be passed needs few pages, and erases queue behind it.
        if (blame_.layer == 0 && lane.committer().was_refused_room()) lane.committer().let_use_reserve();
        if (blame_.layer != 0) lane.committer().leave_last_pages();
        in_the_commit = true;
      });
      reached("txn.drained_chunk");
    };
    const std::optional<Error> error =
        caught(work, Errc::corrupt, Errc::io, Errc::limit_exceeded, Errc::no_space);
    if (!error) return found;
    const bool lacks_pages = error->code() == Errc::no_space && lane.committer().was_refused_room();
    const bool is_the_logs = in_the_commit && error->code() != Errc::limit_exceeded && !lacks_pages;
    if (blame_.layer == 0 || is_the_logs) throw Error(*error);
    reached("txn.layer_failed");
    if (blame_.can_replace_base) {
      unread_bases_.insert(blame_.layer);
      continue;
    }
    reached("txn.layer_stuck");
    failed_.emplace(blame_.layer, *error);
  }
}

}  // namespace wharf::txn
