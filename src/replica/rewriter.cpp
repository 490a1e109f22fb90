#include "replica/rewriter.h"

#include <map>

#include "base/hooks.h"
#include "shared/confirmed.h"

namespace wharf::replica {

void Rewriter::undo_to(CommitNumber number) {
  commits_.refresh();
  if (number == commits_.last().number) return;
  std::optional<LogPosition> from;
  Place first;
  commits_.for_each_after(number,
                          [&](const Place& /*parent*/, const LoggedCommit& commit, ByteSpan /*record*/) {
                            from = commit.begin;
                            first = commit.place;
                            return false;
                          });
  if (!from || number < region_->node.released.point().commit) {
    fail(Errc::invalid_argument, handle_.path(), "cannot go back to commit ", number,
         ": it has no such commit, or has confirmed a later one");
  }
  if (NodeState& node = region_->node; node.reused_after.load() == 0) {
    node.undone_after.store(number);
    node.undone_to.store(commits_.last().number);
    node.undone_digest.store(first.digest);
    node.undone_term.store(first.term);
  }
  recorder_.local({}, [&](NodeRecord& node) {
    node = {number_of(*from), number, node.settings};
    node.settings.flags |= NodeSettings::undoing;
  });
  reached("replica.undo_begun");
  finish_undo();
}

// No checkpoint has passed the confirmed commit, so the pages can still be read as they were.
void Rewriter::finish_undo() {
  const NodeRecord node = node_record(region_);
  if (!node.settings.has(NodeSettings::undoing)) return;
  const LogPosition from{node.term};
  recorder_.sync();
  commits_.refresh();
  const std::optional<LoggedCommit> goal = commits_.find(node.digest);
  const Handle::LanePtr before = handle_.lane();
  PROTOCOL(region_, goal && before->pin_at(from));

  const std::vector<Touched> pages = pages_changed_after(from);
  for (const Touched& page : pages) {
    if (page.was_replaced ||
        !(caught([&] { before->read(page.id); }, Errc::corrupt) || sometimes("replica.undo_meets_damage")))
      continue;
    before->unpin();
    give_up_history(page.id);
  }
  in_chunks(pages.size(), [&](Draft& draft, size_t index) {
    const auto [id, was_replaced] = pages[index];
    PageRef old;
    const std::optional<Error> error = caught([&, id = id] { old = before->read(id); }, Errc::corrupt);
    if (error && !was_replaced) throw Error(*error);
    // If it was damaged and not new, zeros keep it from passing for sound.
    char* const body = old ? draft.edit(id) : draft.create(id);
    if (old) std::memcpy(body, old.body(), draft.body_bytes());
  });
  end(goal->place, 0);
}

// The undo becomes the start of a copy in one record, so no snapshot sees the pages in between. That record also drops the tail,
// which would keep checkpoints from making room for the copy.
void Rewriter::give_up_history(PageId unreadable) {
  before_giving_up_();
  const LogPoint released = region_->node.released.point();
  recorder_.open_generation([&](NodeStep& step) {
    NodeRecord& node = step.trailer.node;
    step.number = released.commit;
    node = {std::min(node.term, number_of(released.position)), 0, node.settings};
    node.settings.flags = (node.settings.flags & ~NodeSettings::undoing) | NodeSettings::copying;
  });
  announce_confirmed(region_);
  CommitWaiters(region_).wake_everyone();
  fail(Errc::busy, handle_.path(), "cannot read page ", unreadable,
       " to take back a commit, so it takes a fresh copy");
}

std::vector<Rewriter::Touched> Rewriter::pages_changed_after(LogPosition position) {
  std::map<PageId, bool> first_is_whole;
  const Log& log = handle_.log();
  log.scan(log.spans(position, handle_.durable()), [&](ByteSpan record) {
    if (load<RecordHeader>(record.data()).kind != RecordKind::commit) return;
    for_each_entry(record, [&](uint32_t /*offset*/, const EntryHeader& entry) {
      first_is_whole.emplace(entry.page(), entry.whole());
    });
  });
  std::vector<Touched> pages;
  pages.reserve(first_is_whole.size());
  for (const auto& [id, is_whole] : first_is_whole) pages.push_back({id, is_whole});
  return pages;
}

void Rewriter::in_chunks(size_t count, const std::function<void(Draft&, size_t)>& put) {
  size_t chunk = sometimes("replica.tiny_chunk") ? 1 : handle_.commit_pages_max() / 2;
  const auto shrink = [&] {
    if (chunk == 1) fail(Errc::limit_exceeded, handle_.path(), "has no room in its log for one page");
    chunk /= 2;
  };
  for (size_t first = 0; first < count; first += chunk) {
    const auto build = [&](Draft& draft) {
      for (size_t index = first; index < std::min(first + chunk, count); ++index) put(draft, index);
    };
    recorder_.local(build, {}, shrink);
    reached("replica.rewrote_chunk");
  }
}

// It is durable before the call returns, or *confirmed* could follow *durable* through the commits that it replaces.
void Rewriter::end(const Place& place, uint32_t flags) {
  recorder_.open_generation([&](NodeStep& step) {
    NodeRecord& node = step.trailer.node;
    step.number = place.number;
    node = {place.term,
            place.digest,
            {NodeSettings::is_node | NodeSettings::ends_rewrite | flags |
                 (node.settings.flags & NodeSettings::by_quorum),
             node.settings.keep_kib}};
    if (node.settings.has(NodeSettings::starts_anew)) step.trailer.confirmed = place.number;
  });
  announce_confirmed(region_);
  CommitWaiters(region_).wake_everyone();
  reached("replica.rewrite_ended");
}

// With no tail, *confirmed* follows the copy's records, so checkpoints make room for them.
void Rewriter::begin_copy() {
  if (node_settings(region_).has(NodeSettings::copying)) return;
  undo_to(region_->node.released.point().commit);
  recorder_.change_durably([&](NodeRecord& node) {
    node = {number_of(region_->log.indexed.load()), 0, node.settings};
    node.settings.flags |= NodeSettings::copying;
  });
}

void Rewriter::put_pages(std::span<const PageBody> pages) {
  const auto is_page = [&](const PageBody& page) {
    return page.id >= first_user_page && page.id < limits::pages_max &&
           page.body.size() == handle_.body_bytes();
  };
  if (!std::ranges::all_of(pages, is_page))
    fail(Errc::corrupt, handle_.path(), "was sent a copy with a malformed page");
  in_chunks(pages.size(), [&](Draft& draft, size_t index) {
    std::memcpy(draft.create(pages[index].id), pages[index].body.data(), draft.body_bytes());
  });
}

void Rewriter::end_copy(const Place& place) {
  end(place, NodeSettings::starts_anew);
}

}  // namespace wharf::replica
