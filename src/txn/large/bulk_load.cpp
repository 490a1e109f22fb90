#include "txn/large/bulk_load.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "txn/update.h"

namespace wharf::txn {
namespace {

void read_as_empty(Workspace& workspace, Table table, Errc otherwise) {
  const Shape& shape = workspace.open(table);
  LeafNotes notes(&workspace.reads().add(table.id, Read::Kind::unbounded, ""));
  if (!MergeCursor(workspace.lane(), shape, {}, &notes).seek("", Direction::forward)) return;
  fail(otherwise, workspace.pager().path(),
       "a bulk load needs an empty table, and this one has rows; erase them or load another table");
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
      pages_(engine, workspace_->lane(), Chunker(engine.pager()), Aside::Fresh::direct),
      builder_(workspace_->lane(), pages_) {}

LogPosition BulkLoad::commit() {
  const PageId root = builder_.finish();
  pages_.sync();
  reached("txn.bulk_synced");
  const Hidden rows = pages_.finish_as_tree(root);
  LogPosition position = no_position;
  const ScopeExit unless_committed([&]() noexcept {
    if (position == no_position) engine_.cleanup().abandon(rows.id);
  });
  const auto body = [&] {
    read_as_empty(*workspace_, table_, Errc::conflict);
    workspace_->put_loaded(table_, rows);
    return true;
  };
  position = update(engine_, *workspace_, body, Wait::until_durable);
  return position;
}

}  // namespace wharf::txn
