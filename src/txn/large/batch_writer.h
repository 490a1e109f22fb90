// Building a large transaction's batch (batch.h) out of sight, and publishing it.
#pragma once

#include <map>

#include "txn/engine.h"

namespace wharf::txn {

// An add is written as a put of its sum at the workspace's snapshot, and noted as a counter read. Whoever
// validates those reads has each changed one written again, so adds do not conflict.
class BatchWriter {
 public:
  BatchWriter(Engine& engine, Workspace& workspace, CatchUp& catch_up, const Deadline& call)
      : engine_(engine), workspace_(workspace), catch_up_(catch_up), chunker_(workspace.pager(), call) {}

  // Writes the batch. Returns false if the transaction turned out on the way to have a conflict.
  bool build();
  // Moves the workspace's snapshot forward, with the counters. Returns false on a conflict.
  bool advance();

  // Makes the batch visible, within the commit that has validated the transaction at `now`.
  void publish(PageEditor& pages, const View& now, const std::vector<size_t>& changed_counters);

  // The hidden trees made so far. Unless the batch is published, the caller has them freed.
  const std::vector<uint64_t>& hidden_ids() const { return hidden_ids_; }

 private:
  // The next thing to write. A chunk works on a copy, which counts once the chunk is ordered.
  struct Progress {
    Batch batch;
    WriteSet::Names::const_iterator name;
    WriteSet::Tables::const_iterator table;
    LayerEntry layer;  // of `table`, once it has one
    TableWrites::Ranges::const_iterator range;
    TableWrites::Rows::const_iterator row;
    size_t next_sum = 0;
    uint32_t steps = 0;                                   // in this chunk
    std::vector<uint64_t> new_ids;                        // in this chunk
    std::vector<std::pair<uint64_t, PageId>> rows_roots;  // in this chunk
  };

  // One table's rows. More than a chunk of them are built bottom-up, outside any commit.
  struct Rows {
    size_t first_sum = 0;
    uint64_t leaf_bytes = 0;
    uint64_t value_pages = 0;
    bool has_tombstones = false;
    Hidden tree;
  };

  void survey();
  bool still_holds();
  bool build_aside(const TableWrites& table, Rows& rows);
  void write_chunk(Chunk& pages, Progress& at) const;
  void write_table(Chunk& pages, Progress& at) const;
  void start_layer(Chunk& pages, Progress& at) const;
  void write_rows(Chunk& pages, Progress& at) const;
  Hidden new_tree(Chunk& pages, Progress& at) const;
  uint64_t amount_of(const Read& counter) const;
  void put_counter(PageEditor& pages, const Read& counter, const Sum& sum) const;

  Engine& engine_;
  Workspace& workspace_;
  CatchUp& catch_up_;
  Chunker chunker_;
  Batch batch_;
  std::vector<Sum> sums_;  // of every add, in order
  std::vector<size_t> stale_counters_;
  std::map<uint64_t, Rows> rows_;  // by table
  std::map<uint64_t, PageId> rows_roots_;
  std::vector<uint64_t> hidden_ids_;
};

}  // namespace wharf::txn
