#include "ops/backup/tidy_pages.h"

#include "base/hooks.h"
#include "base/page_image.h"
#include "feed/feed_store.h"
#include "ops/metered_pages.h"
#include "ops/page_runs.h"
#include "tree/destroy.h"
#include "txn/large/drain.h"

namespace wharf::ops {
namespace {

constexpr uint64_t copied_bytes_max = 1 << 30;
constexpr size_t reloaded_pages_max = 1024;
constexpr uint32_t step_budget_pages = 256;
constexpr uint32_t step_pages_max = 1 << 20;

bool may_be_published(PageReader& pages, uint64_t hidden_id) {
  const std::optional<tree::HiddenTree> hidden = tree::find_hidden(pages, hidden_id);
  const txn::PublishedSets published = txn::PublishedSets::read(pages);
  return hidden && std::ranges::count(published.oldest_first(), hidden->owner, &txn::LayerSet::owner) != 0;
}

}  // namespace

void TidyPages::tidy(const std::vector<tree::HiddenTree>& earlier, const Meter& meter) {
  if (std::ranges::any_of(
          earlier, [&](const tree::HiddenTree& hidden) { return may_be_published(*this, hidden.id); })) {
    for (make_room(); do_step([](txn::Chunk& pages) { txn::Drain().take_private_steps(pages); });
         make_room()) {
      reached("backup.drained_privately");
      has_touched_tables_ = true;
      meter.check_interrupted();
    }
  }
  for (const tree::HiddenTree& hidden : tree::list_hidden(*this, tree::Loans::left_out)) {
    // Even an empty one may be from a feed that the earlier backup left out.
    const bool is_garbage = hidden.owner == tree::HiddenTree::garbage;
    if (hidden.root == 0 || (!is_garbage && tree::is_empty(*this, hidden.root))) continue;
    if (may_be_published(*this, hidden.id)) continue;
    if (is_garbage) garbage_roots_.push_back(hidden.root);
    while (do_step([&](txn::Chunk& pages) { tree::free_hidden_chunk(pages, hidden.id); })) {
      reached("backup.freed_privately");
      meter.check_interrupted();
    }
  }
}

// Under a ceiling, freeing would change the list of parked pages, which a later increment may take from this backup.
void TidyPages::remove_feed(const Meter& meter) {
  std::vector<PageId> roots;
  PageId ceiling = 0;
  do_step([&](txn::Chunk& pages) {
    feed::remove(pages, [&](PageId root) { roots.push_back(root); });
    tree::change_root_record(pages,
                             [&](tree::RootRecord& root) { ceiling = std::exchange(root.ceiling, 0); });
  });
  destroy(roots, meter);
  do_step([&](txn::Chunk& pages) {
    tree::change_root_record(pages, [&](tree::RootRecord& root) { root.ceiling = ceiling; });
  });
}

void TidyPages::destroy(const std::vector<PageId>& roots, const Meter& meter) {
  for (const PageId root : roots) {
    for (bool is_gone = false; !is_gone; meter.check_interrupted())
      do_step([&](txn::Chunk& pages) { is_gone = tree::destroy_chunk(pages, root); });
  }
}

LogPosition TidyPages::oldest_left_out(Meter& meter) {
  if (has_touched_tables_) return no_position;
  LogPosition oldest = last_position;
  if (!differs()) return oldest;
  const std::vector<tree::Run> kept = tree::runs_in_use(*this);
  auto next_kept = kept.begin();
  meter.begin("checking", 0);
  MeteredPages metered(snapshot_, meter);
  // Garbage comes into use again only by being written, so its age does not count.
  TidyPages without_garbage(snapshot_, stamp_, SpilledPages(std::nullopt));
  without_garbage.destroy(garbage_roots_, meter);
  const std::vector<tree::Run> free = tree::free_runs(snapshot_),
                               free_or_garbage = tree::free_runs(without_garbage);
  for (const tree::Run& run : tree::runs_in_use(snapshot_)) {
    for (PageId id = run.first; id < run.end(); ++id) {
      if (tree::is_among(free_or_garbage, id) && !tree::is_among(free, id)) continue;
      while (next_kept != kept.end() && next_kept->end() <= id) ++next_kept;
      const bool is_freed = next_kept == kept.end() || id < next_kept->first;
      if (is_freed || copies_.contains(id) || spilled_.has(id))
        oldest = std::min(oldest, metered.read(id).stamp());
    }
  }
  return oldest;
}

// Returns whether it changed anything. A page that it cannot read would fail the copying too, unless the error
// passes, and then the backup would hold erased rows.
bool TidyPages::do_step(const std::function<void(txn::Chunk&)>& work) {
  {
    // The chunk holds the copies that it reads, so it must end before any is replaced.
    txn::Chunk chunk(*this, step_budget_pages);
    work(chunk);
  }
  for (auto& [id, copy] : drafts_) {
    stamp_page({copy->bytes.data(), page_bytes()}, id, stamp_);
    copies_[id] = std::move(copy);
  }
  return !std::exchange(drafts_, {}).empty();
}

// Between steps.
void TidyPages::make_room() {
  if (copies_.size() * page_bytes() < copied_bytes_max && !sometimes("backup.spills")) return;
  reloaded_.clear();
  try {
    for (auto copy = copies_.begin(); copy != copies_.end(); copy = copies_.erase(copy))
      spilled_.put({copy->second->bytes.data(), page_bytes()});
  } catch (const Error& error) {
    fail(error.code(), path(),
         "was not backed up, since leaving out the rows that an unfinished transaction replaced ",
         "takes room beside the backup, or for a stream in TMPDIR (", error.what(),
         "); choose another place, or run a checkpoint first");
  }
}

TidyPages::Copy* TidyPages::find(PageId id) {
  for (const Copies* copies : {&drafts_, &copies_, &reloaded_}) {
    if (const auto found = copies->find(id); found != copies->end()) return found->second.get();
  }
  if (!spilled_.has(id)) return nullptr;
  if (reloaded_.size() >= reloaded_pages_max)
    std::erase_if(reloaded_, [](const auto& entry) { return entry.second->frame.pins == 0; });
  std::unique_ptr<Copy> copy = new_copy();
  spilled_.get(id, {copy->bytes.data(), page_bytes()});
  reached("backup.reloaded_page");
  return (reloaded_[id] = std::move(copy)).get();
}

std::unique_ptr<TidyPages::Copy> TidyPages::new_copy() const {
  auto copy = std::make_unique<Copy>();
  copy->bytes.resize(page_bytes() + Frame::slack_bytes);
  copy->frame.bytes = copy->bytes.data();
  return copy;
}

PageRef TidyPages::read(PageId id) {
  Copy* const copy = find(id);
  return copy != nullptr ? PageRef(copy->frame) : snapshot_.read(id);
}

void TidyPages::read_into(PageId id, MutableBytes body) {
  if (find(id) == nullptr) return snapshot_.read_into(id, body);
  std::copy_n(read(id).body(), body.size(), body.data());
}

char* TidyPages::edit(PageId id) {
  if (const auto found = drafts_.find(id); found != drafts_.end())
    return found->second->bytes.data() + sizeof(PageHeader);
  const PageRef before = read(id);
  char* const body = create(id);
  std::copy_n(before.body(), body_bytes(), body);
  return body;
}

char* TidyPages::create(PageId id) {
  std::unique_ptr<Copy>& copy = drafts_[id];
  if (!copy) copy = new_copy();
  std::ranges::fill(copy->bytes, '\0');
  store(copy->frame.bytes, PageHeader{.older = 0, .id = id, .checksum = 0, .stamp = stamp_});
  return copy->frame.bytes + sizeof(PageHeader);
}

uint32_t TidyPages::pages_left() const {
  return step_pages_max - std::min<size_t>(drafts_.size(), step_pages_max);
}

}  // namespace wharf::ops
