// Opening and closing a handle's engine, in each process that uses it.
#include "api/state.h"

#include "base/hooks.h"
#include "files/side_names.h"
#include "handle/settle.h"
#include "platform/faults.h"
#include "platform/liveness_futex.h"
#include "platform/output.h"
#include "platform/per_thread.h"
#include "shared/dying.h"

namespace wharf {
namespace {

// What became of an engine, once its last reference has gone.
struct Ending {
  Handle::CloseFailure failure;
  platform::Atomic<uint32_t> is_over{};
};

std::unique_ptr<txn::Engine> open_in_child(Location home, Options options, uint32_t parent) {
  try {
    return std::make_unique<txn::Engine>(home, options);
  } catch (const Error& error) {
    if (error.code() == Errc::not_found) {
      if (const auto deleted = platform::find_deleted_database(home.path, home.only.value().first, parent)) {
        home.path = *deleted;
        options.read_only = true;
        return std::make_unique<txn::Engine>(home, options);
      }
    }
    throw Error(error.code(),
                concat(error.what(), " (a forked child must open the database again for itself)"));
  }
}

// What a close reports if `settle` fails.
Handle::CloseFailure failure_of(const auto& settle) {
  try {
    settle();
    return {};
  } catch (const std::exception&) {
    return {std::current_exception(), false};
  }
}

std::optional<Ticket> last_unacknowledged(txn::Engine& engine) {
  return engine.handle().outcomes().last_unacknowledged();
}

// The locks of a process outlast its ties to its children, and a close would take them for a live user's.
void await_death(const Handle& handle, Incarnation opener) {
  std::ignore = outwait_the_dying([&] {
    if (!handle.alive(opener)) return false;
    reached("close.waits_for_the_opener");
    return true;
  });
}

// If an ancestor's session ended with deferred commits, a later ticket of the handle would vouch for them. Returns whether
// it did. A forgotten ticket counts too, since a history that has forgotten any epoch cannot tell it from a lost one.
bool inherit_loss(Handle& handle, Handle& ancestor) {
  if (handle.log().is_followed() || handle.log().region().is_of_session(ancestor.incarnation())) return false;
  const Ticket last = ancestor.outcomes().last_ticket();
  if (!caught([&] { handle.find(last); }, Errc::outcome_unknown)) return false;
  handle.outcomes().deferrals().add_lost(last);
  return true;
}

void report(const std::string& path, const Handle::CloseFailure& failure) {
  if (!failure.cause) return;
  try {
    std::rethrow_exception(failure.cause);
  } catch (const std::exception& error) {
    if (!failure.flushed)
      fail(Errc::outcome_unknown, path, "was closed, but its deferred commits may be lost (", error.what(),
           ")");
    const auto* ours = dynamic_cast<const Error*>(&error);
    if (ours == nullptr) throw;
    // The message of a wait that was given up advises trying again.
    const bool ran_out_of_time =
        ours->code() == Errc::interrupted || dynamic_cast<const TimedOut*>(ours) != nullptr;
    fail(ours->code(), path, "was closed, but still needs its log; keep ", path,
         "-commits with it until it has been opened and closed again (",
         ran_out_of_time ? "the last checkpoint timed out or was interrupted" : error.what(), ")");
  }
}

}  // namespace

struct Database::State::Attached {
  explicit Attached(std::unique_ptr<txn::Engine> opened)
      : engine(opened.release(), [ending = ending](txn::Engine* last) {
          if (last->inherited()) return;
          platform::expect_faults();
          last->handle().report_close_to(ending->failure);
          delete last;
          ending->is_over.store(1);
        }) {
    shares.for_each([&](EnginePtr& share) {
      struct alignas(128) Apart {
        EnginePtr engine;
      };
      share = EnginePtr(std::make_shared<Apart>(Apart{engine}), engine.get());
    });
  }

  platform::PerThread<EnginePtr>
      shares;  // of the engine, each with a count of its own for transactions to raise
  std::shared_ptr<Ending> ending = std::make_shared<Ending>();
  EnginePtr engine;
  int process = platform::process_id();
  uint32_t process_namespace = platform::process_namespace();
  const Attached* forked_from = nullptr;
  std::vector<const txn::Engine*> losers;  // the ancestors whose loss it inherited

  // Whether it, or one that it was forked from, has asked about the ticket that that ancestor lost.
  bool was_told_about(const txn::Engine* ancestor) const {
    if (std::ranges::count(losers, ancestor) != 0)
      return !engine->handle().outcomes().deferrals().has_untold_loss();
    return forked_from != nullptr && forked_from->was_told_about(ancestor);
  }

  // Only a hint. With no "/proc", a new namespace shows only in its first process, which sees no parent.
  bool has_ended() const {
    const uint32_t ours = platform::process_namespace();
    const bool sees_it = ours == process_namespace || (ours == 0 && platform::parent_process_id() != 0);
    return sees_it && !platform::is_running(process);
  }

  // Of that one and its ancestors.
  static std::vector<txn::Engine*> with_unconfirmed_commits(const Attached* each) {
    std::vector<txn::Engine*> found;
    for (; each != nullptr; each = each->forked_from) {
      if (last_unacknowledged(*each->engine)) found.push_back(each->engine.get());
    }
    return found;
  }
};

Database::State::State(const Location& location, const Options& options)
    : home_(location), reopen_options_(options) {
  if (options.label.size() > limits::label_bytes_max) {
    fail(Errc::limit_exceeded, location.path, "a label of ", options.label.size(),
         " bytes is over the limit of ", limits::label_bytes_max, "; use a shorter one");
  }
  auto engine = std::make_unique<txn::Engine>(location, options);
  home_ = Location(engine->handle().files().main());
  home_.path = platform::keep_across_forks(home_.path);
  reopen_options_.create = false;
  attached_.store(new Attached(std::move(engine)));
}

Database Database::State::open_by_name(const std::string& path, const Options& options) {
  const auto state = std::make_shared<State>(path, options);
  try {
    platform::check_links(path, state->home_.path);
  } catch (const Error& error) {
    state->doubt_about_links_ = error;
  }
  return Database(state);
}

void Database::State::check_may_be_backed_up(const Database& database) {
  if (const std::optional<Error>& doubt = database.state_->doubt_about_links_)
    throw Error(doubt->code(), concat(doubt->what(), " (for a backup, open the database again)"));
}

Database::State::~State() {
  unrecorded("a child that cannot attach has no shared memory", [&] { adopt_if_orphaned(); });
  delete attached_.load();
}

// A process that has ended, as in daemon(3), has left its close to the child. That takes an engine, whose close finds
// out who is last. A parent that lives closes for itself, so a worker's close costs nothing and cannot fail. Of an
// earlier ancestor there is only a hint, so the locks have the last word on one that has deferred commits.
Handle::CloseFailure Database::State::adopt_if_orphaned() {
  const Attached* opener = attached_.load();
  const bool is_unused = opener->engine->inherited();
  if (!is_unused) opener = opener->forked_from;
  if (opener == nullptr || std::exchange(is_ending_, true) ||
      platform::parent_process_id() == opener->process)
    return {};
  std::vector<txn::Engine*> ended;
  for (; opener != nullptr && opener->has_ended(); opener = opener->forked_from)
    ended.push_back(opener->engine.get());
  const bool has_deferred =
      std::ranges::any_of(ended, [](txn::Engine* left) { return last_unacknowledged(*left).has_value(); });
  const std::vector<txn::Engine*> unsure = Attached::with_unconfirmed_commits(opener);
  try {
    const platform::Path log = log_path(platform::resolve_path(home_.path));
    if (is_unused && !has_deferred && unsure.empty() && !platform::File::open(log, platform::Access::read))
      return {};
    Handle& handle = engine()->handle();
    for (txn::Engine* left : ended) await_death(handle, left->handle().incarnation());
    for (txn::Engine* other : unsure) {
      if (!handle.log().is_followed() && !handle.alive(other->handle().incarnation())) ended.push_back(other);
    }
    for (txn::Engine* left : ended) {
      const std::optional<Ticket> last = last_unacknowledged(*left);
      if (!last) continue;
      if (Handle::CloseFailure failure = failure_of([&] { settle_ticket(handle, *last); }); failure.cause)
        return failure;
    }
    return {};
  } catch (const Error& error) {
    // A reader with no write access never closes the file.
    if (ended.empty() || !is_unused || (error.code() == Errc::read_only && reopen_options_.read_only))
      return {};
    return {std::current_exception(), !has_deferred};
  }
}

// It takes no lock, since one might have been held by another thread at the fork. Another may still be looking
// at what it replaces, so that stays.
const EnginePtr& Database::State::engine() {
  platform::expect_faults();
  Attached* current = attached_.load();
  if (!current->engine->inherited()) return current->shares.own();
  auto fresh = std::make_unique<Attached>(open_in_child(home_, reopen_options_, current->process));
  fresh->forked_from = current;
  for (txn::Engine* left : Attached::with_unconfirmed_commits(current)) {
    if (!current->was_told_about(left) && inherit_loss(fresh->engine->handle(), left->handle()))
      fresh->losers.push_back(left);
  }
  return (attached_.compare_exchange(current, fresh.get()) ? fresh.release() : attached_.load())
      ->shares.own();
}

// Of several threads that close their copies at once, the one that ends the engine is sure to report it.
void Database::State::close(std::shared_ptr<State> state) {
  if (!state) return;
  const std::string path = state->home_.path;
  const Handle::CloseFailure adoption =
      state.use_count() == 1 ? state->adopt_if_orphaned() : Handle::CloseFailure{};
  EnginePtr engine = state->attached_.load()->engine;
  const std::shared_ptr<Ending> ending = state->attached_.load()->ending;
  if (engine->inherited()) return report(path, adoption);
  platform::expect_faults();
  state.reset();
  Handle::CloseFailure flush;
  if (engine.use_count() != 1) {
    flush = failure_of([&] {
      const Deadline deadline = engine->handle().deadline();
      flush_deferred(engine->handle(), deadline);
      acknowledge_deferred(engine->handle(), deadline);
    });
  }
  engine.reset();
  report(path, adoption);
  report(path, ending->is_over.load() != 0 ? ending->failure : flush);
}

}  // namespace wharf
