#include "txn/large/load_pages.h"

#include "base/hooks.h"
#include "tree/catalog.h"

namespace wharf::txn {

LoadPages::LoadPages(Engine& engine, Lane& lane, Fresh fresh, const Chunker& chunker)
    : engine_(engine), lane_(lane), chunker_(chunker) {
  const LogPosition position = chunker_.commit(
      lane, [&](Chunk& pages) { hidden_id_ = tree::add_hidden(pages, 0, engine.pager().incarnation()).id; });
  if (fresh == Fresh::direct) main_file_ = engine.pager().direct_pages(position);
}

// The sink goes first: no write of its may come after the pages are freed.
LoadPages::~LoadPages() {
  main_file_.reset();
  if (hidden_id_ != 0) engine_.janitor().abandon({&hidden_id_, 1});
}

tree::Run LoadPages::take(uint32_t wanted) {
  if (lent_.empty()) {
    std::vector<tree::Run> loan;
    tree::Run fresh;
    const LogPosition position = chunker_.commit(lane_, [&](Chunk& pages) {
      loan = tree::lend_to_hidden(pages, hidden_id_, loans_, wanted);
      if (loan.empty()) fresh = tree::reserve_for_hidden(pages, hidden_id_, wanted);
    });
    if (loan.empty()) {
      if (!main_file_) return fresh;
      engine_.await_read_durable(lane_, position, chunker_.deadline());
      reached("txn.bulk_reserved");
      tree::append_run(direct_, fresh);
      return fresh;
    }
    reached("txn.bulk_borrowed");
    ++loans_;
    lent_.assign(loan.begin(), loan.end());
  }
  const tree::Run run = lent_.front();
  lent_.pop_front();
  return run;
}

void LoadPages::write(PageId id, ByteSpan body) {
  if (tree::contains(direct_, id) || (main_file_ && planted("lent_pages_skip_the_log")))
    return main_file_->write(id, body);
  char* const copy = pending_bodies_.extend(lane_.body_bytes()).data();
  std::fill(std::copy(body.begin(), body.end(), copy), copy + lane_.body_bytes(), '\0');
  pending_ids_.push_back(id);
  if (pending_ids_.size() == chunker_.budget_pages()) log_pending();
}

void LoadPages::log_pending() {
  if (pending_ids_.empty()) return;
  const size_t size = lane_.body_bytes();
  chunker_.commit(lane_, [&](Chunk& pages) {
    for (size_t i = 0; i < pending_ids_.size(); ++i)
      std::memcpy(pages.create(pending_ids_[i]), pending_bodies_.data() + i * size, size);
  });
  reached("txn.wrote_batch_chunk");
  pending_ids_.clear();
  pending_bodies_.clear();
}

// The logged pages need no sync of their own: the commit that refers to them follows them in the log.
void LoadPages::sync() {
  log_pending();
  if (!direct_.empty()) main_file_->sync();
}

bool LoadPages::settle(PageEditor& pages, tree::BuiltTree built) const {
  built.unused.insert(built.unused.end(), lent_.begin(), lent_.end());
  return tree::take_built_tree(pages, hidden_id_, built);
}

}  // namespace wharf::txn
