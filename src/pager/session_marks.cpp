// The main file's header says whether the file is whole without its log. A session marks it in use before
// its first commit, and a last user marks it closed after a final checkpoint. Neither excludes anyone.
// The closer bumps `closing` and then checks that there is no other user; a newcomer becomes a user and
// then reads `closing`, and overrides that number with a higher one before it commits.
#include <mutex>

#include "base/hooks.h"
#include "pager/session.h"

namespace wharf {

bool Session::mark_in_use(Appender& appender, const Deadline& deadline) {
  const Region& region = *region_;
  if (region->reopened.load() >= region->closing.load()) return true;
  const std::lock_guard lock(mark_mutex_);
  const uint64_t closing = region->closing.load();
  if (region->reopened.load() >= closing) return true;

  const SessionHeader& header = region.header();
  // The log's name first, or a position that snapshots have seen could be lost with it and used again.
  if (!planted("log_name_not_durable")) log_file_->sync_directory(log_file_->path());
  // A file marked in use always has a log with a segment header, so a missing log is noticed.
  appender.leave_generation(header.first_generation - 1, Room::for_commits, deadline);
  if (generation_of(region->durable.load()) < header.first_generation) return false;
  reached("open.before_in_use_mark");
  if (!planted("skip_in_use_mark")) {
    write_mark(locks_, MarkKind::in_use, closing + 1, header.floor, home_of(locks_, *log_file_));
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
  const Pair horizon = region->horizon.load();
  if (horizon.key != region->head.key() || horizon.value != 0) return false;
  reached("close.before_mark");
  const Generation unused = std::max(generation_of(horizon.key) + 1, region.header().first_generation);
  write_mark(locks_, MarkKind::closed, number, start_of(unused));
  return region->reopened.load() < number;  // else we may just have written over a later closer's mark
}

}  // namespace wharf
