#include "txn/batch_writer.h"

#include "base/hooks.h"
#include "tree/catalog.h"
#include "tree/writer.h"

namespace wharf::txn {
namespace {

// Advancing finds a conflict early, and spares checkpoints from keeping old versions for the snapshot.
constexpr uint32_t slices_per_advance = 64;
constexpr uint32_t new_tree_steps = 32;  // what making a tree costs, in rows

template <class T>
Bytes as_bytes(const T& value) {
  return {bytes_of(value).data(), sizeof value};
}

// Counts a step, if the slice has room for it. It always has room for the first.
bool take_step(const Slice& pages, uint32_t& steps) {
  if (steps != 0 && (steps >= Slice::rows_max || pages.pages_left() == 0)) return false;
  ++steps;
  return true;
}

}  // namespace

void BatchWriter::prepare_sums() {
  for (const auto& [id, table] : workspace_.writes().tables()) {
    if (table.dropped) continue;
    for (const auto& [key, write] : table.rows) {
      if (write.kind != Write::Kind::add) continue;
      sums_.push_back(workspace_.sum(id, key, write.amount, Read::Kind::counter));
    }
  }
}

bool BatchWriter::build() {
  const WriteSet& writes = workspace_.writes();
  prepare_sums();
  Progress done{.batch = {.owner = workspace_.pager().incarnation()},
                .name = writes.names().begin(),
                .table = writes.tables().begin()};
  for (uint32_t slices = 1; done.table != writes.tables().end(); ++slices) {
    Progress next;
    slicer_.commit(workspace_.lane(), [&](Slice& pages) { write_slice(pages, next = done); });
    hidden_ids_.insert(hidden_ids_.end(), next.new_ids.begin(), next.new_ids.end());
    rows_roots_.insert(next.rows_roots.begin(), next.rows_roots.end());
    done = std::move(next);
    done.steps = 0;
    done.new_ids.clear();
    done.rows_roots.clear();
    reached("txn.wrote_batch_slice");
    if (slices % slices_per_advance == 0 && !workspace_.advance(stale_counters_)) return false;
  }
  batch_ = done.batch;
  return true;
}

Hidden BatchWriter::new_tree(Slice& pages, Progress& at) const {
  const tree::HiddenTree hidden = tree::add_hidden(pages, tree::create_tree(pages), at.batch.owner);
  at.new_ids.push_back(hidden.id);
  at.steps += new_tree_steps;
  return {.id = hidden.id, .root = hidden.root};
}

void BatchWriter::write_slice(Slice& pages, Progress& at) const {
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

// Goes on to the next table, unless the slice is full first.
void BatchWriter::write_table(Slice& pages, Progress& at) const {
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

void BatchWriter::start_layer(Slice& pages, Progress& at) const {
  const auto& [id, table] = *at.table;
  at.layer.rows = new_tree(pages, at);
  if (!table.erased.empty()) at.layer.erased = new_tree(pages, at);
  at.layer.created = table.created ? 1 : 0;
  at.range = table.erased.begin();
  at.row = table.rows.begin();
  at.rows_roots.emplace_back(id, at.layer.rows.root);
}

void BatchWriter::write_rows(Slice& pages, Progress& at) const {
  const TableWrites& table = at.table->second;
  tree::Writer writer(pages, at.layer.rows.root);
  while (at.row != table.rows.end() && take_step(pages, at.steps)) {
    const auto& [key, write] = *at.row;
    if (write.kind == Write::Kind::add) {
      writer.put(key, sums_[at.sums_used++].bytes());
    } else if (write.kind == Write::Kind::put) {
      const size_t room_bytes = size_t{std::max(pages.pages_left(), 1U)} * pages.body_bytes();
      const Bytes piece = write.value.substr(at.value_offset, room_bytes);
      if (at.value_offset == 0) {
        writer.put(key, piece);
      } else {
        writer.append(key, piece);
      }
      at.value_offset += piece.size();
      if (at.value_offset < write.value.size()) return;
      at.value_offset = 0;
    } else if (!table.created) {
      writer.put(key, "", true);
      at.layer.has_tombstones = 1;
    }
    ++at.row;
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

bool BatchWriter::catch_up() {
  if (!workspace_.advance(stale_counters_)) return false;
  const std::vector<Read>& reads = workspace_.reads().keys;
  sums_.clear();
  for (const size_t index : stale_counters_) {
    const Read& counter = reads[index];
    sums_.push_back(workspace_.sum(counter.table, counter.begin, amount_of(counter), std::nullopt));
  }
  for (size_t done = 0, next = 0; done < sums_.size(); done = next) {
    slicer_.commit(workspace_.lane(), [&](Slice& pages) {
      uint32_t steps = 0;
      for (next = done; next < sums_.size() && take_step(pages, steps); ++next) {
        put_counter(pages, reads[stale_counters_[next]], sums_[next]);
      }
    });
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
