#include "pager/pager.h"

#include "attach/session.h"
#include "files/direct_pages.h"
#include "pager/idle_pool.h"
#include "pager/stats.h"

namespace wharf {
namespace {

constexpr size_t idle_lanes_max = 64;

}  // namespace

struct Pager::State {
  State(const std::string& path, const Options& options)
      : session(path, options),
        keeper(session.log(), session.files(), options.timeout.count()),
        deferred_flusher([this] { return flush_deferred(); }) {}

  std::unique_ptr<Lane> new_lane() {
    return std::make_unique<Lane>(session.log(), session.files(), session.marks(), keeper,
                                  session.options().geometry.cache_pages);
  }

  std::unique_ptr<Lane> take_lane() {
    if (std::unique_ptr<Lane> lane = idle_lanes.take()) return lane;
    return new_lane();
  }

  std::optional<platform::Nanos> flush_deferred() {
    const LogPosition wanted = deferred.load();
    if (wanted <= session.region()->flush.durable.load()) return std::nullopt;
    if (!flusher) flusher.emplace(session.log(), flush_slot.emplace(session.region()));
    // A close that gave up here would lose commits, and could tell nobody. The wait ends all the same: a
    // flusher that stalls is replaced within a second.
    flusher->await(wanted, Deadline(Deadline::forever));
    return 0;
  }

  Session session;
  LogKeeper keeper;
  IdlePool<Lane> idle_lanes{idle_lanes_max};
  Atomic<LogPosition> deferred{};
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
    state_->session.close(state_->keeper, limit);
  } catch (...) {  // NOLINT(bugprone-empty-catch)
    // Nothing is lost: the main file stays marked in use, and the next opener recovers from the log.
  }
}

void Pager::ReturnLane::operator()(Lane* lane) const noexcept {
  lane->unpin();
  lane->committer().end_exclusive();
  pager->state_->idle_lanes.put(std::unique_ptr<Lane>(lane), lane->slot());
}

Pager::LanePtr Pager::lane() {
  return {state_->take_lane().release(), ReturnLane{this}};
}

std::unique_ptr<Lane> Pager::cold_lane() {
  return state_->new_lane();
}

std::unique_ptr<DirectPages> Pager::direct_pages(LogPosition reserved_at) {
  return std::make_unique<MainFilePages>(files(), log().region().page_bytes(), reserved_at);
}

const std::string& Pager::path() const {
  return files().path();
}

const Options& Pager::options() const {
  return state_->session.options();
}

void Pager::check_writable() const {
  if (options().read_only) fail_read_only(path());
}

uint32_t Pager::body_bytes() const {
  return log().region().page_bytes() - sizeof(PageHeader);
}

uint32_t Pager::commit_pages_max() const {
  return wharf::commit_pages_max(log().region());
}

Deadline Pager::deadline() const {
  return state_->session.deadline();
}

LogPosition Pager::ordered() const {
  const Region& region = log().region();
  const LogPosition position = region->log.indexed.load();
  region.check_quickly();
  return position;
}

// It is also asked after a commit has been ordered, when an error would wrongly mean "not committed".
LogPosition Pager::durable() const {
  const Region& region = log().region();
  const LogPosition position = region->flush.durable.load();
  return region.spoiled() ? no_position : position;
}

void Pager::confirm_durable() const {
  if (Marks* marks = state_->session.marks()) marks->after_flush();
}

void Pager::flush_in_background(LogPosition position) {
  if (state_->deferred.raise(position)) state_->deferred_flusher.nudge();
}

void Pager::await_commit_after(LogPosition position, platform::Nanos longest) {
  log().region().check_quickly();
  await_flush_past(log().region(), position, longest);
}

void Pager::checkpoint(const Deadline& deadline) {
  check_writable();
  state_->keeper.checkpoint(deadline);
}

const Log& Pager::log() const {
  return state_->session.log();
}

const FileSet& Pager::files() const {
  return state_->session.files();
}

bool Pager::has_snapshot_before(LogPosition position) const {
  bool found = false;
  log().region().for_each_live(
      &Slot::snapshot, [&](LogPosition snapshot) { return snapshot < position; },
      [&](LogPosition, const Slot&) { found = true; });
  return found;
}

// The horizon is read first: a checkpointer that announces later has none of those pages to write, or fails
// its recheck.
bool Pager::checkpoints_are_done_with(PageRun pages) const {
  try {
    PageBuilder builder(log(), files());
    for (const auto& [id, position] : builder.carried(log().reset().horizon())) {
      if (pages.overlaps({id, 1})) return false;
    }
  } catch (const Overtaken&) {
    return false;
  }
  return !any_announced(log().region(), pages);
}

void Pager::distrust_caches_below(LogPosition position) {
  PageBuilder::distrust_caches_below(log().region(), position);
}

Incarnation Pager::incarnation() const {
  return log().region().incarnation();
}

bool Pager::alive(Incarnation incarnation) const {
  return log().region().alive(incarnation);
}

MutableBytes Pager::upper_area() const {
  return log().region().upper_area();
}

Stats Pager::stats() const {
  return report_stats(log(), files());
}

std::vector<Attachment> Pager::attachments() const {
  return report_attachments(log().region());
}

}  // namespace wharf
