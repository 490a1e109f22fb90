#include "archive/log_streamer.h"

#include <exception>

#include "base/scope_exit.h"
#include "handle/standby.h"
#include "ops/backup/backup_format.h"

namespace wharf::archive {
namespace {

using replica::Holds;

// Only the head says for how long its commit stayed the last, and another history is about to replace it.
uint64_t keep_reach(Catalog& catalog, const Head& head, uint64_t odometer) {
  // A commit that was dated anew did not stay the last in between.
  const auto is_extended = [&](Range times) {
    return head.last.time <= times.high && times.high < head.reach.time;
  };
  for (LogObject* log : catalog.logs_with(head.last.number)) {
    if (log->name.last == id_of(head.last) && is_extended(log->name.times) &&
        catalog.index_of(*log) != nullptr)
      return put_with_reach(catalog.store(), log->name, head.reach, odometer);
  }
  for (const Base& base : catalog.bases()) {
    if (base.name.commit == id_of(head.last) && is_extended(base.name.times) && !base.is_damaged)
      unrecorded(
          "a restore reports that", [&] { move_to_reach(catalog.store(), base.name, head.reach, odometer); },
          Errc::corrupt);
  }
  return 0;
}

void put_name(Store& store, const DatabaseName& name, const Handle& handle) {
  const std::optional<ops::Restoration> restoration = ops::read_restoration(handle.files().main(), name.id);
  const std::optional<ops::Origin> origin = ops::read_origin(handle.files().main(), name.id);
  put_object(store, spelled(name),
             restoration && origin ? pack(Restoration{*restoration, LogPosition{origin->position}}) : "");
}

// Of two databases that come to an empty place at once, at least one sees the other at its second look.
DatabaseName name_in(Store& store, const Handle& handle) {
  const uint64_t id = handle.log().region().header().database_id;
  std::vector<DatabaseName> others = names_in<DatabaseName>(store);
  const auto find = [&](uint64_t wanted) { return std::ranges::find(others, wanted, &DatabaseName::id); };
  if (const auto own = find(id); own != others.end()) return *own;
  const std::optional<ops::Origin> origin = ops::read_origin(handle.files().main(), id);
  const DatabaseName name{id, origin ? origin->database_id : 0};
  // A restored copy gets a new id with each increment that it takes, so only its source shows that it is the same.
  const auto is_kin = [&](const DatabaseName& other) {
    return name.origin != 0 && (other.id == name.origin || other.origin == name.origin);
  };
  if (std::ranges::any_of(others, is_kin)) {
    put_name(store, name, handle);
    return name;
  }
  if (others.empty()) {
    put_name(store, name, handle);
    others = names_in<DatabaseName>(store);
    const auto is_rival = [&](const DatabaseName& other) {
      return other.id != id && !is_kin(other) && find(other.origin) == others.end();
    };
    if (std::ranges::none_of(others, is_rival)) return name;
    store.remove({spelled(name)});
  }
  fail(Errc::invalid_argument, store.place(), "is the archive of another database than ", handle.path(),
       ", and was left untouched; give this one a place of its own");
}

}  // namespace

// The mark names no key, or whoever may write to the place could have rows encrypted to their own.
DatabaseName admit(Store& store, const Handle& handle) {
  const bool is_marked = !store.list(encryption_folder).empty();
  if (is_marked && !store.keys.to_encrypt)
    fail(Errc::invalid_argument, store.place(), "is encrypted; give its public key with --encrypt-to");
  const DatabaseName name = name_in(store, handle);
  if (!is_marked && store.keys.to_encrypt) {
    put_name(store, name, handle);  // again, as an object that releases before 0.9 refuse
    put_object(store, concat(encryption_folder, "/required"), {});
  }
  return name;
}

ClockReading await_all_commits(const Handle& handle) {
  const ClockReading now = read_clock(handle.log().region());
  if (caught([&] { await_latest(handle, Deadline(platform::second)); }, Errc::busy)) {
    fail(Errc::busy, handle.path(),
         "may lack its cluster's latest commits; see that its relay runs and reaches the others");
  }
  return now;
}

bool follows_another_clock(const Handle& handle) {
  return role_of(handle.log()).role == Role::standby;
}

// The head is read first, so that a standby has caught up with it before it asks whether it has that commit.
void LogStreamer::hold_log() {
  tap_.hold_log_after(holds_log_ && has_end_ ? std::optional(head_.last.number) : std::nullopt);
}

void LogStreamer::run_round(RecordTime base_time, bool insists) {
  const ScopeExit unless_sound([&, failures = std::uncaught_exceptions()]() noexcept {
    if (std::uncaught_exceptions() > failures) tap_.hold_log_after(std::nullopt);
  });
  // A head does not show that the rest is there: this archiver may have written it just after the place was emptied.
  const auto has_name = [&] {
    return !caught([&] { get_object(store_, spelled(admitted_.value())); }, Errc::corrupt);
  };
  if (!admitted_ || !has_name()) {
    admitted_.reset();
    noted_.clear();
    clock_notes_.forget();
    originals_.forget();
    admitted_ = admit(store_, handle_);
    note(spelled(version_guard));
    if (!has_name()) put_name(store_, *admitted_, handle_);
    if (has_end_) doubt_base();
  }
  if (const auto yield = find_yield_ ? find_yield_() : std::nullopt) note(spelled(*yield));
  const ClockReading before = read_own_clock();
  const std::optional<Head> stored = read_head(store_);
  advance_odometer(stored, before);
  Reach reach;
  round_began_ = platform::now();
  const std::optional<Error> is_cut_off = caught(
      [&] {
        const ClockReading now = await_all_commits(handle_);
        reach = {now.time, 0, now.uptime};
      },
      Errc::busy);
  tap_.refresh();
  heed(stored);
  if (!has_end_) {
    if (is_cut_off) throw Error(*is_cut_off);
    find_end();
  }
  hold_log();
  originals_.note(tap_, head_.last, head_.serial);
  if (head_.last.number >= awaited_.number || tap_.confirmed().commit < awaited_.number)
    awaited_ = {tap_.confirmed().commit, record_time_now()};
  const bool is_standby = follows_another_clock(handle_),
             has_all = head_.last.number >= tap_.confirmed().commit;
  // While nothing is committed, a standby may know too little of the primary's clock to keep the reach up.
  if (!is_standby && has_all && reach.time > head_.reach.time + Head::idle_gap_max) leaves_until_ = 0;
  caught_up_at_ = is_standby && has_all ? reach.time : 0;
  if (is_leaving_it_to_another() && !insists) {
    // While nothing is committed, a standby's archiver cannot see a step of this clock.
    if (!is_standby && has_all) {
      clock_notes_.follow(reach.clock(), head_.last.number, head_.last.position != 0);
      note_settings(reach.clock());
    }
    return;
  }

  if (head_.last.position != 0 && !node_settings(handle_.log().region()).is_member())
    reach.position = number_of(tap_.confirmed().position) + 1;
  write_commits(reach);
  if (head_.last.number < tap_.confirmed().commit)
    fail(Errc::busy, handle_.path(), "has given up a part of its log that was yet to be archived");
  if (const uint64_t epoch = tap_.term_of(head_.last);
      epoch != 0 && !node_settings(handle_.log().region()).has(NodeSettings::by_quorum))
    note(spelled(ReignName{epoch, head_.last.tag}));
  head_.reach = by_writers_clock(reach, head_.last);
  clock_notes_.follow(head_.reach.clock(), head_.last.number, head_.last.position != 0);
  if (!is_standby) note_settings(reach.clock());
  if (is_standby) caught_up_at_ = reach.time;
  if (!news_.has_moved) head_.base_time = base_time;
  if (is_cut_off) throw Error(*is_cut_off);
  if (!insists && !is_head_due()) return;
  ++head_.serial;
  if (has_rival_)
    put_object(store_, spelled(OwnHeadName{admitted_.value().id, head_.writer}), bytes_of(head_));
  put_object(store_, head_name, bytes_of(head_));
  stored_ = head_;
}

void LogStreamer::note(const std::string& name) {
  if (noted_.contains(name)) return;
  put_object(store_, name, {});
  noted_.insert(name);
}

void LogStreamer::add_settings(std::span<const int64_t> settings) {
  if (follows_another_clock(handle_)) return settings_.clear();
  for (const int64_t setting : settings) {
    if (!is_among(settings_, setting)) settings_.push_back(setting);
  }
}

// Call it once that reading has been followed.
void LogStreamer::note_settings(const ClockReading& now) {
  if (now.uptime.boot == 0) return;
  for (const int64_t setting : settings_) {
    const int64_t time = std::max<int64_t>(static_cast<int64_t>(now.uptime.milliseconds) + setting, 0);
    clock_notes_.follow({static_cast<RecordTime>(time), now.uptime}, head_.last.number, false);
  }
  settings_.clear();
}

// It counts only the time for which it has seen the head unchanged. An archiver that was away would otherwise add the
// time in which no archiver ran, and make what another has stored since then look old. `before` precedes the head's read.
void LogStreamer::advance_odometer(const std::optional<Head>& stored, const ClockReading& before) {
  if (!stored || (stored_ && pack(*stored_) == pack(*stored))) {
    head_.odometer = advanced(head_.odometer, before);
  } else {
    head_.odometer = {std::max(head_.odometer.milliseconds, advanced(stored->odometer, before).milliseconds),
                      read_own_clock()};
  }
}

void LogStreamer::doubt_base() {
  head_.base_time = 0;
  news_.has_moved = true;
}

void LogStreamer::heed(const std::optional<Head>& stored) {
  const std::optional<Head> before = std::exchange(stored_, stored);
  if (tap_.holds(head_.last) != Holds::yes) has_end_ = false;
  if (before && !stored) doubt_base();  // all the rest may have gone too
  if (!stored) return;
  head_.serial = std::max(head_.serial, stored->serial);
  const bool is_anothers_news = stored->writer != head_.writer && (!before || pack(*before) != pack(*stored));
  const Holds holds = tap_.holds(stored->last);
  has_rival_ |= holds == Holds::no;
  // A place whose head went back may have lost the objects since then too.
  if (before && stored->writer == before->writer && stored->serial < before->serial) doubt_base();
  if (!has_end_ || !is_anothers_news || stored->last.number < head_.last.number || holds != Holds::yes)
    return;
  // Only a copy's archiver can say that there was no further commit at a time when this one had seen one.
  if (stored->last.number < awaited_.number && stored->reach.time > awaited_.seen) {
    leaves_until_ = 0;
    return;
  }
  if (before) leaves_until_ = platform::now() + interval_ * 5 / 4;
  go_on_from(*stored);
}

void LogStreamer::go_on_from(const Head& stored) {
  head_ = {head_.serial, head_.writer, stored.last, stored.reach, stored.base_time, head_.odometer};
  writers_clock_ = {id_of(stored.last), stored.clock(), platform::now()};
  clock_notes_.resume_at(stored.clock(), stored.last.number);
  news_.has_moved = true;
}

// A standby's own clock may be ahead. It knows only that the primary's has run on since the last commit arrived.
Reach LogStreamer::by_writers_clock(Reach reach, const Moment& last) {
  if (!follows_another_clock(handle_)) return reach;
  if (writers_clock_.commit != id_of(last)) writers_clock_ = {id_of(last), last.clock(), platform::now()};
  const int64_t passed = (round_began_ - writers_clock_.seen) / platform::millisecond;
  const ClockReading& then = writers_clock_.reading;
  reach.time =
      std::min<RecordTime>(reach.time, std::max<int64_t>(static_cast<int64_t>(then.time) + passed, 0));
  // This host's clock may be so far behind that the other's boot had not begun.
  if (reach.time == 0 || static_cast<int64_t>(reach.time) < then.setting()) return {0, reach.position};
  reach.uptime = {then.uptime.boot, reach.time - then.setting()};
  return reach;
}

// The latest commit of the head or that ends a log object, or else a base's, that is in this database's log. With none, the log begins anew
// and needs a base. The head alone will not do, since a killed archiver may have written objects after it.
void LogStreamer::find_end() {
  Catalog catalog(store_);
  std::vector<LogObject*> logs;
  for (const Base& base : catalog.bases()) head_.serial = std::max(head_.serial, base.name.serial);
  for (LogObject& log : catalog.logs())
    head_.serial = std::max(head_.serial, logs.emplace_back(&log)->name.serial);
  std::ranges::stable_sort(logs, std::greater(), [](const LogObject* log) { return log->name.last.number; });
  const auto is_own = [&](CommitId commit) {
    return tap_.holds({commit.number, commit.digest}) == Holds::yes;
  };
  const auto is_held = [&](LogObject* log) {
    return is_own(log->name.last) && catalog.index_of(*log) != nullptr;
  };
  tap_.refresh();
  const auto found = std::ranges::find_if(logs, is_held);
  const auto base = std::ranges::find(catalog.bases(), Holds::yes,
                                      [&](const Base& each) { return tap_.holds(each.name.moment()); });
  head_.base_time = 0;
  if (!stored_ || stored_->odometer.milliseconds == 0)
    head_.odometer.milliseconds = std::max(head_.odometer.milliseconds, highest_odometer(catalog));
  if (stored_) clock_notes_.resume_at(stored_->clock(), stored_->last.number);
  if (stored_ && tap_.holds(stored_->last) == Holds::yes &&
      (found == logs.end() || (*found)->name.last.number <= stored_->last.number)) {
    go_on_from(*stored_);
  } else if (found != logs.end()) {
    head_.last = (*found)->index->commits.back();
  } else if (base != catalog.bases().end()) {
    head_.last = base->name.moment();
  } else {
    head_.last = tap_.begin_copy().last;
    news_.has_left_gap |= !catalog.bases().empty();
  }
  if (!stored_ || !stored_->last.is_same_commit(head_.last))
    clock_notes_.jump_to(head_.last.clock(), head_.last.number);
  rivals_times_ = times_of_rivals(catalog, head_.last, is_own);
  if (stored_ && (!stored_->last.is_same_commit(head_.last) || !rivals_times_.empty()))
    news_.bytes += keep_reach(catalog, *stored_, head_.odometer.milliseconds);
  has_end_ = news_.has_moved = true;
  leaves_until_ = 0;
}

// Whether these files only seem to have stood still until then, since they were put back.
bool LogStreamer::was_set_aside(const Moment& commit, RecordTime until) const {
  return std::ranges::any_of(rivals_times_, [&](RecordTime time) {
    return Range{commit.time, until}.has(time);
  });
}

void LogStreamer::write_commits(Reach reach) {
  for (;;) {
    writer_.begin(head_.last);
    std::optional<ClockReading> back_at;  // if the object's last commit answers only from then on
    tap_.for_each_after(head_.last, [&](const Moment& commit, std::span<const ForeignEntry> entries) {
      if (back_at) return false;
      if (writer_.empty() && was_set_aside(head_.last, commit.time)) {
        head_.last.set_clock(commit.clock());
        writer_.begin(head_.last);
      }
      if (!writer_.empty() && was_set_aside(writer_.last(), commit.time)) back_at = commit.clock();
      const CommitNumber parent = writer_.last().number;
      if (back_at || !writer_.try_add(commit, entries)) return false;
      clock_notes_.follow(commit.clock(), parent, commit.position != 0);
      return true;
    });
    if (writer_.empty()) break;
    writer_.add_nonces(handle_);
    const bool is_last = writer_.last().number == tap_.confirmed().commit;
    Reach its_reach = is_last ? by_writers_clock(reach, writer_.last()) : Reach();
    if (was_set_aside(writer_.last(), UINT64_MAX)) its_reach = {0, its_reach.position};
    clock_notes_.follow(its_reach.clock(), writer_.last().number, writer_.last().position != 0);
    news_.bytes += writer_.put(store_, ++head_.serial, advanced(head_.odometer).milliseconds, its_reach,
                               handle_.log().region()->checkpoint.features.load());
    head_.last = writer_.last();
    if (back_at) head_.last.set_clock(*back_at);
    head_.reach = {};
    hold_log();
  }
  if (was_set_aside(head_.last, UINT64_MAX)) {
    const ClockReading now = reach.time != 0 ? reach.clock() : read_clock(handle_.log().region());
    const Reach back = by_writers_clock({now.time, 0, now.uptime}, head_.last);
    if (back.time > head_.last.time) head_.last.set_clock(back.clock());
  }
  rivals_times_.clear();
}

// Each write to S3 costs money, so they grow rarer while nothing is committed.
bool LogStreamer::is_head_due() const {
  if (!stored_ || !stored_->last.is_same_commit(head_.last) || stored_->base_time < head_.base_time)
    return true;
  const RecordTime idle = head_.reach.time - head_.last.time;
  return head_.reach.time - stored_->reach.time >= std::min(idle / 60, Head::idle_gap_max);
}

}  // namespace wharf::archive
