#include "archive/archiver.h"

#include <thread>

#include "api/state.h"
#include "archive/base_writer.h"
#include "archive/gaps.h"
#include "archive/periods.h"
#include "archive/upkeep.h"
#include "base/scope_exit.h"
#include "formats/points.h"
#include "terminal.h"

namespace wharf::archive {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint64_t log_bytes_for_base_min = 64 << 20;
constexpr std::chrono::milliseconds upkeep_gap = 1h;
constexpr std::chrono::milliseconds retry_gap_max = 1min;
constexpr uint64_t rounds_between_looks_at_base = 10;
constexpr std::chrono::milliseconds nap = 50ms;

Database open_existing(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path))
    fail(Errc::not_found, path.string(),
         "there is no such database; check the path, or first run the program that creates it");
  return Database::open(path, {.create = false, .local_reads = true});
}

}  // namespace

Archiver::Archiver(ArchiverOptions options)
    : options_(std::move(options)),
      database_(open_existing(options_.database)),
      handle_(Database::State::engine_behind(database_).handle()),
      store_(open_store({options_.store.place, options_.store.endpoint, &handle_.files().main(),
                         options_.store.interrupted, options_.store.public_key_file})),
      streamer_(handle_, *store_, std::chrono::nanoseconds(options_.interval).count(), options_.find_yield,
                options_.has_another_key),
      status_file_(handle_.files().main()),
      status_{.place = store_->full_name()} {
  for (const Status& earlier : read_statuses(handle_.files().main().path())) {
    if (earlier.place == status_.place) status_ = earlier;
  }
}

// A place that cannot be reached passes, so that the database keeps its log for it.
void Archiver::check_place() {
  unrecorded(
      "the first round meets it again", [&] { admit(*store_, handle_); }, Errc::io);
}

void Archiver::run() {
  clock_watch_.emplace();
  options_.log(concat("archiving ", handle_.path(), " to ", store_->place()));
  attempt(reporting, [&] {
    status_file_.write(status_);
    // Releases before 0.7 left a bucket's server out of its status.
    if (status_.place != store_->place()) remove_statuses(handle_.files().main().path(), store_->place());
  });
  std::jthread maintenance(std::bind_front(&Archiver::tend, this));
  for (Clock::time_point due; !options_.store.interrupted();
       std::this_thread::sleep_until(std::min(due, Clock::now() + nap))) {
    const Clock::time_point began = Clock::now();
    if (!is_round_wanted_.exchange(false) && began < due) continue;
    if (!handle_.files().main().has_its_name())
      fail(Errc::io, handle_.path(), "was moved or deleted, so its archiver stops");
    attempt(streaming, [&] { stream(false); });
    report();
    due = began + options_.interval / (streamer_.is_leaving_it_to_another() ? 4 : 1);
  }
  maintenance = {};
  const bool has_all = attempt(streaming, [&] { stream(true); });
  report();
  if (!has_all && !node_settings(handle_.log().region()).is_member())
    fail(Errc::io, store_->place(), "lacks the last commits; start the archiver again");
}

Moment Archiver::take_base_now() {
  admit(*store_, handle_);
  attempt(reporting, [&] { status_file_.write(status_); });
  // One base is no reason to change how much an archiver has asked to be kept.
  if (const uint64_t kib = node_settings(handle_.log().region()).keep_kib; kib != 0)
    options_.log_keep_bytes = kib << 10;
  stream(true);
  surveyed_moves_ = moves_;
  const Moment last =
      take_base(options_.store.interrupted, [&] { attempt(streaming, [&] { stream(true); }); });
  stream(true);
  report();
  return last;
}

// Only an archiver's start may lower the size, so of several archivers the one that asks for most has its way.
void Archiver::keep_log() {
  const uint64_t bytes = std::max<uint64_t>(
      options_.log_keep_bytes.value_or(replica::usual_log_keep_bytes(handle_, replica::KeptFor::archive)), 1);
  if (!has_set_kept_log_ || node_settings(handle_.log().region()).keep_kib < NodeSettings::kib_for(bytes))
    replica::keep_log_of_lone(handle_, bytes);
  has_set_kept_log_ = true;
}

void Archiver::stream(bool insists) {
  keep_log();
  streamer_.set_holds_log(!options_.log_keep_bytes);
  if (clock_watch_) streamer_.add_settings(clock_watch_->take_settings());
  bool has_succeeded = false;
  std::optional<Error> lack_of_room;
  const ScopeExit tell([&]() noexcept {
    const LogStreamer::News news = streamer_.take_news();
    const std::lock_guard lock(mutex_);
    if (news.has_left_gap) {
      options_.log(
          "the database's log does not go on from the archive's, so there is a gap until the next base");
      ++status_.figures.gaps;
    }
    head_ = streamer_.head();
    is_in_charge_ = has_succeeded && !streamer_.is_leaving_it_to_another();
    is_out_of_room_ = lack_of_room && streamer_.is_admitted();
    if (has_succeeded && !is_in_charge_)
      failures_[basing] = failures_[pruning] = "";  // they are another's jobs now
    moves_ += news.has_moved ? 1 : 0;
    if (news.has_moved) footing_ = {head_.base_time};
    footing_.log_bytes += news.bytes;
    status_.figures.bytes_written += news.bytes;
    ++rounds_;
    round_ended_.notify_all();
  });
  std::unique_lock lock(mutex_);
  const RecordTime base_time = footing_.time;
  lock.unlock();
  lack_of_room = caught([&] { streamer_.run_round(base_time, insists); }, Errc::no_space);
  if (lack_of_room) throw Error(*lack_of_room);
  has_succeeded = true;
}

void Archiver::tend(const std::stop_token& stop) {
  Clock::time_point survey_at, prune_at;
  std::chrono::milliseconds retry_gap{};
  std::optional<RecordTime> surveyed_base;
  for (uint64_t seen = 0, looks = 0;;) {
    std::unique_lock lock(mutex_);
    round_ended_.wait_for(lock, stop, retry_gap, [] { return false; });
    // Another archiver's new base may follow a gap that only this one can fill.
    const auto sees_new_base = [&] { return moves_ != surveyed_moves_ && head_.base_time != surveyed_base; };
    round_ended_.wait(
        lock, stop, [&] { return rounds_ != seen && (is_in_charge_ || is_out_of_room_ || sees_new_base()); });
    if (stop.stop_requested()) return;
    seen = rounds_;
    if (moves_ != surveyed_moves_) survey_at = {};
    const bool is_in_charge = is_in_charge_, may_prune = is_in_charge_ || is_out_of_room_;
    const RecordTime base_time = head_.base_time;
    lock.unlock();

    const bool is_sound = attempt(basing, [&] {
      if (Clock::now() >= survey_at || (++looks % rounds_between_looks_at_base == 0 && has_lost_footing())) {
        survey();
        surveyed_base = base_time;
        survey_at = Clock::now() + upkeep_gap;
      }
      if (is_in_charge && is_base_due())
        take_base([&] { return stop.stop_requested(); }, [&] { ask_for_round(stop); });
    });
    retry_gap = is_sound ? 0ms : std::min(retry_gap * 2 + options_.interval, retry_gap_max);
    if (!may_prune || !options_.keep || Clock::now() < prune_at) continue;
    const bool has_pruned = attempt(pruning, [&] { prune_old(); });
    prune_at = Clock::now() + std::min(std::max(*options_.keep / 16, options_.interval),
                                       has_pruned ? upkeep_gap : retry_gap_max);
  }
}

// It also finds that somebody has removed a base, or a part of the log after it.
void Archiver::survey() {
  std::unique_lock lock(mutex_);
  const Head head = head_;
  const uint64_t moves = moves_;
  lock.unlock();
  std::optional<Catalog> catalog(*store_);
  const uint64_t filled = fill_gaps(*catalog, handle_, head);
  if (filled != 0) {
    options_.log("filled a gap from the database's kept log");
    catalog.emplace(*store_);
  }
  const Path path = catalog->path_to(id_of(head.last));
  Footing footing;
  if (!path.bases.empty()) {
    const Base& base = *path.bases.back();
    footing = {base.name.times.high, base.name.commit.number, base.bytes, 0, spelled(base.name)};
    for (const Path::Step& step : path.steps_after(footing.number)) footing.log_bytes += step.object->bytes;
  }
  lock.lock();
  status_.figures.bytes_written += filled;
  if (moves == moves_) footing_ = footing;
  surveyed_moves_ = moves;
}

// While this archiver was paused, another history's pruning may have taken its own for abandoned.
bool Archiver::has_lost_footing() {
  std::unique_lock lock(mutex_);
  const std::string name = footing_.name;
  lock.unlock();
  return !name.empty() && !store_->get(name);
}

bool Archiver::is_base_due() {
  const std::lock_guard lock(mutex_);
  if (surveyed_moves_ != moves_) return false;
  if (footing_.time == 0 || footing_.log_bytes > std::max(footing_.bytes, log_bytes_for_base_min))
    return true;
  // By the clock that dates the commits and the bases, which on a standby is another host's.
  const std::chrono::milliseconds age(std::max(head_.last.time, head_.reach.time) - footing_.time);
  return head_.last.number > footing_.number && std::chrono::abs(age) >= options_.base_interval;
}

// Returns once a round has ended, which may be one that was under way.
void Archiver::ask_for_round(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  is_round_wanted_ = true;
  round_ended_.wait_for(lock, stop, retry_gap_max, [&, seen = rounds_] { return rounds_ != seen; });
}

Moment Archiver::take_base(const std::function<bool()>& interrupted, const std::function<void()>& run_round) {
  ClockReading reach = await_all_commits(handle_);
  std::unique_lock lock(mutex_);
  const uint64_t serial = head_.serial, moves = moves_, log_bytes = footing_.log_bytes;
  const Head head = head_;
  lock.unlock();
  replica::Tap::Copy copy = replica::Tap(handle_).begin_copy();
  // A base answers for just the times for which the log would, since pruning keeps it in the log's place.
  if (copy.last.is_same_commit(head.last) && head.last.time != 0) copy.last.set_clock(head.last.clock());
  if (follows_another_clock(handle_))
    reach = head.reach.time <= reach.time ? head.reach.clock() : ClockReading();
  ops::Meter meter(handle_.path(), options_.base_pace, interrupted);
  // A base that is ahead of the log seems to follow a gap. It is stored all the same if the log cannot be.
  const auto let_log_catch_up = [&] {
    const auto is_behind = [&] {
      const std::lock_guard guard(mutex_);
      return head_.last.number < copy.last.number;
    };
    for (int rounds = 0; rounds < 2 && is_behind(); ++rounds) run_round();
  };
  const Base base = write_base(*store_, copy, serial, advanced(head.odometer).milliseconds, reach, meter,
                               options_.log, let_log_catch_up);
  options_.log(concat("took a base of ", cli::size_text(static_cast<double>(base.bytes)), " at ",
                      cli::point_text({copy.last.tag ^ copy.pages->nonce(), copy.last.number})));
  lock.lock();
  status_.figures.bytes_written += base.bytes;
  if (moves == moves_)
    footing_ = {base.name.times.high, copy.last.number, base.bytes, footing_.log_bytes - log_bytes,
                spelled(base.name)};
  return copy.last;
}

void Archiver::prune_old() {
  const Pruned pruned = prune(*store_, options_.keep.value(), false);
  if (pruned.objects != 0)
    options_.log(
        concat("pruned ", pruned.objects, " objects of ", cli::size_text(static_cast<double>(pruned.bytes))));
}

// A failure is logged when it begins and when it ends.
bool Archiver::attempt(Job job, const std::function<void()>& work) {
  std::string failure;
  try {
    if (caught(work, Errc::interrupted)) return false;
  } catch (const std::exception& error) {
    failure = error.what();
  }
  const std::lock_guard lock(mutex_);
  const std::string before = std::exchange(failures_.at(job), failure);
  if (failure.empty() != before.empty())
    options_.log(before.empty() ? failure : "this has passed: " + before);
  if (failure.empty()) return true;
  handle_.errors().record("archive.work", failure);
  status_.last_error = failure;
  status_.figures.error_time = record_time_now();
  ++status_.figures.errors;
  return false;
}

// The point that a snapshot of that commit has. A head has no nonce, so the database is asked.
Point Archiver::with_nonce(const Moment& commit) {
  if (reported_.commit.is_same_commit(commit) && reported_.commit.point() == commit.point())
    return reported_.point;
  Finding found{Fate::absent};
  unrecorded("the point is good without its nonce, and the next report asks again", [&] {
    found = handle_.ask_history([&](const History& history) {
      Finding own = history.find(commit.point());
      if (own.fate == Fate::confirmed) own.point = history.with_nonce(own.point);
      return own;
    });
  });
  if (found.fate != Fate::confirmed) return commit.point();
  reported_ = {commit, found.point};
  return found.point;
}

void Archiver::report() {
  const Point last = with_nonce(streamer_.head().last);
  std::unique_lock lock(mutex_);
  Status::Figures& figures = status_.figures;
  if (moves_ != 0) {
    status_.database_id = handle_.log().region().header().database_id;
    if (head_.reach.time != 0) figures.reached = head_.reach.time;
    if (head_.reach.time == 0) figures.reached = std::max(figures.reached, head_.last.time);
    if (streamer_.caught_up_at() != 0) figures.reached = streamer_.caught_up_at();
    figures.last = last;
    status_.last_digest = head_.last.digest;
    figures.base_time = footing_.time;
  }
  figures.is_failing = std::ranges::all_of(failures_, &std::string::empty) ? 0 : 1;
  const Status status = status_;
  lock.unlock();
  attempt(reporting, [&] { status_file_.write(status); });
}

}  // namespace wharf::archive
