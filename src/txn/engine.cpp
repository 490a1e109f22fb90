#include "txn/engine.h"

#include "base/hooks.h"
#include "shared/confirmed.h"
#include "txn/disclosure.h"
#include "txn/forward/sender.h"

namespace wharf::txn {
namespace {

constexpr size_t idle_workspaces_max = 256;
constexpr size_t beats_bytes = 64;
// A new handle's first read often meets a live writer's flush, which a short timeout should not turn into a failure.
// A flusher that stalls is replaced within this time.
constexpr platform::Nanos first_read_patience_min = platform::second;

// This process may be unable to write the log, as under a limit on the size of files, while the committer can.
bool is_flushed_by_another(Handle& handle, LogPosition position, const Deadline& deadline) {
  for (LogPosition durable = handle.confirmed(); durable < position; durable = handle.confirmed()) {
    if (deadline.passed()) return false;
    reached("txn.leaves_flush_to_another");
    handle.await_commit_after(durable, deadline.left());
  }
  return true;
}

}  // namespace

// The upper area holds the count of cleanup's chunks, in a cache line of its own, and then the claims.
Engine::Engine(const Location& location, const Options& options)
    : handle_(location, options),
      file_identity_(Location::fingerprint(handle_.files().main_reader())),
      claims_(handle_, handle_.upper_area().subspan(beats_bytes)),
      cleanup_(handle_, *reinterpret_cast<platform::Counter*>(handle_.upper_area().data())),
      idle_(idle_workspaces_max, handle_.errors()) {
  handle_.start_tending();
}

Engine::~Engine() {
  delete spare_.load();
}

void Engine::ReturnWorkspace::operator()(Workspace* workspace) const noexcept {
  workspace->stopwatch().stop();
  workspace->end();
  const Lane& lane = workspace->lane();
  if (!lane.has_large_buffer() && engine->idle_.try_seat(workspace, lane.slot())) return;
  if (lane.slot() >= limits::slots_max) return delete workspace;  // it has moved to a brief lane
  if (engine->spare_.compare_exchange(nullptr, workspace)) return;
  engine->idle_.put(std::unique_ptr<Workspace>(workspace), lane.slot(), lane.has_large_buffer());
}

Engine::WorkspacePtr Engine::workspace() {
  WorkspacePtr taken = idle_workspace();
  taken->lane().committer().begin_work();
  return taken;
}

Engine::WorkspacePtr Engine::idle_workspace() {
  if (std::unique_ptr<Workspace> own = idle_.take_from_own_seat()) return {own.release(), {this}};
  Workspace* spare = spare_.load();
  if (spare != nullptr && spare_.compare_exchange(spare, nullptr)) return {spare, {this}};
  if (std::unique_ptr<Workspace> idle = idle_.take()) return {idle.release(), {this}};
  return {std::make_unique<Workspace>(handle_, spare_buffers_).release(), {this}};
}

// A standby keeps its tenure as it becomes the primary, so the gate must be seen open after the tenure is noted.
Engine::WorkspacePtr Engine::workspace_for_writing() {
  handle_.check_has_write_access();
  WorkspacePtr result = workspace();
  handle_.check_writable();
  return result;
}

// An exclusive transaction's round comes before its gate, so that nobody else waits for that.
Engine::WorkspacePtr Engine::begin(Mode mode, Fresh fresh, const ExclusiveOptions* options) {
  // After outcome_unknown a plain snapshot is taken as the last word, even if it would otherwise be local.
  const std::optional<Outcomes::Doubts> doubts =
      fresh >= Fresh::usual && mode != Mode::exclusive ? handle_.outcomes().unsettled_doubts() : std::nullopt;
  const bool forwards =
      is_in_quorum(handle_.log().region()) && forward::Outbox::exists(handle_.log().region());
  const bool is_in_doubt = doubts || (forwards && forward::has_own_orphans(handle_.log().region()));
  if (fresh == Fresh::usual)
    fresh = handle_.options().local_reads && !is_in_doubt ? Fresh::local : Fresh::latest;
  WorkspacePtr result = mode == Mode::reading ? nullptr : workspace_for_writing();
  const auto take_snapshot = [&] {
    pin_fresh(handle_, fresh, [&]() -> Lane& {
      if (!result) result = workspace();
      // After the round, since a new session has no outbox until its relay has heard from the cluster.
      if (fresh >= Fresh::latest) forward::settle_orphans(handle_);
      handle_.before_transaction();
      mode == Mode::exclusive ? pin_exclusively(*result, *options) : pin(*result, mode, fresh);
      return result->lane();
    });
  };
  if (mode == Mode::reading) {
    // That error says that a commit in doubt was undone during the wait for it.
    while (caught(take_snapshot, Errc::not_primary)) result.reset();
  } else {
    take_snapshot();
    result->note_latest();
  }
  if (mode != Mode::exclusive && fresh >= Fresh::latest) {
    check_files_hold_doubts(fresh == Fresh::settled ? result->position() : no_position);
    check_doubts_are_recoverable(*result);
  }
  if (doubts) handle_.outcomes().note_settled(*doubts);
  return result;
}

// Pins after the commits in doubt.
void Engine::pin(Workspace& workspace, Mode mode, Fresh fresh) {
  const Region& region = handle_.log().region();
  // On a node that is cut off they stay in doubt.
  if (fresh <= Fresh::local && awaits_relay(region)) return workspace.begin(mode, Start::durable);
  const bool sees_deferred = fresh == Fresh::with_deferred && has_deferred();
  const Start start = sees_deferred ? Start::ordered : Start::durable;
  // A round has settled all that is ordered, and an onlooker sees a commit as soon as it is in the log's file.
  const bool settles_all = fresh == Fresh::settled && !awaits_relay(region) && !handle_.log().is_followed();
  const LogPosition at_least = settles_all ? region->log.head.key() : no_position;
  const Disclosure disclosure(region);
  const LogPosition orphaned = handle_.outcomes().must_see();
  const LogPosition must_see = std::max({orphaned, disclosure.must_see(), at_least});
  const LogPosition confirmed = start == Start::durable ? last_position : handle_.confirmed();
  workspace.begin(mode, start);
  if (must_see > std::min(workspace.position(), confirmed)) {
    reached("txn.settles_orphans");
    if (must_see > std::max(orphaned, at_least)) disclosure.note_wait();
    const Deadline deadline = handle_.deadline();
    const platform::Nanos least =
        must_see == handle_.outcomes().ordered_at_open() ? first_read_patience_min : 0;
    const Deadline step = deadline.for_step(std::max(deadline.left(), least));
    const std::optional<Error> error =
        caught([&] { settle_read(handle_, &workspace.lane().committer(), must_see, step); }, Errc::io,
               Errc::no_space);
    if (error && !is_flushed_by_another(handle_, must_see, Deadline(least))) throw Error(*error);
    workspace.begin(mode, start);
  }
}

// A read is taken as the last word on a commit in doubt, so it must not show one that the next open would not find.
void Engine::check_files_hold_doubts(LogPosition settled) {
  const Region& region = handle_.log().region();
  if (region->marks.doubted_from.load() == no_position) return;
  const LogPosition in_doubt = std::max(settled, handle_.outcomes().must_see());
  if (const auto error =
          caught([&] { check_files_hold(region, handle_.files(), in_doubt); }, Errc::incompatible)) {
    fail(Errc::incompatible, handle_.path(), "has commits in doubt that a later open may not find (",
         error->what(), "); to save its rows, take a backup or ask for a local read");
  }
}

// Nor may it show one that no recovery would reach.
void Engine::check_doubts_are_recoverable(Workspace& workspace) {
  const Log& log = handle_.log();
  if (!log.reset().has_damage()) return;
  const LogPosition in_doubt = std::min(log.region()->flush.orphaned.load(), handle_.outcomes().must_see());
  if (!log.reset().is_behind_damage(in_doubt)) return;
  const std::optional<Error> damage = log.find_damage();
  if (!damage) return;
  handle_.errors().attempt("checkpoint.background", [&] { await_read_durable(workspace.lane(), in_doubt); });
  if (!log.reset().is_behind_damage(in_doubt)) return;
  fail(damage->code(), handle_.path(), "has commits in doubt that no recovery would reach (", damage->what(),
       "); to save its rows, take a backup or ask for a local read");
}

void Engine::pin_exclusively(Workspace& workspace, const ExclusiveOptions& options) {
  const Deadline usual = handle_.deadline();
  Deadline deadline = options.timeout ? usual.for_step(options.timeout->count()) : usual;
  if (options.more_time) deadline.extend_by(options.more_time);
  diag::Stopwatch& stopwatch = workspace.stopwatch();
  stopwatch.begin_attempt(platform::now());
  stopwatch.enter(diag::Phase::exclusive);
  // It may write any key, and cannot give way later: nobody else can commit until it ends.
  claims().await_elders(nullptr, {.began_at = handle_.ordered()}, deadline, stopwatch);
  workspace.lane().committer().begin_exclusive(deadline, options.tentative, options.passes_tentative);
  workspace.begin(Mode::exclusive, Start::ordered);
  stopwatch.note_exclusive();
  if (!options.tentative) Disclosure(handle_.log().region()).withdraw();
  if (options.sees == Sees::durable ||
      (options.sees == Sees::ordered_for_all && (options.tentative || !try_disclose(workspace))))
    settle_read(handle_, &workspace.lane().committer(), workspace.position(), usual);
}

// A node's confirmations may be taken back, and commits in doubt must be settled.
bool Engine::try_disclose(Workspace& workspace) {
  const LogPosition confirmed = handle_.confirmed();
  const Region& region = handle_.log().region();
  return workspace.position() > confirmed && !is_of_cluster(region) &&
         handle_.outcomes().must_see() <= confirmed &&
         workspace.lane().unchanged_since(tree::root_page, confirmed) &&
         Disclosure(region).try_disclose(workspace.position());
}

void check_position(const Handle& handle, LogPosition position) {
  handle.log().catch_up();
  if (position <= handle.ordered()) return;
  fail(Errc::invalid_argument, handle.path(), "no commit has position ", position,
       "; use a ticket or a position that this database gave out");
}

}  // namespace wharf::txn
