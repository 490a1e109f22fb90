#include "handle/maintenance.h"

#include <algorithm>

#include "base/hooks.h"
#include "files/archive_status.h"
#include "files/overwriting.h"
#include "log/flusher.h"
#include "log/witness.h"
#include "platform/trust.h"
#include "read/sector_checksums.h"
#include "read/wide_area.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr Nanos usual_period = platform::second;
constexpr Nanos short_period = 2 * platform::millisecond;
constexpr Nanos urgent_share = 16;           // of a period
constexpr uint32_t wakings_per_period = 64;  // of all who rest
constexpr Nanos rest_periods_max = 10;
constexpr Nanos endless_rest = 3600 * platform::second;
constexpr Nanos idle_checksum_periods = 60;
constexpr platform::FileTime idle_age_max = 10 * platform::second;

}  // namespace

Maintenance::Maintenance(const Log& log, const FileSet& files, Marks& marks, Handover& handover,
                         Parking& parking)
    : log_(log),
      region_(log.region()),
      files_(files),
      marks_(marks),
      handover_(handover),
      parking_(parking),
      period_(sometimes("tend.often") ? short_period : usual_period) {}

void Maintenance::start(Atomic<uint32_t>& liveness_futex) {
  liveness_futex_ = &liveness_futex;
  duty_ = std::make_shared<Rota::Duty>();
  duty_->round = [this](bool was_called) { return round(was_called); };
  duty_->lingers = [this](bool has_threads) { return lingers(has_threads); };
  // All who have the door's socket may be paused, and then opens from other containers wait for this handle to get one.
  const bool is_urgent = handover_.came_without_socket() && !region_.is_crowded();
  duty_->due.store(platform::now() + (is_urgent ? period_ / urgent_share : period_));
  rota_ = Rota::for_file(files_.main());
  rota_->liveness_futexes().add(liveness_futex);
  rota_->add(duty_);
  call_thread();
  // The thread may have looked before this handle answered. If it then had no cause to linger, it would sleep past the round.
  if (is_urgent) rota_->wake();
}

void Maintenance::stop() noexcept {
  if (!rota_) return;
  rota_->remove(duty_);
  handover_.ignore_alarm();
  rota_->liveness_futexes().remove(*liveness_futex_);
  rota_.reset();
  if (post_ != nullptr) post_->compare_exchange(posted_at_, 0);
}

void Maintenance::call_thread() noexcept {
  rota_->wake();
  if (!rota_->has_started())
    return files_.errors().record(
        "thread.start", "the thread that tends this handle cannot start; raise the limit on threads");
  handover_.try_answer();
  while (liveness_futex_->load() == DeathWatch::unwatched && rota_->has_started())
    platform::futex_wait(*liveness_futex_, DeathWatch::unwatched, platform::millisecond);
  if (!rota_->has_started()) parking_.stop_answering();  // it has ended meanwhile
}

// A thread that could not start, or has ended, is called again once in each period.
void Maintenance::before_transaction() {
  if (!rota_ || (rota_->has_started() && !handover_.should_answer())) return;
  const Nanos now = platform::now();
  if (now < static_cast<Nanos>(next_nudge_.get())) return;
  next_nudge_.set(now + period_);
  call_thread();
}

Nanos Maintenance::round(bool was_called) {
  awaits_alarm_ &= !was_called;
  const bool has_post = try_hold_post();
  if (region_.is_crowded() || sometimes("tend.needs_post")) {
    if (has_post || !awaits_alarm_)
      awaits_alarm_ = handover_.try_set_alarm(until_posts_are_free(), on_alarm_);
    if (!has_post) return rest();
  }
  reached("tend.round");
  return tend() || period_ != usual_period ? period_ / 2 : period_;
}

// Those who have the alarm wake at random, some dozens a second in all until the longest rest is reached. Each tells their
// number by the wakings since its own last one, so the rests shorten again as a crowd leaves.
Nanos Maintenance::rest() {
  reached("tend.rests");
  files_.errors().attempt("upkeep.chores", [&] { do_own_chores(); });
  if (!awaits_alarm_) return until_posts_are_free();
  // The posts may all be held by those who cannot change the log's rights.
  if (region_->marks.has_guest.load() != 0 && owns_log_) return period_;
  const uint32_t wakings = region_->handles.maintenance_wakings.fetch_add(1);
  const uint32_t resters = wakings - std::exchange(wakings_seen_, wakings);
  const Nanos longest = sometimes("tend.rests_for_good")
                            ? endless_rest
                            : std::clamp<Nanos>(resters / wakings_per_period, 1, rest_periods_max) * period_;
  return longest -
         static_cast<Nanos>(checksum(bytes_of(platform::now()), region_.incarnation()) % (longest / 4));
}

// Other processes' commits must not keep the thread from ending.
bool Maintenance::lingers(bool program_has_threads) {
  if (!program_has_threads) parking_.stop_answering();
  return handover_.is_answering() || period_ != usual_period;
}

// Each time namespace has its own monotonic clock, but all share the date.
Nanos Maintenance::until_free(uint64_t post) const {
  const Nanos age = std::abs(static_cast<Nanos>(platform::file_time_now() - post));
  return post == 0 ? 0 : std::max<Nanos>(period_ + period_ / 4 - age, 0);
}

Nanos Maintenance::until_posts_are_free() const {
  Nanos longest = 0;
  for (const Atomic<uint64_t>& post : region_->handles.maintenance_posts)
    longest = std::max(longest, until_free(post.load()));
  return longest + 1;
}

bool Maintenance::try_hold_post() {
  const uint64_t now = platform::file_time_now(), before = std::exchange(posted_at_, now);
  if (post_ != nullptr && post_->compare_exchange(before, now)) return true;
  for (Atomic<uint64_t>& post : region_->handles.maintenance_posts) {
    if (const uint64_t seen = post.load(); until_free(seen) == 0 && post.compare_exchange(seen, now))
      return post_ = &post, true;
  }
  return post_ = nullptr, false;
}

// Only a file's owner can change its rights, and only a slot's owner can empty its buffer.
void Maintenance::do_own_chores() {
  notice_truncation(region_, files_);
  const LogPosition left = idle_below_;
  if (std::exchange(buffers_given_below_, left) != left || left != region_->flush.durable.load())
    give_back_buffers();
  if (const platform::FileTime changed = files_.main().provenance().changed;
      std::exchange(main_changed_at_, changed) != changed)
    follow_rights();
}

void Maintenance::follow_rights() {
  files_.errors().attempt("rights.check", [&] {
    owns_log_ = files_.side().owns_log();
    files_.side().require_private();
  });
  files_.errors().attempt("rights.copy", [&] {
    log_copy_.follow_rights();
    if (node_settings(region_).keep_kib == 0) return;
    const uint64_t rights = platform::digest_of_rights(files_.main());
    if (std::exchange(rights_of_statuses_, rights) != rights)
      archive::renew_rights_of_statuses(files_.main());
  });
  files_.errors().attempt("door.tend", [&] { handover_.tend(); });
}

void Maintenance::give_back_buffers() {
  Staging::give_back_idle(region_, std::exchange(idle_below_, region_->flush.durable.load()));
}

void Maintenance::give_back_checksum_sets() {
  if (platform::now() - checksum_sets_seen_at_ < idle_checksum_periods * period_) return;
  checksum_sets_seen_at_ = platform::now();
  SectorChecksums::give_back_if_idle(region_, checksum_uses_seen_);
}

// Whether there is more to do soon. No task waits for another to succeed.
bool Maintenance::tend() {
  follow_rights();
  files_.errors().attempt("memory.trim", [&] { give_back_buffers(); });
  files_.errors().attempt("memory.huge_pages", [&] {
    region_.make_huge_pages();
    if (region_->log.records.get() != 0) WideArea::widen(region_, files_.main().status().size);
  });
  files_.errors().attempt("memory.trim", [&] { give_back_checksum_sets(); });
  bool more = false;
  files_.errors().attempt("flush.background", [&] { more = flush_what_is_left(); });
  if (log_.note() != nullptr)
    files_.errors().attempt("note.write", [&] { mend_published(region_, *log_.note()); });
  files_.errors().attempt("upkeep.files", [&] {
    check_not_overwritten(region_, files_);
    const std::optional<FileHeader> header = read_file_header(files_.main());
    if (!header || !header->needs_log()) return;
    for (const platform::File* file : {&files_.main(), &files_.side().log(), log_.note()})
      if (file != nullptr) file->touch(idle_age_max);
    more |= save_the_log(*header);
  });
  return more;
}

// A commit that one round finds ordered has a waiter as a rule, and so is left to the next.
bool Maintenance::flush_what_is_left() {
  const LogPosition left = std::exchange(head_seen_, region_->log.head.key());
  if (left > region_->flush.durable.load()) {
    reached("tend.flushes");
    const OwnSlot slot(region_);
    Flusher(log_, slot).await(left, Deadline(usual_period));
  }
  return head_seen_ > region_->flush.durable.load();
}

// Syncs wait until the log is quiet. Meanwhile later records vouch for earlier ones.
bool Maintenance::save_the_log(const FileHeader& header) {
  const LogPosition durable = region_->flush.durable.load();
  const bool quiet = std::exchange(durable_seen_, durable) == durable;
  const bool copies = log_copy_.is_wanted(durable);
  owes_sync_ |= marks_.note_progress(header.log_reached, copies);
  // A closer and a generation's first commit write the note too, and leave the sync to us.
  owes_sync_ |= quiet && header.log_reached > region_->marks.note_synced.load();
  if (!quiet) return true;
  if (owes_sync_ || copies) {
    marks_.store_note(header.log_reached, copies);
    owes_sync_ = false;
    region_->marks.note_synced.raise(std::max(durable, header.log_reached));
    reached("tend.synced_note");
  }
  if (copies) log_copy_.make(durable);
  return false;
}

}  // namespace wharf
