#include "txn/large/bulk_load.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "txn/commit.h"

namespace wharf::txn {
namespace {

[[noreturn]] void fail_not_empty(const Workspace& workspace, Errc code) {
  fail(code, workspace.handle().path(),
       "a bulk load needs an empty table, and this one has rows; erase them or load another table");
}

void read_as_empty(Workspace& workspace, Table table, Errc otherwise) {
  const Shape& shape = workspace.open(table);
  LeafNotes notes(&workspace.reads().add(table.id, Read::Kind::unbounded, ""));
  if (MergeCursor(workspace.lane(), shape, {}, &notes).seek("", Direction::forward))
    fail_not_empty(workspace, otherwise);
}

}  // namespace

BulkLoad::BulkLoad(Engine& engine, Table table) : engine_(engine), workspace_(engine.workspace()) {
  switch_to(table);
}

// Each release lists every hidden tree, so there is one for all.
BulkLoad::~BulkLoad() {
  if (trees_.empty()) return;
  for (auto& [id, tree] : trees_) tree.pages.give_up();
  engine_.cleanup().release_abandoned(workspace_->lane());
}

void BulkLoad::switch_to(Table table) {
  // A tree keeps its spare pages until the commit, which adds up if there are many.
  constexpr size_t many_trees = 64;
  const uint32_t expected_pages = trees_.size() < many_trees ? 0 : 1;
  if (!trees_.contains(table.id))
    read_as_empty(*engine_.begin(Mode::writing, Fresh::with_deferred), table, Errc::invalid_argument);
  current_ =
      &trees_.try_emplace(table.id, engine_, workspace_->lane(), expected_pages, images_).first->second;
  current_->pages.share(garbage_);
}

LogPosition BulkLoad::commit() {
  std::vector<std::pair<Table, Hidden>> finished;
  finished.reserve(trees_.size());
  std::optional<Ordered> ordered;
  const ScopeExit unless_ordered([&]() noexcept {
    if (ordered) return;
    for (const auto& [table, rows] : finished) engine_.cleanup().note_abandoned(workspace_->lane(), rows.id);
    engine_.cleanup().release_abandoned(workspace_->lane());
  });
  // Through the shared queue, one tree's pages may be pending in another's UnpublishedPages. So all are stored before any root is
  // recorded, or whoever frees that tree after a failure would follow what its pages held before.
  for (auto& [id, tree] : trees_) {
    tree.root = tree.builder.finish();
    tree.pages.sync();
  }
  reached("txn.bulk_synced");
  for (; !trees_.empty(); trees_.erase(trees_.begin())) {
    auto& [id, tree] = *trees_.begin();
    finished.emplace_back(Table{id}, tree.pages.finish_as_tree(tree.root));
  }

  reached("txn.bulk_finished");
  Deadline deadline = engine_.handle().deadline();
  workspace_->begin(Mode::writing, Start::ordered);
  for (const auto& [table, rows] : finished) {
    read_as_empty(*workspace_, table, Errc::conflict);
    workspace_->put_loaded(table, rows);
  }
  ordered = order(engine_, *workspace_, {.began_at = workspace_->position()}, Wait::until_durable, deadline);
  if (ordered)
    return LogPosition{complete(engine_, *workspace_, *ordered, Wait::until_durable, deadline).position};

  // All that it read is that the tables exist and are empty. If the first has changed, `open` says so.
  workspace_->begin(Mode::writing, Start::ordered);
  for (const auto& [table, rows] : finished) workspace_->open(table);
  fail_not_empty(*workspace_, Errc::conflict);
}

}  // namespace wharf::txn
