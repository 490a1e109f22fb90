#include "txn/large/bulk_load.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "txn/commit.h"

namespace wharf::txn {
namespace {

[[noreturn]] void fail_not_empty(const Workspace& workspace, Errc code) {
  fail(code, workspace.pager().path(),
       "a bulk load needs an empty table, and this one has rows; erase them or load another table");
}

void read_as_empty(Workspace& workspace, Table table, Errc otherwise) {
  const Shape& shape = workspace.open(table);
  LeafNotes notes(&workspace.reads().add(table.id, Read::Kind::unbounded, ""));
  if (MergeCursor(workspace.lane(), shape, {}, &notes).seek("", Direction::forward))
    fail_not_empty(workspace, otherwise);
}

Engine::WorkspacePtr workspace_for(Engine& engine, Table table) {
  Engine::WorkspacePtr workspace = engine.begin_writing();
  read_as_empty(*workspace, table, Errc::invalid_argument);
  workspace->end();
  return workspace;
}

}  // namespace

BulkLoad::BulkLoad(Engine& engine, Table table)
    : engine_(engine),
      table_(table),
      workspace_(workspace_for(engine, table)),
      pages_(engine, workspace_->lane(), Chunker(engine.pager())),
      builder_(workspace_->lane(), pages_) {}

LogPosition BulkLoad::commit() {
  const PageId root = builder_.finish();
  pages_.sync();
  reached("txn.bulk_synced");
  const Hidden rows = pages_.finish_as_tree(root);
  std::optional<Ordered> ordered;
  const ScopeExit unless_ordered([&]() noexcept {
    if (!ordered) engine_.cleanup().abandon(workspace_->lane(), rows.id);
  });

  reached("txn.bulk_finished");
  Deadline deadline = engine_.pager().deadline();
  workspace_->begin(Mode::writing, Start::ordered);
  read_as_empty(*workspace_, table_, Errc::conflict);
  workspace_->put_loaded(table_, rows);
  ordered = order(engine_, *workspace_, {.began_at = workspace_->position()}, Wait::until_durable, deadline);
  if (ordered) return complete(engine_, *workspace_, *ordered, Wait::until_durable, deadline);

  // All that it read is that the table exists and is empty. If the first has changed, `open` says so.
  workspace_->begin(Mode::writing, Start::ordered);
  workspace_->open(table_);
  fail_not_empty(*workspace_, Errc::conflict);
}

}  // namespace wharf::txn
