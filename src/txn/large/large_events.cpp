#include "txn/large/large_events.h"

#include "base/hooks.h"
#include "tree/value_pages.h"

namespace wharf::txn {
namespace {

// The publishing commit has a row for each piece, so there are few. A reader holds one in memory.
constexpr size_t pieces_per_feed_max = 1024;
constexpr size_t piece_row_bytes = 32;
constexpr size_t piece_pages_min = 4;

}  // namespace

void LargeEvents::Spool::append(Bytes bytes) {
  while (!bytes.empty()) {
    const size_t taken = std::min(bytes.size(), owner_.piece_bytes_ - rest.size());
    rest.append(bytes.substr(0, taken));
    bytes.remove_prefix(taken);
    if (rest.size() == owner_.piece_bytes_) spill();
  }
}

void LargeEvents::Spool::spill() {
  if (rest.empty()) return;
  if (owner_.pieces_left_-- == 0) throw Changes::TooMany{};
  reached("feed.wrote_piece_aside");
  const uint32_t body_bytes = owner_.workspace_.lane().body_bytes();
  tree::Value value = tree::write_value(owner_.unpublished(), body_bytes, feed::piece_key_bytes, rest, false);
  value.local = local_bytes_.emplace_back(value.local);
  pieces.push_back(value);
  rest.clear();
}

// The workspace's lane changes as it advances.
UnpublishedPages& LargeEvents::unpublished() {
  if (!unpublished_) unpublished_.emplace(engine_, workspace_.lane(), chunker_);
  unpublished_->use(workspace_.lane());
  return *unpublished_;
}

void LargeEvents::catch_up(const std::vector<size_t>& changed) {
  if (workspace_.view().catalog.feed_settings_version() != settings_version_) return write_events();
  if (plan_ == Plan::append && !changed.empty()) write_corrections(changed);
}

// Notes from before the events were last written describe rows that those may not have.
bool LargeEvents::is_current(size_t read) const {
  return read >= first_note_ || !workspace_.reads().keys[read].for_feed;
}

void LargeEvents::write_events() {
  const View view = workspace_.view();
  catch_up_.let_go();
  abandon();
  settings_version_ = view.catalog.feed_settings_version();
  plan_ = Plan::nothing;
  first_note_ = workspace_.reads().keys.size();
  if (!view.catalog.has_feed()) return;
  const uint64_t keep_bytes = view.catalog.feed_store(view.pages).settings.keep_bytes;
  Changes changes(view, workspace_.writes(), keep_bytes / 16 * 15,
                  workspace_.notes_reads() ? &workspace_.reads() : nullptr);
  if (!changes.are_any()) return;

  const uint32_t body_bytes = view.pages.body_bytes();
  const size_t pieces =
      std::min<size_t>(pieces_per_feed_max, pages_in_share() * body_bytes / piece_row_bytes);
  piece_bytes_ = body_bytes * std::clamp<uint64_t>(keep_bytes / pieces / body_bytes + 1, piece_pages_min,
                                                   limits::value_bytes_max / body_bytes);
  pieces_left_ = 2 * pieces;  // the rest are for corrections
  plan_ = Plan::append;
  corrections_.emplace(*this);
  try {
    changes.write_all(events_.emplace(*this));
    if (!events_->pieces.empty()) events_->spill();
    settle(*events_);
  } catch (const Changes::TooMany&) {
    reached("feed.commit_too_large");
    abandon();
    plan_ = Plan::restart_feed;
  }
}

void LargeEvents::write_corrections(const std::vector<size_t>& changed) {
  reached("feed.corrects_aside");
  Changes changes(workspace_.view(), workspace_.writes(), UINT64_MAX);
  try {
    for (const size_t index : changed) {
      catch_up_.pace(workspace_.lane());
      if (is_current(index)) changes.write_correction(corrections_.value(), workspace_.reads().keys[index]);
    }
    settle(corrections_.value());
  } catch (const Changes::TooMany&) {
    write_events();
  }
}

// What is left in memory must fit in the publishing commit.
void LargeEvents::settle(Spool& spool) {
  if (spool.rest.size() > size_t{pages_in_share()} * workspace_.lane().body_bytes()) spool.spill();
  if (unpublished_) unpublished().sync();
}

bool LargeEvents::prepare(const View& now, const std::vector<size_t>& changed) {
  if (now.catalog.feed_settings_version() != settings_version_) return false;
  if (plan_ != Plan::append) return true;
  feed_store_ = now.catalog.feed_store(now.pages);
  feed::EventBuffer last;
  Changes changes(now, workspace_.writes(), uint64_t{2} * pages_in_share() * now.pages.body_bytes());
  try {
    for (const size_t index : changed) {
      if (is_current(index)) changes.write_correction(last, workspace_.reads().keys[index]);
    }
    changes.write_count(last);
  } catch (const Changes::TooMany&) {
    return false;
  }
  middle_.assign(corrections_.value().rest).append(last.bytes()).append(events_.value().rest);
  return true;
}

void LargeEvents::publish(PageEditor& pages) {
  if (plan_ == Plan::nothing) return;
  const feed::Signature signature =
      sign(workspace_.lane().committer(), workspace_.writes().label(engine_.handle().options()));
  if (plan_ == Plan::restart_feed) return feed::start_after(pages, signature);
  if (unpublished_) unpublished_->spend(pages);
  feed::append(pages, feed_store_, signature,
               {.before = corrections_.value().pieces, .events = middle_, .after = events_.value().pieces});
}

void LargeEvents::note_published() noexcept {
  if (unpublished_) unpublished_->note_spent();
}

void LargeEvents::abandon() noexcept {
  if (unpublished_) unpublished_->give_up();
  unpublished_.reset();
  corrections_.reset();
  events_.reset();
}

}  // namespace wharf::txn
