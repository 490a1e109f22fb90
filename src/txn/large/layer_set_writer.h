// Building a large transaction's layer set (layer_set.h) out of sight, and publishing it.
//
// Each of its trees is laid out by a tree::Builder from rows that are sorted already. Small trees are built
// inside a chunk, many to each; a larger one is built aside.
#pragma once

#include <map>

#include "txn/large/drain.h"
#include "txn/large/large_events.h"

namespace wharf::txn {

// An add is written as a put of its sum at the workspace's snapshot, and noted as a counter read. Whoever
// validates those reads has each changed one written again, so adds do not conflict.
class LayerSetWriter {
 public:
  LayerSetWriter(Engine& engine, Workspace& workspace, CatchUp& catch_up, const Deadline& call)
      : engine_(engine),
        workspace_(workspace),
        catch_up_(catch_up),
        chunker_(engine.cleanup().new_chunker(call)) {}

  // Writes the layer set. Returns false if the transaction turned out on the way to have a conflict. It fails
  // rather than write a layer that is sure to get stuck (drain.h).
  bool build();
  // Fails in the same way if that drain went past a table that this changes.
  void refuse_stuck_tables(const Drain& drain) const;
  // Moves the workspace's snapshot forward, with the counters. Returns false on a conflict.
  bool advance();

  // Makes the layer set visible, within the commit that has validated the transaction at `now`. Returns false, with
  // nothing edited, if it must advance again first.
  [[nodiscard]] bool publish(PageEditor& pages, const View& now, const std::vector<size_t>& changed_counters);
  void note_published() noexcept { events_.note_published(); }  // once that commit is ordered
  // Has its trees freed, if it is not to be published.
  void abandon() noexcept;

 private:
  using AddRow = std::function<void(Bytes key, Bytes value, bool flag)>;
  using Rows = std::function<void(const AddRow&)>;  // gives all of a tree's rows in order, each time

  struct Plan {
    Hidden* tree;  // where to note the result
    Rows rows;
    uint64_t pages = 0;  // about how many
  };

  void refuse_stuck_tables();
  bool read_base(uint64_t id, const TableWrites& table);
  void plan_tree(Hidden& tree, Rows rows);
  void plan_layer(uint64_t id, const TableWrites& table);
  void list_directory(const AddRow& add) const;
  bool is_small(const Plan& plan) const;
  void build_small_trees();
  bool build_aside(const Plan& plan);
  bool still_holds();
  uint64_t amount_of(const Read& counter) const;
  void put_counter(PageEditor& pages, const Read& counter, const Sum& sum) const;

  Engine& engine_;
  Workspace& workspace_;
  CatchUp& catch_up_;
  Chunker chunker_;
  LargeEvents events_{engine_, workspace_, catch_up_, chunker_};
  Cleanup::Garbage garbage_;
  std::vector<Plan> plans_;
  size_t built_ = 0;  // so many of the plans are hidden trees by now
  Hidden directory_;
  Hidden names_;
  std::map<uint64_t, LayerEntry> layers_;  // by table
  std::vector<Sum> sums_;                  // of every add, in order
  std::vector<size_t> stale_counters_;
};

}  // namespace wharf::txn
