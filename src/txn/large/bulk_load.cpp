#include "txn/large/bulk_load.h"

#include "base/hooks.h"
#include "commit/commit_loop.h"
#include "tree/catalog.h"

namespace wharf::txn {
namespace {

void check_empty(PageReader& pages, const Shape& shape, Errc otherwise) {
  if (!MergeCursor(pages, shape, {}, nullptr).seek("", Direction::forward)) return;
  fail(otherwise, pages.path(),
       "a bulk load needs an empty table, and this one has rows; erase them or load another table");
}

Engine::WorkspacePtr workspace_for(Engine& engine, Table table) {
  Engine::WorkspacePtr workspace = engine.begin_writing();
  check_empty(workspace->lane(), workspace->open(table), Errc::invalid_argument);
  workspace->end();
  return workspace;
}

}  // namespace

BulkLoad::BulkLoad(Engine& engine, Table table)
    : engine_(engine),
      table_(table),
      workspace_(workspace_for(engine, table)),
      pages_(engine, workspace_->lane(), LoadPages::Fresh::direct, Chunker(engine.pager())),
      builder_(workspace_->lane(), pages_, [this](uint32_t count) { return pages_.take(count); }) {}

// Returns nullopt if a published batch has to be drained first.
std::optional<Ordered> BulkLoad::try_publish(const tree::BuiltTree& built, const Deadline& deadline) {
  bool leaves_work = false;
  const auto build = [&](PageEditor& pages) {
    Catalog catalog;
    catalog.refresh(pages);
    const Shape& shape = catalog.shape(pages, table_.id);
    if (!shape.exists()) fail_no_such_table(pages.path(), table_);
    auto record = tree::find_table(pages, table_.id);
    if (!record || shape.layer_count != 0) return false;
    check_empty(pages, shape, Errc::conflict);

    leaves_work = pages_.settle(pages, built);
    tree::discard_tree(pages, std::exchange(record->root, built.root));
    tree::update_table(pages, *record);
    return true;
  };
  const auto position = order_edits(workspace_->lane().committer(), build, deadline);
  if (!position) return std::nullopt;
  return Ordered{.position = *position, .wrote = true, .leaves_work = leaves_work};
}

LogPosition BulkLoad::commit() {
  const tree::BuiltTree built = builder_.finish();
  if (!planted("publish_bulk_load_before_sync")) pages_.sync();
  reached("txn.bulk_synced");
  for (Deadline deadline = engine_.pager().deadline();;) {
    if (const auto ordered = try_publish(built, deadline)) {
      pages_.hand_over();
      return complete(engine_, *workspace_, *ordered, Wait::until_durable, deadline);
    }
    const platform::Nanos began = platform::now();
    engine_.janitor().finish(workspace_->lane(), deadline);
    const platform::Nanos work = platform::now() - began;
    deadline.discount(work);
    deadline.count_setback(work, engine_.pager().path(), "large transactions to leave the table alone");
  }
}

}  // namespace wharf::txn
