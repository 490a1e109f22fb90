#include "txn/large/layer_set_writer.h"

#include "base/hooks.h"
#include "tree/builder.h"
#include "tree/catalog.h"
#include "tree/lookahead.h"
#include "tree/value_pages.h"
#include "tree/writer.h"
#include "txn/apply.h"
#include "txn/large/unpublished_pages.h"

namespace wharf::txn {
namespace {

// Advancing finds a conflict early, and spares checkpoints from keeping old versions for the snapshot.
constexpr uint32_t chunks_per_advance = 64;
constexpr uint32_t row_overhead_bytes = 24;  // a generous share of cell pointers, branches and room left over
constexpr uint32_t leaves_per_advance = 4096;

// Whether the drain will merge these writes with rows that the table has.
bool is_merged(const TableWrites& table) {
  return table.has_rows_to_commit() && !table.created && !table.erases_all();
}

// What the table's layer erases first. The two kinds of range may overlap, so the hint gives way.
const TableWrites::Ranges& ranges_of(const TableWrites& table) {
  return table.erased.empty() && !table.created ? table.replaced : table.erased;
}

// Tells of rising keys whether the layer has them in a replaced range.
class ReplacedKeys {
 public:
  explicit ReplacedKeys(const TableWrites& table)
      : next_(&ranges_of(table) == &table.replaced ? table.replaced.begin() : table.replaced.end()),
        end_(table.replaced.end()) {}

  bool has(Bytes key) {
    while (next_ != end_ && tree::compare_keys(*next_->second, key) <= 0) ++next_;
    return next_ != end_ && tree::compare_keys(next_->first, key) <= 0;
  }

 private:
  TableWrites::Ranges::Iterator next_;
  TableWrites::Ranges::Iterator end_;
};

}  // namespace

bool LayerSetWriter::build() {
  const WriteSet& writes = workspace_.writes();
  refuse_stuck_tables();
  if (!still_holds()) return false;  // first, since an add goes by what is committed now
  for (const auto& [id, table] : writes.tables()) {
    if (is_merged(table) && !read_base(id, table)) return false;
    if (table.has_rows_to_commit()) plan_layer(id, table);
  }
  if (!writes.names().empty()) {
    plan_tree(names_, [&writes](const AddRow& add) {
      for (const auto& [name, table] : writes.names()) add(name, pack(table), false);
    });
  }
  // Last, because its rows name the other trees.
  plan_tree(directory_, [this](const AddRow& add) { list_directory(add); });

  for (uint32_t chunks = 0; built_ < plans_.size(); ++chunks) {
    if ((chunks + 1) % chunks_per_advance == 0 && !still_holds()) return false;
    if (is_small(plans_[built_])) {
      build_small_trees();
    } else if (!build_aside(plans_[built_])) {
      return false;
    }
  }
  events_.catch_up({});
  return true;
}

// Each further layer would keep one of the few places for layer sets, which all tables share.
void LayerSetWriter::refuse_stuck_tables() {
  const auto is_layered = [&](const auto& each) {
    return is_merged(each.second) && workspace_.view().shape(each.first).layer_count != 0;
  };
  if (std::ranges::none_of(workspace_.writes().tables(), is_layered)) return;
  Drain drain;
  // Only an exclusive transaction's lane can commit, and it needs no snapshot to stay valid.
  if (workspace_.mode() == Mode::exclusive) {
    drain.chunk(workspace_.lane(), chunker_);
  } else {
    drain.chunk(*workspace_.second_lane(), chunker_);
  }
  refuse_stuck_tables(drain);
}

// Ranges are erased past a layer that only lacks room, unless that would take the last place.
void LayerSetWriter::refuse_stuck_tables(const Drain& drain) const {
  for (const auto& [id, table] : workspace_.writes().tables()) {
    const auto stuck = drain.stuck().find(id);
    if (stuck == drain.stuck().end() || !is_merged(table)) continue;
    if (stuck->second.code() == Errc::no_space && table.rows.empty() && table.loaded.root == 0 &&
        !drain.leaves_only_the_last_place())
      continue;
    throw Error(stuck->second.code(),
                concat(stuck->second.what(), ". That keeps an earlier large transaction from being merged ",
                       "into this table, so it takes only small ones until it is dropped or erased whole"));
  }
}

// Reads the leaves that the drain will change, so that damage there fails the commit, as it would a small one.
bool LayerSetWriter::read_base(uint64_t id, const TableWrites& table) {
  for (const Layer& layer : workspace_.view().shape(id).newest_first()) {
    if (erases_everything(workspace_.lane(), layer.erased)) return true;
  }
  std::optional<tree::Path> path;
  tree::Lookahead ahead;
  PageId last_leaf = 0;
  uint32_t leaves = 0;
  const auto seek = [&](Bytes key) {
    if (leaves >= leaves_per_advance) {
      leaves = 0;
      path.reset();
      chunker_.check_interrupt();
      if (!still_holds()) return false;
    }
    if (!path) path.emplace(workspace_.lane(), workspace_.view().shape(id).base);
    path->seek(key);
    leaves += std::exchange(last_leaf, path->leaf().page.id()) != path->leaf().page.id() ? 1 : 0;
    return true;
  };
  for (const auto& [begin, end] : table.erased) {
    const auto ends_in_leaf = [&, &bound = end] {
      return path && bound && path->leaf().node.has_key_from(*bound);
    };
    if (ends_in_leaf()) continue;
    for (std::string from(begin);; from = path->leaf().node.key(0)) {
      if (!seek(from)) return false;
      if (ends_in_leaf() || !path->step_leaf(Direction::forward)) break;
    }
  }
  path.reset();
  ReplacedKeys replaced(table);
  for (auto row = table.rows.begin(); row != table.rows.end(); ++row) {
    if (replaced.has(row->first)) continue;  // a cursor has read its leaf
    ahead.before_key(workspace_.lane(), path ? path->root() : workspace_.view().shape(id).base, row,
                     table.rows.end(), [](const auto& later) -> Bytes { return later.first; });
    if (!(path && path->leaf_ends_after(row->first)) && !seek(row->first)) return false;
  }
  return true;
}

void LayerSetWriter::plan_tree(Hidden& tree, Rows rows) {
  const uint32_t body_bytes = workspace_.lane().body_bytes();
  uint64_t value_pages = 0;
  uint64_t leaf_bytes = 0;
  rows([&](Bytes key, Bytes value, bool /*flag*/) {
    const uint32_t paged_bytes = tree::paged_bytes_for(body_bytes, key.size(), value.size());
    value_pages += tree::pages_for(paged_bytes, body_bytes);
    leaf_bytes += row_overhead_bytes + key.size() + value.size() - paged_bytes;
  });
  plans_.push_back({&tree, std::move(rows), value_pages + leaf_bytes / body_bytes + 1});
}

void LayerSetWriter::plan_layer(uint64_t id, const TableWrites& table) {
  LayerEntry& layer = layers_[id] = {.rows = table.loaded, .created = table.created ? 1U : 0U};
  if (table.loaded.root != 0) return;
  const size_t first_sum = sums_.size();
  // The first pass, which plan_tree makes at once, works out the sums.
  plan_tree(layer.rows, [this, id, &table, &layer, first_sum](const AddRow& add) {
    size_t next_sum = first_sum;
    ReplacedKeys replaced(table);
    for (const auto& [key, write] : table.rows) {
      if (write.kind == Write::Kind::put) {
        add(key, write.value, false);
      } else if (write.kind == Write::Kind::add) {
        if (next_sum == sums_.size())
          sums_.push_back(workspace_.sum(id, key, write.amount, Read::Kind::counter));
        add(key, sums_[next_sum++].bytes(), false);
      } else if (!table.created && !replaced.has(key)) {  // or there is nothing under it to hide
        layer.has_tombstones = 1;
        add(key, {}, true);
      }
    }
  });
  if (ranges_of(table).empty()) return;
  if (table.erased.empty()) reached("txn.erases_replaced_ranges");
  plan_tree(layer.erased, [&table](const AddRow& add) {
    for (const auto& [begin, end] : ranges_of(table)) add(begin, end.value_or(""), !end);
  });
}

void LayerSetWriter::list_directory(const AddRow& add) const {
  const WriteSet& writes = workspace_.writes();
  for (const auto& [id, table] : writes.tables()) {
    if (table.drops_committed_table()) add(DirectoryKey(DirectoryKey::Kind::dropped, id).bytes(), "", false);
  }
  for (const auto& [id, layer] : layers_) {
    add(DirectoryKey(DirectoryKey::Kind::layer, id).bytes(), pack(layer).append(writes.find(id)->name),
        false);
  }
}

// Long keys can leave leaves half empty and need as many branches again. Four times half a chunk is half a
// commit, so even then the tree fits.
bool LayerSetWriter::is_small(const Plan& plan) const {
  return plan.pages <= chunker_.budget_pages() / 2;
}

void LayerSetWriter::build_small_trees() {
  size_t next = built_;
  chunker_.commit(workspace_.lane(), [&](Chunk& pages) {
    if (workspace_.writes().only_erases()) workspace_.lane().committer().let_use_reserve();
    tree::CommitSink sink(pages);
    next = built_;
    do {
      tree::Builder builder(pages, sink);
      plans_[next].rows([&](Bytes key, Bytes value, bool flag) { builder.add(key, value, flag); });
      const PageId root = builder.finish();
      *plans_[next].tree = {.id = engine_.cleanup().add_hidden(workspace_.lane(), pages, root).id,
                            .root = root};
    } while (++next < plans_.size() && is_small(plans_[next]) && plans_[next].pages <= pages.pages_left());
    workspace_.lane().committer().leave_last_pages();
  });
  built_ = next;
  reached("txn.wrote_layer_chunk");
}

bool LayerSetWriter::build_aside(const Plan& plan) {
  // Advancing with reads to compare swaps the workspace's lane for another, so the pages need their own.
  Handle& handle = workspace_.handle();
  const Handle::LanePtr own =
      workspace_.reads().keys.empty() ? Handle::LanePtr(nullptr, {&handle}) : workspace_.second_lane();
  Lane& lane = own ? *own : workspace_.lane();
  UnpublishedPages pages(engine_, lane, chunker_, plan.pages + 1);
  pages.share(garbage_);
  pages.acquire_expected();
  if (!still_holds()) return false;
  tree::Builder builder(lane, pages);

  const uint64_t bytes_per_advance =
      uint64_t{chunks_per_advance} * chunker_.budget_pages() * lane.body_bytes();
  uint64_t bytes = 0;
  bool holds = true;
  plan.rows([&](Bytes key, Bytes value, bool flag) {
    if (!holds) return;
    builder.add(key, value, flag);
    bytes += row_overhead_bytes + key.size() + value.size();
    if (bytes < bytes_per_advance) return;
    bytes = 0;
    chunker_.check_interrupt();
    holds = still_holds();
  });
  if (!holds) return false;
  const PageId root = builder.finish();
  pages.sync();
  reached("txn.layer_built");
  *plan.tree = pages.finish_as_tree(root);
  ++built_;
  return true;
}

// Writing the layer set is no part of catching up, so it does not keep the turn.
bool LayerSetWriter::still_holds() {
  const bool holds = workspace_.advance(stale_counters_, catch_up_);
  catch_up_.let_go();
  return holds;
}

void LayerSetWriter::abandon() noexcept {
  for (const Plan& plan : std::span(plans_).first(built_))
    engine_.cleanup().note_abandoned(workspace_.lane(), plan.tree->id);
  events_.abandon();
}

uint64_t LayerSetWriter::amount_of(const Read& counter) const {
  WrittenRows::Found found;
  return workspace_.writes().find(counter.table)->rows.find(counter.begin, found)->amount;
}

void LayerSetWriter::put_counter(PageEditor& pages, const Read& counter, const Sum& sum) const {
  reached("txn.rewrote_layer_counter");
  tree::Writer(pages, layers_.at(counter.table).rows.root).put(counter.begin, sum.bytes());
}

bool LayerSetWriter::advance() {
  if (!workspace_.advance(stale_counters_, catch_up_)) return false;
  events_.catch_up(stale_counters_);
  const std::vector<Read>& reads = workspace_.reads().keys;
  std::erase_if(stale_counters_, [&](size_t index) { return reads[index].for_feed; });
  sums_.clear();
  for (const size_t index : stale_counters_) {
    catch_up_.pace(workspace_.lane());
    const Read& counter = reads[index];
    sums_.push_back(workspace_.sum(counter.table, counter.begin, amount_of(counter), std::nullopt));
  }
  for (size_t done = 0, next = 0; done < sums_.size(); done = next) {
    const auto rewrite = [&](Chunk& pages) {
      next = done;
      do {
        put_counter(pages, reads[stale_counters_[next]], sums_[next]);
      } while (++next < std::min<size_t>(sums_.size(), done + Chunk::rows_max) && pages.pages_left() > 0);
    };
    catch_up_.pace(workspace_.lane());
    chunker_.commit(workspace_.lane(), rewrite, catch_up_.pressing());
  }
  stale_counters_.clear();
  return true;
}

bool LayerSetWriter::publish(PageEditor& pages, const View& now,
                             const std::vector<size_t>& changed_counters) {
  if (!events_.prepare(now, changed_counters)) return false;
  count_commit(pages, now.catalog, workspace_.writes());
  for (const size_t index : changed_counters) {
    const Read& counter = workspace_.reads().keys[index];
    if (counter.for_feed) continue;
    const tree::Found found = find_committed(pages, now.shape(counter.table), counter.begin);
    put_counter(pages, counter, Sum(pages, found.value, amount_of(counter)));
  }
  const uint64_t table_count = now.catalog.table_count(pages) + workspace_.writes().totals().tables_added;
  check_table_count(pages.path(), table_count);

  PublishedSets published = PublishedSets::read(pages);
  published.sets[published.count++] = {.directory = directory_,
                                       .names_root = names_.root,
                                       .table_count = static_cast<uint32_t>(table_count),
                                       .names_id = names_.id,
                                       .owner = engine_.handle().incarnation()};
  published.write(pages);
  events_.publish(pages);
  return true;
}

}  // namespace wharf::txn
