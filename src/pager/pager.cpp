#include "pager/pager.h"

#include "pager/idle_pool.h"
#include "pager/lane.h"
#include "pager/stats.h"
#include "files/direct_pages.h"

namespace wharf {
namespace {

constexpr size_t idle_lanes_max = 64;

}  // namespace

struct Pager::State {
  State(const std::string& path, const Options& options)
      : session(path, options), upkeep(session), deferred_flusher([this] { return flush_deferred(); }) {}

  std::unique_ptr<Lane> take_lane() {
    if (std::unique_ptr<Lane> lane = idle_lanes.take()) return lane;
    return std::make_unique<SlotLane>(session, upkeep);
  }

  std::optional<platform::Nanos> flush_deferred() {
    const Position wanted = deferred.load();
    if (wanted <= session.region()->durable.load()) return std::nullopt;
    if (!flusher) flusher.emplace(session.log(), flush_slot.emplace(session.region()));
    // A close that gave up here would lose commits, and could tell nobody. The wait ends all the same: a
    // flusher that stalls is replaced within a second.
    flusher->await(wanted, Deadline(Deadline::forever));
    return 0;
  }

  Session session;
  LogKeeper upkeep;
  IdlePool<Lane> idle_lanes{idle_lanes_max};
  Atomic<Position> deferred{};
  std::optional<OwnSlot> flush_slot;
  std::optional<Flusher> flusher;
  Worker deferred_flusher;
};

Pager::Pager(const std::string& path, const Options& options)
    : state_(std::make_unique<State>(path, options)) {
  lane();  // a handle always has a slot, so that it counts against the limit and shows in reports
}

Pager::~Pager() {
  const Deadline limit = deadline();
  state_->deferred_flusher.stop();
  try {
    state_->flush_deferred();
    state_->idle_lanes.close();
    state_->upkeep.close(limit);
  } catch (...) {  // NOLINT(bugprone-empty-catch)
    // Nothing is lost: the main file stays marked in use, and the next opener recovers from the log.
  }
}

void Pager::ReturnLane::operator()(Lane* lane) const noexcept {
  lane->unpin();
  lane->end_exclusive();
  pager->state_->idle_lanes.put(std::unique_ptr<Lane>(lane), lane->slot());
}

Pager::LanePtr Pager::lane() {
  return {state_->take_lane().release(), ReturnLane{this}};
}

std::unique_ptr<Lane> Pager::cold_lane() {
  return std::make_unique<SlotLane>(state_->session, state_->upkeep);
}

std::unique_ptr<DirectPages> Pager::sink(Position reserved_at) {
  return std::make_unique<MainFilePages>(state_->session, reserved_at);
}

const std::string& Pager::path() const {
  return state_->session.path();
}

const Options& Pager::options() const {
  return state_->session.options();
}

void Pager::check_writable() const {
  state_->session.check_writable();
}

uint32_t Pager::body_bytes() const {
  return state_->session.page_bytes() - sizeof(PageHeader);
}

uint32_t Pager::commit_pages_max() const {
  return state_->session.commit_pages_max();
}

Deadline Pager::deadline() const {
  return state_->session.deadline();
}

Position Pager::ordered() const {
  const Region& region = state_->session.region();
  const Position position = region->indexed.load();
  region.check_quickly();
  return position;
}

// It is also asked after a commit has been ordered, when an error would wrongly mean "not committed".
Position Pager::durable() const {
  const Region& region = state_->session.region();
  const Position position = region->durable.load();
  return region.spoiled() ? 0 : position;
}

void Pager::confirm_durable() const {
  state_->session.confirm_durable();
}

void Pager::flush_in_background(Position position) {
  if (state_->deferred.raise(position)) state_->deferred_flusher.nudge();
}

void Pager::await_commit_after(Position position, platform::Nanos longest) {
  state_->session.region().check_quickly();
  await_flush_past(state_->session.region(), position, longest);
}

void Pager::checkpoint(const Deadline& deadline) {
  check_writable();
  state_->upkeep.checkpoint(deadline);
}

const Session& Pager::session() const {
  return state_->session;
}

Incarnation Pager::incarnation() const {
  return state_->session.region().incarnation();
}

bool Pager::alive(Incarnation incarnation) const {
  return state_->session.region().alive(incarnation);
}

MutableBytes Pager::upper_area() const {
  return state_->session.region().upper_area();
}

Stats Pager::stats() const {
  return report_stats(state_->session);
}

std::vector<Attachment> Pager::attachments() const {
  return report_attachments(state_->session);
}

}  // namespace wharf
