#include "txn/bulk_load.h"

#include "base/hooks.h"
#include "tree/catalog.h"
#include "txn/commit.h"

namespace wharf::txn {
namespace {

void check_empty(PageReader& pages, const Shape& shape, Errc otherwise) {
  if (!MergeCursor(pages, shape, {}, nullptr).seek("", Direction::forward)) return;
  fail(otherwise, pages.path(),
       "a bulk load needs an empty table, and this one has rows; erase them or load another table");
}

}  // namespace

BulkLoad::BulkLoad(Engine& engine, Table table)
    : engine_(engine), table_(table), workspace_(engine.begin_writing()) {
  check_empty(workspace_->lane(), workspace_->open(table), Errc::invalid_argument);
  workspace_->end();
  const Position position = commit_with(
      [&](PageEditor& pages) { hidden_id_ = tree::add_hidden(pages, 0, engine.pager().incarnation()).id; });
  sink_ = engine.pager().sink(position);
  builder_ = std::make_unique<tree::Builder>(workspace_->lane(), *sink_,
                                             [this](uint32_t count) { return reserve(count); });
}

// The sink goes first: no write of its may come after the pages are freed.
BulkLoad::~BulkLoad() {
  builder_.reset();
  sink_.reset();
  if (hidden_id_ != 0) engine_.janitor().abandon({hidden_id_});
}

Position BulkLoad::commit_with(const std::function<void(PageEditor&)>& edit) {
  return Slicer(engine_.pager()).commit(workspace_->lane(), [&](Slice& pages) {
    edit(pages.whole_commit());
  });
}

tree::Run BulkLoad::reserve(uint32_t count) {
  tree::Run run;
  const Position position =
      commit_with([&](PageEditor& pages) { run = tree::reserve_for_hidden(pages, hidden_id_, count); });
  engine_.await_read_durable(workspace_->lane(), position);
  reached("txn.bulk_reserved");
  return run;
}

// Returns nullopt if a published batch has to be drained first.
std::optional<Position> BulkLoad::try_publish(const tree::BuiltTree& built) {
  const auto build = [&](PageEditor& pages) {
    Catalog catalog;
    catalog.refresh(pages);
    const Shape& shape = catalog.shape(pages, table_.id);
    if (!shape.exists()) fail_no_such_table(pages.path(), table_);
    auto record = tree::find_table(pages, table_.id);
    if (!record || shape.layer_count != 0) return false;
    check_empty(pages, shape, Errc::conflict);

    tree::claim_built_tree(pages, hidden_id_, built);
    tree::discard_tree(pages, std::exchange(record->root, built.root));
    tree::update_table(pages, *record);
    return true;
  };
  return workspace_->lane().commit(build, engine_.pager().deadline());
}

Position BulkLoad::commit() {
  const tree::BuiltTree built = builder_->finish();
  if (!planted("publish_bulk_load_before_sync")) sink_->sync();
  reached("txn.bulk_synced");
  for (;; engine_.janitor().finish(workspace_->lane())) {
    if (const auto position = try_publish(built)) {
      hidden_id_ = 0;
      return complete(engine_, *workspace_, {.position = *position, .wrote = true}, Wait::until_durable);
    }
  }
}

}  // namespace wharf::txn
