// The main file's header says whether the file is whole without its log. A session marks it in use before
// its first commit, and a last user marks it closed after a final checkpoint. Neither excludes anyone.
// The closer bumps `closing` and then checks that there is no other user; a newcomer becomes a user and
// then reads `closing`, and overrides that number with a higher one before it commits.
#include <mutex>

#include "base/hooks.h"
#include "attach/session.h"

namespace wharf {
namespace {

constexpr platform::Nanos rights_interval = 100 * platform::millisecond;

}  // namespace

void Session::check_files() const {
  if (locks_.status().links == 0) {
    fail(Errc::incompatible, path_,
         "was deleted or replaced while this handle had it open, so no later open would ",
         "find a commit made through it; close it, and open the database again");
  }
  if (side_files_.log().status().links == 0) {
    fail(Errc::incompatible, side_files_.log().path(),
         "was deleted or replaced while in use; close every handle, ",
         "which saves all commits in the main file, and open the database again");
  }
  const auto now = static_cast<uint64_t>(platform::now());
  if (now - rights_followed_at_.get() < rights_interval) return;
  rights_followed_at_.set(now);
  side_files_.follow_rights();
}

// The first commit in each generation notes it in the main file, so that a log which has lost whole segments
// from its end is refused.
void Session::confirm_durable() const {
  if (options_.read_only) return;
  try {
    check_files();
  } catch (const Error& error) {
    fail(Errc::outcome_unknown, path_, "the commit was flushed, but a later open may not find it (",
         error.what(), ")");
  }
  const Position durable = region()->durable.load();
  if (!region()->noted_generation.raise(generation_of(durable))) return;
  try {
    region().check_exactly();
    note_log_reached(locks_, region_->header().database_id, durable);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the commit is durable without it
  }
}

bool Session::mark_in_use(Appender& appender, const Deadline& deadline) {
  check_files();
  const Region& region = *region_;
  if (region->reopened.load() >= region->closing.load()) return true;
  const std::lock_guard lock(mark_mutex_);
  const uint64_t closing = region->closing.load();
  if (region->reopened.load() >= closing) return true;

  const SessionHeader& header = region.header();
  const platform::File& log = side_files_.log();
  // The log's name first, or a position that snapshots have seen could be lost with it and used again.
  if (!planted("log_name_not_durable")) log.sync_directory(log.path());
  // A file marked in use always has a log with a segment header, so a missing log is noticed.
  appender.leave_generation(header.first_generation - 1, Room::for_commits, deadline);
  if (generation_of(region->durable.load()) < header.first_generation) return false;
  reached("open.before_in_use_mark");
  region.check_exactly();
  if (!planted("skip_in_use_mark")) {
    write_in_use_mark(locks_, closing + 1, header.floor, own_tag(header.salt), home_of(locks_, log));
  }
  region->reopened.raise(closing);
  return true;
}

bool Session::leave() const {
  if (frozen_) return false;
  membership_.leave();
  reached("close.left");
  return !other_users() && (*region_)->head.key() != region_->header().floor;
}

bool Session::mark_closed() {
  const Region& region = *region_;
  const uint64_t number = region->closing.fetch_add(1) + 1;
  if (other_users()) return true;
  region.check_quickly();  // or garbage would keep the caller trying for ever
  const Pair horizon = region->horizon.load();
  if (horizon.key != region->head.key() || horizon.value != 0) return false;
  reached("close.before_mark");
  region.check_exactly();
  const Generation unused = std::max(generation_of(horizon.key) + 1, region.header().first_generation);
  if (!write_closed_mark(locks_, number, start_of(unused))) return true;
  note_unchanged(locks_);
  // We may just have written over a later closer's mark, or its receipt.
  const std::optional<FileHeader> file = read_file_header(locks_);
  return file && !file->needs_log() && file->closed_is_durable && region->head.key() < file->floor();
}

}  // namespace wharf
