#include "txn/large/batch_writer.h"

#include "base/hooks.h"
#include "tree/catalog.h"
#include "tree/value_pages.h"
#include "tree/writer.h"
#include "txn/large/load_pages.h"

namespace wharf::txn {
namespace {

// Advancing finds a conflict early, and spares checkpoints from keeping old versions for the snapshot.
constexpr uint32_t chunks_per_advance = 64;
constexpr uint32_t new_tree_steps = 32;      // what making a tree costs, in rows
constexpr uint32_t row_overhead_bytes = 24;  // a generous share of slots, branches and room left over
constexpr uint32_t spare_pages = 4;

template <class T>
Bytes as_bytes(const T& value) {
  return {bytes_of(value).data(), sizeof value};
}

// Counts a step, if the chunk has room for it. It always has room for the first.
bool take_step(const Chunk& pages, uint32_t& steps) {
  if (steps != 0 && (steps >= Chunk::rows_max || pages.pages_left() == 0)) return false;
  ++steps;
  return true;
}

bool is_tombstone(const Write& write) {
  return write.kind == Write::Kind::erase;
}

// The value that a layer holds for the write.
Bytes layer_value(const Write& write, const std::vector<Sum>& sums, size_t& next_sum) {
  return write.kind == Write::Kind::add ? sums[next_sum++].bytes() : write.value;
}

}  // namespace

void BatchWriter::survey() {
  const uint32_t body_bytes = workspace_.lane().body_bytes();
  for (const auto& [id, table] : workspace_.writes().tables()) {
    if (table.dropped) continue;
    Rows& rows = rows_[id] = {.first_sum = sums_.size()};
    for (const auto& [key, write] : table.rows) {
      if (write.kind == Write::Kind::add)
        sums_.push_back(workspace_.sum(id, key, write.amount, Read::Kind::counter));
      if (is_tombstone(write) && !table.created) rows.has_tombstones = true;
      const uint32_t paged_bytes = tree::paged_bytes_for(body_bytes, key.size(), write.value.size());
      rows.value_pages += tree::pages_for(paged_bytes, body_bytes);
      rows.leaf_bytes += row_overhead_bytes + key.size() + write.value.size() - paged_bytes;
    }
  }
}

// Writing the batch is no part of catching up, so it does not keep the turn.
bool BatchWriter::still_holds() {
  const bool holds = workspace_.advance(stale_counters_, catch_up_);
  catch_up_.let_go();
  return holds;
}

// Large values keep their pages when the layer is drained, so only they are worth writing around the log.
bool BatchWriter::build_aside(const TableWrites& table, Rows& rows) {
  // With reads to compare, advancing gives the workspace another lane.
  Pager& pager = workspace_.pager();
  const Pager::LanePtr own =
      workspace_.reads().keys.empty() ? Pager::LanePtr(nullptr, {&pager}) : pager.lane();
  Lane& lane = own ? *own : workspace_.lane();
  const bool direct = rows.value_pages >= pager.commit_pages_max() / 2;
  LoadPages pages(engine_, lane, direct ? LoadPages::Fresh::direct : LoadPages::Fresh::logged, chunker_);
  const uint64_t expected_pages = rows.value_pages + rows.leaf_bytes / lane.body_bytes() + spare_pages;
  tree::Builder builder(
      lane, pages, [&](uint32_t count) { return pages.take(count); }, expected_pages);

  const uint64_t bytes_per_advance =
      uint64_t{chunks_per_advance} * chunker_.budget_pages() * lane.body_bytes();
  uint64_t bytes = 0;
  size_t next_sum = rows.first_sum;
  for (const auto& [key, write] : table.rows) {
    if (is_tombstone(write) && table.created) continue;
    builder.add(key, layer_value(write, sums_, next_sum), is_tombstone(write));
    bytes += row_overhead_bytes + key.size() + write.value.size();
    if (bytes < bytes_per_advance) continue;
    bytes = 0;
    chunker_.check_interrupt();
    if (!still_holds()) return false;
  }
  const tree::BuiltTree built = builder.finish();
  pages.sync();
  reached("txn.layer_built");
  hidden_ids_.reserve(hidden_ids_.size() + 1);
  chunker_.commit(lane, [&](Chunk& chunk) {
    pages.settle(chunk, built);
    rows.tree = {.id = tree::add_hidden(chunk, built.root, pager.incarnation()).id, .root = built.root};
  });
  pages.hand_over();
  hidden_ids_.push_back(rows.tree.id);
  return true;
}

bool BatchWriter::build() {
  const WriteSet& writes = workspace_.writes();
  survey();
  if (!still_holds()) return false;
  for (auto& [id, rows] : rows_) {
    const uint64_t pages = rows.value_pages + rows.leaf_bytes / workspace_.lane().body_bytes();
    if (pages > chunker_.budget_pages() && !build_aside(*writes.find(id), rows)) return false;
  }
  Progress done{.batch = {.owner = workspace_.pager().incarnation()},
                .name = writes.names().begin(),
                .table = writes.tables().begin()};
  for (uint32_t chunks = 1; done.table != writes.tables().end(); ++chunks) {
    Progress next;
    chunker_.commit(workspace_.lane(), [&](Chunk& pages) { write_chunk(pages, next = done); });
    hidden_ids_.insert(hidden_ids_.end(), next.new_ids.begin(), next.new_ids.end());
    rows_roots_.insert(next.rows_roots.begin(), next.rows_roots.end());
    done = std::move(next);
    done.steps = 0;
    done.new_ids.clear();
    done.rows_roots.clear();
    reached("txn.wrote_batch_chunk");
    if (chunks % chunks_per_advance == 0 && !still_holds()) return false;
  }
  batch_ = done.batch;
  return true;
}

Hidden BatchWriter::new_tree(Chunk& pages, Progress& at) const {
  const tree::HiddenTree hidden = tree::add_hidden(pages, tree::create_tree(pages), at.batch.owner);
  at.new_ids.push_back(hidden.id);
  at.steps += new_tree_steps;
  return {.id = hidden.id, .root = hidden.root};
}

void BatchWriter::write_chunk(Chunk& pages, Progress& at) const {
  const WriteSet& writes = workspace_.writes();
  if (at.batch.directory.root == 0) at.batch.directory = new_tree(pages, at);
  if (at.batch.names_root == 0 && !writes.names().empty()) {
    const Hidden names = new_tree(pages, at);
    at.batch.names_id = names.id;
    at.batch.names_root = names.root;
  }
  for (; at.name != writes.names().end(); ++at.name) {
    if (!take_step(pages, at.steps)) return;
    tree::Writer(pages, at.batch.names_root).put(at.name->first, as_bytes(at.name->second));
  }
  while (at.table != writes.tables().end()) {
    const auto table = at.table;
    write_table(pages, at);
    if (at.table == table) return;
  }
}

// Goes on to the next table, unless the chunk is full first.
void BatchWriter::write_table(Chunk& pages, Progress& at) const {
  const auto& [id, table] = *at.table;
  if (table.drops_committed_table()) {
    if (!take_step(pages, at.steps)) return;
    tree::Writer(pages, at.batch.directory.root)
        .put(DirectoryKey(DirectoryKey::Kind::dropped, id).bytes(), "");
  } else if (table.has_rows_to_commit()) {
    if (at.layer.rows.root == 0) {
      if (!take_step(pages, at.steps)) return;
      start_layer(pages, at);
    }
    for (; at.range != table.erased.end(); ++at.range) {
      if (!take_step(pages, at.steps)) return;
      const auto& [begin, end] = *at.range;
      tree::Writer(pages, at.layer.erased.root).put(begin, end.value_or(""), !end);
    }
    write_rows(pages, at);
    if (at.row != table.rows.end() || !take_step(pages, at.steps)) return;
    tree::Writer(pages, at.batch.directory.root)
        .put(DirectoryKey(DirectoryKey::Kind::layer, id).bytes(),
             std::string(as_bytes(at.layer)).append(table.created ? table.name : ""));
  }
  at.layer = {};
  ++at.table;
}

void BatchWriter::start_layer(Chunk& pages, Progress& at) const {
  const auto& [id, table] = *at.table;
  const Rows& rows = rows_.at(id);
  const bool is_built = rows.tree.root != 0;
  at.layer.rows = is_built ? rows.tree : new_tree(pages, at);
  at.layer.has_tombstones = rows.has_tombstones ? 1 : 0;
  if (!table.erased.empty()) at.layer.erased = new_tree(pages, at);
  at.layer.created = table.created ? 1 : 0;
  at.range = table.erased.begin();
  at.row = is_built ? table.rows.end() : table.rows.begin();
  at.next_sum = rows.first_sum;
  at.rows_roots.emplace_back(id, at.layer.rows.root);
}

void BatchWriter::write_rows(Chunk& pages, Progress& at) const {
  const TableWrites& table = at.table->second;
  tree::Writer writer(pages, at.layer.rows.root);
  for (; at.row != table.rows.end() && take_step(pages, at.steps); ++at.row) {
    const auto& [key, write] = *at.row;
    if (is_tombstone(write) && table.created) continue;
    writer.put(key, layer_value(write, sums_, at.next_sum), is_tombstone(write));
  }
}

uint64_t BatchWriter::amount_of(const Read& counter) const {
  return workspace_.writes().find(counter.table)->rows.at(counter.begin).amount;
}

void BatchWriter::put_counter(PageEditor& pages, const Read& counter, const Sum& sum) const {
  reached("txn.rewrote_batch_counter");
  if (planted("stale_batch_counter")) return;
  tree::Writer(pages, rows_roots_.at(counter.table)).put(counter.begin, sum.bytes());
}

bool BatchWriter::advance() {
  if (!workspace_.advance(stale_counters_, catch_up_)) return false;
  const std::vector<Read>& reads = workspace_.reads().keys;
  sums_.clear();
  for (const size_t index : stale_counters_) {
    catch_up_.pace(workspace_.lane());
    const Read& counter = reads[index];
    sums_.push_back(workspace_.sum(counter.table, counter.begin, amount_of(counter), std::nullopt));
  }
  for (size_t done = 0, next = 0; done < sums_.size(); done = next) {
    const auto rewrite = [&](Chunk& pages) {
      uint32_t steps = 0;
      for (next = done; next < sums_.size() && take_step(pages, steps); ++next) {
        put_counter(pages, reads[stale_counters_[next]], sums_[next]);
      }
    };
    catch_up_.pace(workspace_.lane());
    if (catch_up_.pressing()) {
      chunker_.commit_at_once(workspace_.lane(), rewrite);
    } else {
      chunker_.commit(workspace_.lane(), rewrite);
    }
  }
  stale_counters_.clear();
  return true;
}

void BatchWriter::publish(PageEditor& pages, const View& now, const std::vector<size_t>& changed_counters) {
  for (const size_t index : changed_counters) {
    const Read& counter = workspace_.reads().keys[index];
    const tree::Found found = find_committed(pages, now.shape(counter.table), counter.begin);
    put_counter(pages, counter, Sum(pages, found.value, amount_of(counter)));
  }
  const uint64_t table_count = now.catalog.table_count(pages) + workspace_.writes().totals().tables_added;
  check_table_count(pages.path(), table_count);
  batch_.table_count = table_count;

  PublishedBatches published = PublishedBatches::read(pages);
  published.batches[published.count++] = batch_;
  published.write(pages);
}

}  // namespace wharf::txn
