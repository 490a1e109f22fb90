#include "txn/large/cleanup.h"

#include <map>
#include <mutex>

#include "base/hooks.h"
#include "feed/feed_store.h"
#include "log/node_record.h"
#include "tree/catalog.h"
#include "tree/epochs.h"
#include "tree/space.h"
#include "txn/large/layer_set.h"

namespace wharf::txn {
namespace {

constexpr platform::Nanos idle_look_interval = 100 * platform::millisecond;
constexpr platform::Nanos busy_look_interval = 2 * platform::millisecond;
constexpr platform::Nanos help_patience = platform::millisecond;
constexpr platform::Nanos help_time_max = 100 * platform::millisecond;
constexpr platform::Nanos abandon_patience_max = 100 * platform::millisecond;
constexpr platform::Nanos disown_retry_interval = 100 * platform::millisecond;
constexpr size_t trees_per_chunk_max = 32;

std::vector<uint64_t> published_ids(Lane& lane) {
  lane.pin(Start::ordered);
  const PublishedSets published = PublishedSets::read(lane);
  std::vector<uint64_t> sets;
  for (const LayerSet& set : published.oldest_first()) sets.push_back(set.directory.id);
  return sets;
}

void add_trees_of(PageReader& pages, const LayerSet& set, std::set<uint64_t>& hidden_ids) {
  hidden_ids.insert({set.directory.id, set.names_id});
  tree::Cursor directory(pages, set.directory.root);
  std::string buffer;
  for (directory.first(); directory.valid(); directory.next()) {
    if (DirectoryKey::parse(pages, directory.key()).kind() == DirectoryKey::Kind::dropped) continue;
    const LayerEntry layer = LayerEntry::parse(pages, tree::read_value(pages, directory.value(), buffer));
    hidden_ids.insert({layer.rows.id, layer.erased.id});
  }
}

// For a full disk, which has no page for a new volume. Returns whether any commits were due.
bool expire_feed_in_place(Lane& lane, Chunker& chunker, const Deadline& deadline) {
  CommitNumber through = 0;
  lane.pin(Start::ordered);
  unrecorded(
      "the read has recorded it, and a check reports it",
      [&] { through = feed::last_to_expire(lane, read_clock(lane.committer().region())); }, Errc::corrupt,
      Errc::io);
  lane.unpin();
  for (bool is_done = through == 0; !is_done; is_done = is_done || deadline.passed())
    chunker.commit(lane, [&](Chunk& pages) { is_done = feed::expire_through(pages, through); });
  return through != 0;
}

// A damaged feed holds up no other cleanup. A check reports it.
void trim_feed(Lane& lane, Chunker& chunker) {
  const ClockReading now = read_clock(lane.committer().region());
  bool is_due = false;
  lane.pin(Start::ordered);
  unrecorded(
      "the read has recorded it, and a check reports it", [&] { is_due = feed::needs_trimming(lane, now); },
      Errc::corrupt, Errc::io);
  lane.unpin();
  if (is_due) chunker.commit(lane, [&](Chunk& pages) { feed::trim(pages, now); });
}

}  // namespace

Deadline Cleanup::moment_to_abandon() const {
  return Deadline(std::min(handle_.options().timeout.count() / 8, abandon_patience_max));
}

// Owners are asked about before the snapshot that decides. One that was dead by then publishes nothing
// later, so its trees are garbage unless they are in one of that snapshot's layer sets.
// To a standby every owner looks dead, and its tenure lasts as it becomes the primary. So it must not go by what it finds.
std::vector<uint64_t> Cleanup::find_garbage(Lane& lane) {
  const bool is_standby = WriteGate(handle_.log()).is_shut();
  lane.pin(Start::ordered);
  const std::vector<tree::HiddenTree> trees = tree::list_hidden(lane, tree::Loans::left_out);
  const std::set<uint64_t> given_up =
      abandoned();  // after the listing, so that it knows of every id used again
  std::map<Incarnation, bool> done{{tree::HiddenTree::garbage, true}, {handle_.incarnation(), false}};
  for (const tree::HiddenTree& hidden : trees) {
    if (done.contains(hidden.owner)) continue;
    done[hidden.owner] = !handle_.alive(hidden.owner);
  }
  lane.pin(Start::settled);
  const PublishedSets published = PublishedSets::read(lane);
  // Those that were given up may be too, should a publishing commit have failed after it was ordered.
  std::set<uint64_t> in_use;
  for (const LayerSet& set : published.oldest_first()) {
    if (done[set.owner] || !given_up.empty()) add_trees_of(lane, set, in_use);
  }
  std::vector<uint64_t> garbage;
  for (const tree::HiddenTree& hidden : trees) {
    if (!done[hidden.owner] && (hidden.owner != handle_.incarnation() || !given_up.contains(hidden.id)))
      continue;
    if (in_use.contains(hidden.id)) continue;
    if (hidden.owner != tree::HiddenTree::garbage) reached("txn.found_orphan");
    garbage.push_back(hidden.id);
  }
  lane.unpin();
  if (is_standby && !garbage.empty()) fail_not_primary(handle_.path());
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
  garbage.resize(garbage.size() - gone);
}

Drain Cleanup::finish(Lane& lane, const Deadline& call) {
  Drain drain(&beats_);
  const std::vector<uint64_t> sets = published_ids(lane);
  Chunker chunker = new_chunker(call);
  while (drain.chunk(lane, chunker, &sets)) {
  }
  if (caught([&] { trim_feed(lane, chunker); }, Errc::no_space)) expire_feed_in_place(lane, chunker, call);
  for (std::vector<uint64_t> garbage = find_garbage(lane); !garbage.empty();) {
    free_chunk(lane, chunker, garbage);
  }
  lane.pin(Start::ordered);
  const bool must_cut = tree::has_unreadable_list(lane);
  const bool must_forget = tree::has_unreadable_epochs(lane);
  lane.unpin();
  if (must_cut) chunker.commit(lane, [](Chunk& pages) { tree::cut_unreadable_lists(pages); });
  if (must_forget) chunker.commit(lane, [](Chunk& pages) { tree::forget_unreadable_epochs(pages); });
  return drain;
}

// Others' work starts within half of the time, and a chunk of it may wait for the other half.
void Cleanup::finish_own(Lane& lane, const Deadline& call, uint64_t own) {
  if (sometimes("txn.leave_cleanup_to_others")) return;
  const bool finished = handle_.errors().attempt("cleanup.finish", [&] {
    Chunker chunker = new_chunker(call);
    const Deadline share = call.for_step(call.left() / 2);
    Chunker for_others = new_chunker(share);
    std::vector<uint64_t> ahead = published_ids(lane);
    if (const auto place = std::ranges::find(ahead, own); place != ahead.end()) {
      ahead.erase(place, ahead.end());
      Drain drain(&beats_, false);
      while (!share.passed() && drain.chunk(lane, for_others, &ahead)) {
      }
      for (const std::vector<uint64_t> own_set{own}; drain.chunk(lane, chunker, &own_set);) {
      }
    }
    for (std::vector<uint64_t> garbage = find_garbage(lane); !garbage.empty();) {
      const bool is_own = garbage.back() >= own;
      if (!is_own && share.passed()) return;
      free_chunk(lane, is_own ? chunker : for_others, garbage);
    }
  });
  lane.unpin();
  if (finished) return;
  reached("txn.cleanup_left");
  if (call.held_up() != 0) leave_to_drainer();
}

Drain Cleanup::drain_below(Lane& lane, const Deadline& call, uint32_t count) {
  Drain drain(&beats_);
  Chunker chunker = new_chunker(call, call.left() / 2);
  while (published_ids(lane).size() >= count && drain.chunk(lane, chunker))
    call.check(handle_.path(), "earlier large transactions to be merged into their tables");
  lane.unpin();
  return drain;
}

bool Cleanup::make_room(Lane& lane, const Deadline& call) {
  if (free_garbage(lane, call) || drain_for_room(lane, call)) return true;
  const auto feed_start = [&] {
    lane.pin(Start::ordered);
    const std::vector<tree::Volume> volumes = tree::list_volumes(lane);
    return volumes.empty() ? 0 : volumes.front().after.number;
  };
  bool has_expired = false;
  handle_.errors().attempt("cleanup.free", [&] {
    const Deadline share = call.for_step(call.left() / 2);
    Chunker chunker = new_chunker(call);
    const CommitNumber start = feed_start();
    has_expired = expire_feed_in_place(lane, chunker, share) && feed_start() != start;
  });
  lane.unpin();
  return has_expired;
}

bool Cleanup::drain_for_room(Lane& lane, const Deadline& call) {
  bool has_drained = false;
  handle_.errors().attempt("cleanup.finish", [&] {
    const Deadline share = call.for_step(call.left() / 2);
    Chunker chunker = new_chunker(share);
    for (Drain drain(&beats_, false); !(has_drained && share.passed()) && drain.chunk(lane, chunker);)
      has_drained = true;
  });
  lane.unpin();
  if (has_drained) free_garbage(lane, call);
  return has_drained;
}

bool Cleanup::free_garbage(Lane& lane, const Deadline& call) {
  bool freed = false;
  handle_.errors().attempt("cleanup.free", [&] {
    const Deadline share = call.for_step(call.left() / 2);
    Chunker chunker = new_chunker(share);
    for (std::vector<uint64_t> garbage = find_garbage(lane);
         !garbage.empty() && !(freed && share.passed());) {
      free_chunk(lane, chunker, garbage);
      freed = true;
    }
  });
  lane.unpin();
  return freed;
}

bool Cleanup::has_garbage(Garbage& garbage) {
  if (!garbage) {
    garbage.emplace();
    handle_.errors().attempt("cleanup.free", [&] { garbage = find_garbage(*handle_.brief_lane()); });
  }
  return !garbage->empty();
}

// Garbage that cannot be freed stops no other work.
void Cleanup::free_some(Lane& lane, Chunker& chunker, Garbage& garbage) {
  std::vector<uint64_t>& ids = garbage.value();
  const auto free = [&] { free_chunk(lane, chunker, ids); };
  if (caught(free, Errc::corrupt, Errc::io, Errc::no_space, Errc::limit_exceeded)) ids.clear();
}

Cleanup::Drained Cleanup::drain_alone(Lane& lane, Chunker& chunker, const Deadline& deadline) {
  Drained drained = Drained::nothing;
  Drain drain(&beats_, false);
  for (uint64_t beat = beats_.get(); drain.chunk(lane, chunker); drained = Drained::some) {
    if (beats_.get() != ++beat) return Drained::some;
    if (deadline.passed()) return Drained::until_deadline;
  }
  return drained;
}

void Cleanup::leave_to_drainer() {
  drainer_has_work_.store(1);
  std::ignore = drainer_.try_nudge();  // with no thread, later commits go on helping
}

// A close waits for one call of this. It outlasts exclusive transactions, but after any other error it rests until another commit is slowed.
std::optional<platform::Nanos> Cleanup::drain_in_background() {
  if (!drainer_has_work_.compare_exchange(1, 0)) return std::nullopt;
  const Deadline slice(help_time_max);
  Chunker chunker = new_chunker(slice, help_time_max);
  Drained drained = Drained::until_deadline;
  const std::optional<Error> busy =
      caught([&] { drained = drain_alone(*handle_.brief_lane(), chunker, slice); }, Errc::busy);
  if (busy && slice.held_up() == 0) throw Error(*busy);
  if (drained != Drained::until_deadline) return std::nullopt;
  drainer_has_work_.store(1);
  return 0;
}

void Cleanup::help(Lane& lane, const Deadline& call, platform::Nanos transaction_began_at) {
  const platform::Nanos now = platform::now();
  const auto look_at = static_cast<platform::Nanos>(next_look_at_.get());
  if (now < look_at && !sometimes("txn.help_early")) return;

  // A handle's first look has no earlier count to compare with. It helps regardless, because a program that
  // opens, commits once and closes would otherwise never do so.
  const bool others_at_work = look_at != 0 && last_beat_.unchanged_for(beats_.get(), now) == 0;
  bool worked = false;
  next_look_at_.set(now + busy_look_interval);
  if (!others_at_work) {
    const diag::InPhase phase(lane.committer().stopwatch(), diag::Phase::large);
    Drained drained = Drained::until_deadline;  // also if a chunk times out
    handle_.errors().attempt("cleanup.finish", [&] {
      Chunker chunker = new_chunker(call, help_patience);
      const Deadline share(std::min({now - transaction_began_at, help_time_max, call.left() / 2}));
      drained = drain_alone(lane, chunker, share);
      worked = drained != Drained::nothing;
      if (worked) return;
      std::vector<uint64_t> garbage = find_garbage(lane);
      worked = !garbage.empty();
      if (worked) free_chunk(lane, chunker, garbage);
    });
    lane.unpin();
    if (drained == Drained::until_deadline &&
        (now - transaction_began_at > help_time_max || sometimes("txn.drains_in_background")))
      leave_to_drainer();
  }
  if (worked) reached("txn.helped");
  const platform::Nanos done_at = platform::now();
  last_beat_.unchanged_for(beats_.get(), done_at);  // so that our own beat is not taken for another's
  next_look_at_.set(done_at + (worked || others_at_work ? busy_look_interval : idle_look_interval));
}

tree::HiddenTree Cleanup::add_hidden(Lane& lane, PageEditor& pages, PageId root, LogPosition start) {
  tree::HiddenTree hidden = tree::add_hidden(pages, root, handle_.incarnation(), start);
  const std::lock_guard lock(mutex_);
  uint64_t& lowest = lowest_ids_.try_emplace(lane.committer().tenure(), hidden.id).first->second;
  lowest = std::min(lowest, hidden.id);
  return hidden;
}

void Cleanup::note_abandoned(Lane& lane, uint64_t hidden_id) noexcept {
  const std::lock_guard lock(mutex_);
  handle_.errors().attempt("cleanup.abandon", [&] {
    WriteGate::Tenure& tenure = abandoned_[hidden_id];
    tenure = std::max(tenure, lane.committer().tenure());
  });
}

void Cleanup::release_abandoned(Lane& lane) noexcept {
  if (disown_abandoned(lane)) {
    free_garbage(lane, moment_to_abandon());
  } else {
    reached("txn.disowns_later");
    std::ignore = disowner_.try_nudge();  // with no thread, the handle's later commits free them
  }
}

std::set<uint64_t> Cleanup::abandoned() {
  const std::lock_guard lock(mutex_);
  std::erase_if(abandoned_, [&](const auto& each) {
    const auto went_back_past_it = [&](const auto& later) { return later.second <= each.first; };
    return std::any_of(lowest_ids_.upper_bound(each.second), lowest_ids_.end(), went_back_past_it);
  });
  std::set<uint64_t> ids;
  for (const auto& each : abandoned_) ids.insert(each.first);
  return ids;
}

// Returns whether all that were abandoned are garbage now, or gone. Only find_garbage can tell which may be.
bool Cleanup::disown_abandoned(Lane& lane) {
  if (WriteGate(handle_.log()).is_shut()) return false;
  bool all = false;
  handle_.errors().attempt("cleanup.abandon", [&] {
    const std::set<uint64_t> noted = abandoned();
    const std::vector<uint64_t> garbage = find_garbage(lane);
    const Deadline moment = moment_to_abandon();
    Chunker chunker = new_chunker(moment);
    size_t kept = 0;
    for (auto first = noted.begin(), next = first; first != noted.end(); first = next) {
      std::vector<uint64_t> settled;
      chunker.commit(lane, [&](Chunk& pages) {
        next = first;
        settled.clear();
        do {
          std::optional<tree::HiddenTree> hidden = tree::find_hidden(pages, *next);
          if (hidden && hidden->owner == handle_.incarnation()) {
            if (!std::ranges::binary_search(garbage, *next)) continue;
            hidden->owner = tree::HiddenTree::garbage;
            tree::update_hidden(pages, *hidden);
          }
          settled.push_back(*next);
        } while (++next != noted.end() && settled.size() < trees_per_chunk_max && pages.pages_left() > 0);
      });
      kept += std::distance(first, next) - settled.size();
      const std::lock_guard lock(mutex_);
      for (const uint64_t id : settled) abandoned_.erase(id);
    }
    all = kept == 0;
  });
  lane.unpin();
  return all;
}

std::optional<platform::Nanos> Cleanup::retry_disowning() {
  if (abandoned().empty() || disown_abandoned(*handle_.brief_lane())) return std::nullopt;
  return disown_retry_interval;
}

}  // namespace wharf::txn
