#include "replica/replica.h"

#include "attach/relay_lock.h"
#include "base/hooks.h"
#include "base/scope_exit.h"
#include "files/archive_status.h"
#include "handle/freshness.h"
#include "history/epoch_opener.h"
#include "replica/lookout.h"
#include "replica/rewriter.h"
#include "replica/wire.h"
#include "shared/confirmed.h"
#include "shared/trace.h"
#include "tree/host_list_room.h"

namespace wharf::replica {
namespace {

constexpr platform::Nanos note_interval = 100 * platform::millisecond;

}  // namespace

struct Replica::Parts {
  Parts(Handle& of_handle, bool for_fallback, BeforeGivingUp before_giving_up)
      : handle(of_handle),
        is_fallback(for_fallback),
        rewriter(handle, recorder, commits, std::move(before_giving_up)) {}

  void require(bool condition, std::string_view otherwise) const {
    if (!condition) fail(Errc::invalid_argument, handle.path(), otherwise);
  }
  // Before the node takes anything from another.
  void end_tenure() {
    require(!gate.is_open(), "is a primary, and takes nothing from another node");
    gate.end_tenure();
  }
  // After a call that failed part-way.
  void finish_what_was_begun() {
    if (!must_sync) return;
    rewriter.finish_undo();
    recorder.sync();
    must_sync = false;
  }
  void rewrite(const std::function<void()>& work) {
    end_tenure();
    finish_what_was_begun();
    must_sync = true;
    work();
    must_sync = false;
  }
  CommitLog& fresh_commits() {
    finish_what_was_begun();
    commits.refresh();
    return commits;
  }
  bool is_copying() const { return node_settings(region).has(NodeSettings::copying); }
  void flush_later() { handle.outcomes().flush_later(handle.ordered()); }
  void open(Opened how) {
    if (!is_fallback) lock.take(how, how == Opened::as_primary ? node.lease_end.load() : endless_lease);
    if (is_opened(region, how)) return;
    reached("replica.opens_session");
    const auto flag = static_cast<uint32_t>(how);
    for (uint32_t old; ((old = node.opened.load()) & flag) == 0;)
      node.opened.compare_exchange(old, old | flag);
    Bell(node.role_bell).ring();
  }
  void log_confirmed();
  void notice_reused_numbers(const Place& next);

  Handle& handle;
  const bool is_fallback;
  const Region& region = handle.log().region();
  NodeState& node = region->node;
  WriteGate gate{handle.log()};
  RelayLock lock{handle.files().main()};
  Recorder recorder{handle};
  CommitLog commits{handle.log()};
  Rewriter rewriter;
  Lookout lookout{region};
  bool must_sync = !is_fallback;
  LogPosition list_end{};  // of the last commit that may have stored a list of hosts
  platform::Nanos next_note = 0;
  std::vector<Arrival> arrivals;
  std::vector<ForeignEntry> entries;
};

// Each record says what is confirmed. When none follows, one is made for that, or a restart would show an older state.
void Replica::Parts::log_confirmed() {
  const platform::Nanos now = platform::now();
  if (now < next_note || is_fallback) return;
  next_note = now + note_interval;
  if (has_tail(region) || node.logged_confirmed.load() >= node.released.point().commit) return;
  reached("replica.logs_confirmed");
  // The commits are safe without it, and the next look tries again.
  if (!caught([&] { recorder.local({}, {}); }, Errc::no_space, Errc::busy)) flush_later();
}

void Replica::Parts::notice_reused_numbers(const Place& next) {
  if (commits.last().number == node.undone_after.load() && next.term == node.undone_term.load() &&
      next.digest != node.undone_digest.load())
    node.reused_after.compare_exchange(0, node.undone_after.load());
}

Replica::Replica(Handle& handle, bool is_fallback, BeforeGivingUp before_giving_up)
    : parts_(std::make_unique<Parts>(handle, is_fallback, std::move(before_giving_up))) {
  Parts& parts = *parts_;
  if (is_fallback) return;
  // A lone database is its own primary, and an earlier relay may have opened this session.
  if (mode() < NodeMode::shut_primary || is_opened_as_primary()) open_as_primary();
  if (mode() == NodeMode::quorum_member) parts.open(Opened::in_quorum);
  parts.recorder.become_node({});
  if (!node_settings(parts.region).is_member()) {  // an opening, since only that has member_feature
    parts.recorder.open_generation([](NodeStep& step) {
      uint32_t& flags = step.trailer.node.settings.flags;
      flags = (flags & ~NodeSettings::has_left) | NodeSettings::releases;
    });
  }
  const std::optional<Error> error = caught([&] { parts.finish_what_was_begun(); }, Errc::busy);
  if (error && !is_copying()) throw Error(*error);
  if (error) handle.errors().record("replica.undo", error->what());
  // Now, since the host may be cut off again before a reader comes.
  if (mode() == NodeMode::shut_quorum_member) ask_for_round(parts.region);
}

Replica::~Replica() {
  if (!parts_->is_fallback) parts_->node.held_from.store(0);
}

Place Replica::last() {
  return parts_->fresh_commits().last();
}

// Until a rewrite's end is durable, the number may be that of a commit which it has replaced.
CommitNumber Replica::durable() const {
  parts_->finish_what_was_begun();
  return parts_->region->flush.durable.point().commit;
}

Place Replica::confirmed() {
  parts_->require(!is_copying(), "has no commits until its copy has ended");
  for (;;) {  // until the log has not moved on past it meanwhile
    const CommitNumber number = wharf::confirmed(parts_->region).commit;
    if (const std::optional<Place> place = place_of(number)) return *place;
    PROTOCOL(parts_->region, wharf::confirmed(parts_->region).commit != number);
  }
}

CommitNumber Replica::settle_confirmed() {
  if (durable() < parts_->node.released.point().commit) parts_->recorder.sync();
  return wharf::confirmed(parts_->region).commit;
}

Place Replica::kept() {
  return parts_->fresh_commits().kept();
}

std::optional<Place> Replica::place_of(CommitNumber number) {
  const std::optional<LoggedCommit> commit = parts_->fresh_commits().find(number);
  return commit ? std::optional(commit->place) : std::nullopt;
}

std::optional<LogPosition> Replica::end_of(CommitNumber number) {
  return parts_->fresh_commits().end_of(number);
}

Holds Replica::holds(const Place& place) {
  if (const std::optional<Place> own = place_of(place.number)) return own == place ? Holds::yes : Holds::no;
  return place.number < kept().number ? Holds::too_old : Holds::no;
}

std::vector<Shipped> Replica::read_commits(CommitNumber after, size_t bytes_max) {
  CommitLog& commits = parts_->fresh_commits();
  const CommitNumber confirmed_to = wharf::confirmed(parts_->region).commit;
  std::vector<Shipped> shipped;
  size_t bytes = 0;
  commits.for_each_after(after, [&](const Place& parent, const LoggedCommit& commit, ByteSpan record) {
    Shipped next = ship(record, parent, commit.place.number <= confirmed_to);
    bytes += next.bytes.size();
    if (bytes > bytes_max && !shipped.empty()) return false;
    shipped.push_back(std::move(next));
    return true;
  });
  if (!shipped.empty()) trace(parts_->region, "shipped", shipped.back().place.number);
  return shipped;
}

void Replica::append(std::span<const Shipped> commits) {
  Parts& parts = *parts_;
  parts.end_tenure();
  parts.require(!is_copying(), "takes no commits until its copy has ended");
  if (!commits.empty()) trace(parts.region, "received", commits.back().place.number);
  parts.arrivals.clear();
  parts.entries.clear();
  Place parent = last();
  uint64_t bytes = 0;
  for (const Shipped& commit : commits) {
    parent = parts.arrivals.emplace_back(unpack(parts.region, commit, parent, parts.entries)).place;
    bytes += commit.bytes.size();
  }
  if (!commits.empty()) parts.notice_reused_numbers(commits.front().place);
  parts.recorder.committer().throttle_relay(bytes, parts.handle.deadline());

  const ScopeExit flush([&]() noexcept { parts.flush_later(); });
  const Arrival* arrival = nullptr;
  const Recorder::Build build = [&](Draft& draft) {
    draft.adopt(std::span(parts.entries).subspan(arrival->first_entry, arrival->entry_count));
    // It may be an erase that took from its primary's reserve, and nothing is answered until most voters have it.
    if (arrival->by_quorum && !arrival->is_confirmed) parts.recorder.committer().let_use_reserve();
  };
  const NodeEdit edit = [&](NodeStep& step) {
    const Place& place = arrival->place;
    const NodeSettings own = step.trailer.node.settings;
    step.number = place.number;
    step.clock = arrival->clock;
    step.trailer.node =
        standby_record(place.term, place.digest, arrival->by_quorum || own.has(NodeSettings::by_quorum));
    step.trailer.node.settings.keep_kib = own.keep_kib;
    if (!arrival->is_confirmed) return;
    step.trailer.confirmed = place.number;
    step.trailer.node.settings.flags |= NodeSettings::releases;
  };
  // The commit fitted its primary's record, so the excess is links to pages that a checkpoint would have passed.
  bool has_checkpointed = false;
  const std::function<void()> shrink = [&] {
    if (std::exchange(has_checkpointed, true)) {
      fail(Errc::limit_exceeded, parts.handle.path(), "cannot hold commit ", arrival->place.number,
           " in one record; give it as many Geometry::index_buckets as the primary has");
    }
    parts.handle.checkpoint(parts.handle.deadline());
  };
  for (const Arrival& next : parts.arrivals) {
    arrival = &next;
    has_checkpointed = false;
    parts.recorder.commit(build, edit, shrink);
  }
  trace(parts.region, "appended", parent.number);
}

void Replica::undo_to(CommitNumber number) {
  parts_->require(!is_copying(), "has no commits until its copy has ended");
  parts_->rewrite([&] { parts_->rewriter.undo_to(number); });
}

void Replica::begin_copy() {
  parts_->rewrite([&] { parts_->rewriter.begin_copy(); });
}

bool Replica::is_copying() const {
  return parts_->is_copying();
}

void Replica::put_pages(std::span<const PageBody> pages) {
  parts_->require(is_copying(), "is taking no copy");
  parts_->recorder.committer().throttle_relay(pages.size() * parts_->handle.body_bytes(),
                                              parts_->handle.deadline());
  parts_->rewriter.put_pages(pages);
}

void Replica::end_copy(const Place& place) {
  parts_->require(is_copying(), "is taking no copy");
  parts_->rewrite([&] { parts_->rewriter.end_copy(place); });
}

void Replica::confirm(CommitNumber number) {
  Parts& parts = *parts_;
  if (!awaits_relay(parts.region) || is_copying()) return;
  if (number > parts.node.released.point().commit) {
    const std::optional<LoggedCommit> commit = parts.fresh_commits().find(number);
    // A fallback sender may have confirmed it since, and the log have moved on.
    parts.require(commit || number <= parts.node.released.point().commit,
                  "was told to confirm a commit that it does not have");
    if (commit) parts.node.released.raise({commit->end, number});
    reached("replica.released");
  } else {
    parts.log_confirmed();
  }
  announce_confirmed(parts.region);
}

Place Replica::begin_term(uint64_t term, Confirming confirming, std::string_view host_list) {
  Parts& parts = *parts_;
  const bool alone = confirming == Confirming::alone;
  parts.require(!is_copying(), "cannot lead until its copy has ended");
  parts.require(term > last().term, "has a commit of that epoch, or of a later one");
  if (!alone || !confirms_alone()) {
    allow_writes(false);
    parts.region->history.epoch.store(draw_epoch_tag());  // the last one's numbers may have been undone
  }

  parts.node.shown_before_copy.store(std::min(parts.node.shown_before_copy.load(), last().number));
  EpochOpener opener;
  const uint64_t digest = platform::random_u64();
  const auto edit = [&](NodeStep& step) {
    NodeRecord& node = step.trailer.node;
    const uint32_t way = alone ? NodeSettings::confirms_alone : NodeSettings::by_quorum;
    node = {term, digest, {NodeSettings::is_node | way, node.settings.keep_kib}};
  };
  const auto build = [&](Draft& draft) {
    if (!host_list.empty()) tree::write_host_list(draft, host_list);
    opener.finish_build(parts.recorder.committer());
  };
  parts.list_end = parts.recorder.commit(build, edit);
  const Place first{term, parts.recorder.committer().number(), digest};
  parts.flush_later();
  if (!alone) return first;
  open_as_primary();
  parts.recorder.sync();
  return first;
}

// A list that was ordered, and whose sync failed, must not be passed over: the next would be built without its change.
std::string Replica::host_list() {
  if (parts_->list_end > parts_->region->flush.durable.point().position) parts_->recorder.sync();
  const Handle::LanePtr lane = parts_->handle.lane();
  lane->pin(Start::durable);
  return tree::read_host_list(*lane);
}

void Replica::commit_host_list(std::string_view bytes) {
  Parts& parts = *parts_;
  parts.require(!has_quorum() && !is_copying(), "is no primary of lagging standbys");
  EpochOpener opener;
  const auto build = [&](Draft& draft) {
    tree::write_host_list(draft, bytes);
    opener.finish_build(parts.recorder.committer());
  };
  const uint64_t digest = platform::random_u64();
  parts.list_end = parts.recorder.commit(build, [&](NodeStep& step) { step.trailer.node.digest = digest; });
  parts.flush_later();
  parts.recorder.sync();
}

void Replica::allow_writes(bool allowed) {
  Parts& parts = *parts_;
  if (allowed) {
    parts.finish_what_was_begun();
    parts.require(!is_copying(), "takes no writes until its copy has ended");
    return parts.gate.allow();
  }
  parts.gate.ban();
  if (!confirms_alone()) return;
  parts.recorder.sync();  // a promotion may not be durable yet
  parts.recorder.change_durably([](NodeRecord& node) {
    node.settings.flags &= ~(NodeSettings::confirms_alone | NodeSettings::has_left);
  });
}

void Replica::hold_writes() {
  parts_->gate.hold();
}

bool Replica::takes_writes() const {
  return parts_->gate.is_open();
}

bool Replica::confirms_alone() const {
  return !awaits_relay(parts_->region);
}

void Replica::confirm_alone_again() {
  parts_->require(!has_quorum() && !is_copying(), "is no longer the primary that it was");
  if (confirms_alone()) return;
  parts_->recorder.change_durably(
      [](NodeRecord& node) { node.settings.flags |= NodeSettings::confirms_alone; });
  Bell(parts_->node.role_bell).ring();
}

NodeMode Replica::mode() const {
  return node_mode(parts_->region);
}

void Replica::open_as_primary() {
  parts_->open(Opened::as_primary);
}

platform::Nanos Replica::lease_end() const {
  return parts_->node.lease_end.load();
}

void Replica::set_lease_end(platform::Nanos uptime) {
  parts_->node.lease_end.store(uptime);
  if (is_opened(parts_->region, Opened::as_primary)) open_as_primary();  // which moves the onlookers' lock
}

// The ban comes first, since a gate that was never open would not end its tenure when the node follows another.
void Replica::shut_as_primary() {
  Parts& parts = *parts_;
  if (confirms_alone()) parts.gate.ban();
  parts.lock.drop(Opened::as_primary);
  reached("replica.shuts_session");
  const auto flag = static_cast<uint32_t>(Opened::as_primary);
  for (uint32_t old; ((old = parts.node.opened.load()) & flag) != 0;)
    parts.node.opened.compare_exchange(old, old & ~flag);
  fence_committers(parts.region);
  Bell(parts.node.role_bell).ring();
}

uint64_t Replica::term() const {
  return parts_->node.term.load().value;
}

bool Replica::is_opened_as_primary() const {
  return wharf::is_opened_as_primary(parts_->region);
}

void Replica::join_quorum() {
  allow_writes(false);
  if (has_quorum()) return;
  parts_->recorder.change_durably([](NodeRecord& node) { node.settings.flags |= NodeSettings::by_quorum; });
  ask_for_round(parts_->region);
}

bool Replica::has_quorum() const {
  return node_settings(parts_->region).has(NodeSettings::by_quorum);
}

void Replica::leave() {
  if (!confirms_alone()) begin_term(last().term + 1, Confirming::alone);
  const bool has_archive = !archive::read_statuses(parts_->handle.files().main().path()).empty();
  parts_->recorder.change_durably([&](NodeRecord& node) {
    node.settings = {node.settings.flags | NodeSettings::has_left, has_archive ? node.settings.keep_kib : 0};
  });
}

void Replica::set_log_keep_bytes(uint64_t bytes) {
  const uint32_t kib = NodeSettings::kib_for(bytes);
  if (kib == node_settings(parts_->region).keep_kib) return;
  parts_->recorder.sync();  // a promotion may not be durable yet
  parts_->recorder.change_durably([&](NodeRecord& node) { node.settings.keep_kib = kib; });
}

void Replica::hold_log_after(std::optional<CommitNumber> number) {
  Parts& parts = *parts_;
  parts.node.holder.store(parts.handle.incarnation());
  parts.node.held_from.store(number ? parts.fresh_commits().generation_after(*number) : 0);
}

uint64_t Replica::read_index() const {
  return parts_->node.read_index.load();
}

// The session is opened first, so that one who has had its round finds it open.
void Replica::release_reads(uint64_t read_index) {
  if (read_index != 0 && is_in_quorum(parts_->region)) parts_->open(Opened::in_quorum);
  if (parts_->node.released_read_index.raise(read_index)) Bell(parts_->node.readers_bell).ring();
}

void Replica::note_drained(uint64_t read_index) {
  parts_->node.drained_read_index.raise(read_index);
}

void Replica::note_primary(std::string_view address, CommitNumber confirmed_there) {
  NodeState& node = parts_->node;
  for (Counter& counter : node.primary_address) {
    uint64_t word = 0;
    address.remove_prefix(address.copy(reinterpret_cast<char*>(&word), sizeof word));
    counter.set(word);
  }
  node.primary_confirmed.set(confirmed_there);
  node.primary_heard_at.set(platform::now());
}

uint32_t Replica::await_news(uint32_t seen, platform::Nanos longest) const {
  const Bell bell(parts_->node.relay_bell);
  if (bell.signal() == seen) bell.wait(seen, longest);
  return bell.signal();
}

bool Replica::poll_news(const std::function<bool()>& has_input) {
  return parts_->lookout.poll(has_input);
}

}  // namespace wharf::replica
