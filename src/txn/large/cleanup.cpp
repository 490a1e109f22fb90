#include "txn/large/cleanup.h"

#include <map>
#include <mutex>

#include "base/hooks.h"
#include "tree/catalog.h"
#include "txn/large/drain.h"
#include "txn/large/layer_set.h"

namespace wharf::txn {
namespace {

constexpr platform::Nanos idle_look_interval = 100 * platform::millisecond;
constexpr platform::Nanos busy_look_interval = 2 * platform::millisecond;
constexpr platform::Nanos help_patience = platform::millisecond;
constexpr size_t trees_per_chunk_max = 32;

}  // namespace

// Returns false if there was nothing to do.
bool Cleanup::drain_chunk(Lane& lane, Chunker& chunker, const std::vector<uint64_t>* only_sets) {
  lane.pin(Start::ordered);
  const PublishedSets published = PublishedSets::read(lane);
  if (published.count == 0) return false;
  if (only_sets != nullptr && std::ranges::count(*only_sets, published.sets[0].directory.id) == 0) {
    return false;
  }
  beats_.add();
  const uint32_t rows_warmed = warm_drain(lane, published.sets[0], chunker.budget_pages());
  lane.unpin();
  chunker.commit(lane, [&](Chunk& pages) { drain(pages, rows_warmed); });
  reached("txn.drained_chunk");
  return true;
}

// Owners are asked about before the snapshot that decides. One that was dead by then publishes nothing
// later, so its trees are garbage unless that snapshot has a layer set of its own.
std::vector<uint64_t> Cleanup::find_garbage(Lane& lane) {
  lane.pin(Start::ordered);
  const std::vector<tree::HiddenTree> trees = tree::list_hidden(lane, tree::Loans::left_out);
  std::map<Incarnation, bool> done{{tree::HiddenTree::garbage, true}, {pager_.incarnation(), false}};
  for (const tree::HiddenTree& hidden : trees) {
    if (done.contains(hidden.owner)) continue;
    done[hidden.owner] = !pager_.alive(hidden.owner);
  }
  lane.pin(Start::settled);
  const PublishedSets published = PublishedSets::read(lane);
  for (const LayerSet& set : published.oldest_first()) done[set.owner] = false;

  // Should a publishing commit have failed after it was ordered, its trees are not garbage yet.
  std::set<uint64_t> abandoned;
  if (std::ranges::count(published.oldest_first(), pager_.incarnation(), &LayerSet::owner) == 0) {
    const std::lock_guard lock(mutex_);
    abandoned = abandoned_;
  }
  std::vector<uint64_t> garbage;
  for (const tree::HiddenTree& hidden : trees) {
    if (!done[hidden.owner] && !abandoned.contains(hidden.id)) continue;
    if (hidden.owner != tree::HiddenTree::garbage) reached("txn.found_orphan");
    garbage.push_back(hidden.id);
  }
  lane.unpin();
  return garbage;
}

// Works from the back of `garbage`, and takes off it the trees that are gone.
void Cleanup::free_chunk(Lane& lane, Chunker& chunker, std::vector<uint64_t>& garbage) {
  beats_.add();
  size_t gone = 0;
  chunker.commit(lane, [&](Chunk& pages) {
    gone = 0;
    do {
      const uint64_t id = garbage[garbage.size() - 1 - gone];
      if (tree::find_hidden(pages, id) && !tree::free_hidden_chunk(pages, id)) return;
    } while (++gone < std::min(garbage.size(), trees_per_chunk_max) && pages.pages_left() > 0);
  });
  reached("txn.freed_chunk");

  const std::lock_guard lock(mutex_);
  for (; gone > 0; --gone) {
    abandoned_.erase(garbage.back());
    garbage.pop_back();
  }
}

void Cleanup::finish(Lane& lane, const Deadline& call) {
  lane.pin(Start::ordered);
  const PublishedSets published = PublishedSets::read(lane);
  std::vector<uint64_t> sets;
  for (const LayerSet& set : published.oldest_first()) sets.push_back(set.directory.id);

  Chunker chunker(pager_, call);
  while (drain_chunk(lane, chunker, &sets)) {
  }
  for (std::vector<uint64_t> garbage = find_garbage(lane); !garbage.empty();) {
    free_chunk(lane, chunker, garbage);
  }
}

void Cleanup::try_to_finish(Lane& lane, const Deadline& call) {
  if (sometimes("txn.leave_cleanup_to_others")) return;
  if (!succeeds([&] { finish(lane, call); })) reached("txn.cleanup_left");
  lane.unpin();
}

void Cleanup::help(Lane& lane, const Deadline& call) {
  const platform::Nanos now = platform::now();
  const auto look_at = static_cast<platform::Nanos>(next_look_at_.get());
  if (now < look_at && !sometimes("txn.help_early")) return;

  // A handle's first look has no earlier count to compare with. It helps regardless, because a program that
  // opens, commits once and closes would otherwise never do so.
  const bool others_at_work = look_at != 0 && last_beat_.unchanged_for(beats_.get(), now) == 0;
  bool worked = false;
  next_look_at_.set(now + busy_look_interval);
  if (!others_at_work) {
    succeeds([&] {
      Chunker chunker(pager_, call, help_patience);
      worked = drain_chunk(lane, chunker, nullptr);
      if (worked) return;
      std::vector<uint64_t> garbage = find_garbage(lane);
      worked = !garbage.empty();
      if (worked) free_chunk(lane, chunker, garbage);
    });
    lane.unpin();
  }
  if (worked) reached("txn.helped");
  const platform::Nanos done_at = platform::now();
  last_beat_.unchanged_for(beats_.get(), done_at);  // so that our own beat is not taken for another's
  next_look_at_.set(done_at + (worked || others_at_work ? busy_look_interval : idle_look_interval));
}

void Cleanup::abandon(uint64_t hidden_id) noexcept {
  const std::lock_guard lock(mutex_);
  succeeds([&] { abandoned_.insert(hidden_id); });
}

}  // namespace wharf::txn
