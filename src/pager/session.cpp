#include "pager/session.h"

#include <mutex>

#include "base/checksum.h"
#include "base/hooks.h"
#include "log/recovery.h"
#include "pager/versions.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;
using platform::LockKind;

constexpr uint32_t segments_cap_min = 6;
constexpr uint32_t commit_pages_limit = 512;
constexpr platform::Nanos attach_nap_max = 5 * platform::millisecond;
// Locks seen one after another may be from different moments, so a refusal needs this many sightings.
constexpr int sightings_to_refuse = 20;

[[noreturn]] void fail_missing(const std::string& path) {
  fail(Errc::not_found, path, "there is no such database; check the path, or allow it to be created");
}

// What the last session left in the "-shm" file. It may lag behind the log, but is never ahead of it.
struct Witness {
  Position durable = 0;
  uint64_t durable_in = 0;
};

Witness read_witness(const std::string& path) {
  Witness witness;
  const std::optional<File> file = File::open(path + "-shm", Access::read);
  if (file) file->read(offsetof(SharedState, durable), mutable_bytes_of(witness));
  return witness;
}

SessionHeader new_session_header(const FileHeader& file, const Options& options, uint32_t previous_session) {
  SessionHeader header{.magic = shared_magic, .layout_version = shared_layout_version};
  do {
    header.session = platform::random_u64() >> 35;
  } while (header.session == 0 || header.session == previous_session);
  header.database_id = file.identity.database_id;
  header.salt = platform::random_u64();
  header.floor = file.floor();
  header.page_bytes = file.identity.page_bytes;
  header.segment_bytes = file.identity.segment_bytes;
  header.index_buckets = options.geometry.index_buckets;
  header.segments_cap =
      std::clamp<uint64_t>(options.log_bytes_max / header.segment_bytes, segments_cap_min, segments_max / 2);
  header.checkpoint_bytes =
      std::min(options.geometry.checkpoint_bytes, uint64_t{header.segments_cap} * header.segment_bytes / 6);
  header.retained_bytes_max = options.retained_bytes_max;
  return header;
}

}  // namespace

Session::Session(const std::string& path, const Options& options)
    : path_(platform::resolve_path(path)), options_(options), locks_(open_locks()), membership_(locks_) {
  main_reader_ = reopen(locks_, Access::read);
  if (!frozen_ && !options.allow_network_file_system && locks_.on_network_file_system()) {
    fail(Errc::incompatible, path_, "is on a network or FUSE file system, where shared memory and locks ",
         "cannot be trusted; move it to a local disk, or see Options::allow_network_file_system");
  }
  check_is_database(locks_);  // before any side file is made
  try {
    open_side_files();
    if (!frozen_) attach();
  } catch (const Error& error) {
    // With no room for the side files, a reader works alone, as one without write access does.
    if (error.code() != Errc::no_space || !options_.read_only || membership_.other_users()) throw;
    log_.reset();
    region_.reset();
    membership_.withdraw();
    frozen_ = true;
  }
  if (frozen_) attach_frozen();
}

File Session::open_locks() {
  check_geometry(options_.geometry, path_);
  std::optional<File> file;
  try {
    file = File::open(path_, options_.create && !options_.read_only ? Access::create : Access::write);
  } catch (const Error& error) {
    if (error.code() != Errc::read_only || !options_.read_only) throw;
    frozen_ = true;
    file = File::open(path_, Access::read);
  }
  if (!file) fail_missing(path_);
  return std::move(*file);
}

File Session::reopen(const File& file, Access access) const {
  std::optional<File> again = File::open(file.path(), access);
  if (!again || again->status().identity != file.status().identity) {
    fail(Errc::incompatible, file.path(), "was renamed, deleted or replaced while open; put it back");
  }
  return std::move(*again);
}

File Session::open_main_writer() const {
  return locks_.reopen_for_writing();
}

void Session::open_side_files() {
  if (frozen_) return;
  try {
    log_file_ = File::open(path_ + "-log", Access::create, &locks_);
    shared_file_ = File::open(path_ + "-shm", Access::create, &locks_);
    retained_file_ = File::open(path_ + "-old", Access::create, &locks_);
  } catch (const Error& error) {
    if (error.code() != Errc::read_only || !options_.read_only) throw;
    frozen_ = true;
    return;
  }
  if (!log_file_ || !shared_file_ || !retained_file_) fail_missing(path_);
}

void Session::attach() {
  const Deadline limit = deadline();
  int sightings = 0;
  for (platform::Nanos nap = 50 * platform::microsecond; !try_attach();
       nap = std::min(nap * 2, attach_nap_max)) {
    sightings = membership_.other_users() ? sightings + 1 : 0;
    if (sightings == sightings_to_refuse) {
      fail(Errc::incompatible, path_, "is in use with other side files than those beside it: it was opened ",
           "under another name, or they were deleted or replaced. Close every handle, and use one name");
    }
    limit.check(path_, membership_.frozen()
                           ? "a first opener, or a reader that has no write access, to finish"
                           : "the side files, which another process is recovering or using");
    platform::sleep_for(limit.nap(nap));
  }
}

bool Session::try_attach() {
  if (membership_.try_be_first()) {
    reopen(locks_, Access::read);  // a restore may have replaced it while we waited
    if (try_own_side_files()) {
      start_session();
      return true;
    }
    membership_.withdraw();
    return false;
  }
  const std::optional<SessionHeader> header = membership_.try_join(*shared_file_);
  if (header) join(*header);
  return header.has_value();
}

// They may still be in use with a main file that has since been deleted or renamed.
bool Session::try_own_side_files() const {
  return !log_file_->locked_by_another(0, 1) && !shared_file_->locked_by_another(0, 1);
}

void Session::join(const SessionHeader& header) {
  if (header.layout_version != shared_layout_version) {
    fail(Errc::incompatible, path_, "is open in processes that use shared-memory layout ",
         header.layout_version, ", but this Wharf uses layout ", shared_layout_version, "; close them first");
  }
  const bool same_log = header.log_file_identity == log_file_->status().identity;
  if (!same_log || header.shared_file_identity != shared_file_->status().identity) {
    fail(Errc::incompatible, (same_log ? shared_file_ : log_file_)->path(),
         "was deleted or replaced while in use; close every handle, which saves all commits in the main "
         "file, ",
         "and open it again");
  }
  map_files(header);
  region_->incarnate();
  membership_.enter(header.session);
}

void Session::attach_frozen() {
  if (!membership_.try_freeze()) {
    fail(Errc::read_only, path_,
         "is open for writing, and reading it meanwhile needs write access to it and ",
         "to its side files; get that, or wait until the writers have closed it");
  }
  log_file_ = File::open(path_ + "-log", Access::read);
  if (!log_file_) log_file_ = File::anonymous(path_ + "-log");
  shared_file_ = File::anonymous(path_ + "-shm");
  retained_file_ = File::anonymous(path_ + "-old");
  start_session();
}

FileHeader Session::read_or_create_header() {
  if (const std::optional<FileHeader> header = read_file_header(locks_)) {
    // Its creator or closer may have failed to sync the mark, on which this session is about to rest.
    if (!header->needs_log() && !header->closed_is_durable && !frozen_ &&
        !planted("unsynced_closed_mark_trusted")) {
      write_mark(locks_, MarkKind::closed, header->closed.number, header->closed.floor);
    }
    return *header;
  }
  if (!options_.create || options_.read_only) fail_missing(path_);
  log_file_->truncate(0);  // left by a database that was deleted
  log_file_->sync();
  return create_database(locks_, options_.geometry);
}

void Session::start_session() {
  reached("open.first");
  const std::optional<SessionHeader> previous = read_session_header(*shared_file_);
  const Witness witness = read_witness(path_);
  shared_file_->truncate(0);  // before anything else changes, so that no joiner trusts the old session
  shared_file_->write(offsetof(SharedState, durable), bytes_of(witness));  // in case we refuse, or die
  const FileHeader file = read_or_create_header();
  const LogSurvey survey(*log_file_, file.identity.segment_bytes, file.identity.database_id, file.floor());
  if (file.needs_log() && survey.headers.empty()) {
    fail(Errc::incompatible, path_, "was not closed cleanly, and ", log_file_->path(),
         " is missing or is not ",
         "the log that it was using; put that log back, or salvage the database without its latest commits");
  }

  SessionHeader header = new_session_header(file, options_, previous ? previous->session : 0);
  header.log_file_identity = log_file_->status().identity;
  header.shared_file_identity = shared_file_->status().identity;
  if (!survey.headers.empty()) header.index_buckets = survey.headers.rbegin()->second.opening.index_buckets;
  header.first_generation = survey.highest_generation + 1;
  if (retained_file_->status().size != 0) retained_file_->truncate(0);
  shared_file_->allocate(0, Region::fixed_bytes(header));
  map_files(header);
  reached("open.recovering");
  recover(*log_, survey, !frozen_);
  const Witness now{(*region_)->durable.load(), checksum(bytes_of(header.floor), header.database_id)};
  const bool log_is_short =
      file.needs_log() && witness.durable_in == now.durable_in && witness.durable > now.durable;
  if (log_is_short) (*region_)->durable.store(witness.durable);  // for the next opener
  check_main_matches_log();
  if (log_is_short) {
    fail(Errc::corrupt, log_file_->path(), "lacks commits that were durable: it is damaged, cut short or an ",
         "older copy; put back the right log. To go on without those commits, salvage the database");
  }
  (*region_)->durable_in.store(now.durable_in);
  (*region_)->closing.store(std::max(file.closed.number, file.in_use.number));
  if (frozen_) return region_->incarnate();

  platform::copy_shared(&(*region_)->header, &header, sizeof header);
  region_->incarnate();  // the first to vouch for the session
  membership_.enter(header.session);
}

void Session::map_files(const SessionHeader& header) {
  region_.emplace(*shared_file_, locks_, header);
  if (frozen_) {
    log_.emplace(*region_, *log_file_, *log_file_);
    return;
  }
  // Write-back skips read-only mappings when it write-protects a page, which matters with many processes.
  log_.emplace(*region_, *log_file_, reopen(*log_file_, Access::read));
  log_file_->try_lock(0, 1, LockKind::shared);
  shared_file_->try_lock(0, 1, LockKind::shared);
}

void Session::check_main_matches_log() const {
  const Pair horizon = (*region_)->horizon.load();
  std::vector<char> page(page_bytes());
  Versions(*this).read_base(checkpoint_page, horizon, page);
  if (!is_intact(page, checkpoint_page)) {
    fail(Errc::corrupt, path_, "page 1 is damaged; salvage the database or restore a backup");
  }
  const Position stamp = header_of(page).stamp;
  const bool older = horizon.key > region_->header().floor && stamp < horizon.key;
  if (older || stamp > (*region_)->durable.load()) {
    fail(Errc::incompatible, path_, "is ", older ? "older" : "newer", " than its log ", log_file_->path(),
         ", so one of them is a copy from another time; put back the right one. If the main file was ",
         "closed cleanly and was restored on purpose, delete the log");
  }
}

uint32_t Session::commit_pages_max() const {
  return std::min(commit_pages_limit, region_->header().segment_bytes / page_bytes() / 2);
}

bool Session::mark_in_use(Appender& appender, const Deadline& deadline) {
  const Region& region = *region_;
  if (region->reopened.load() >= region->closing.load()) return true;
  const std::lock_guard lock(mark_mutex_);
  const uint64_t closing = region->closing.load();
  if (region->reopened.load() >= closing) return true;

  const SessionHeader& header = region.header();
  // The log's name first, or a position that snapshots have seen could be lost with it and used again.
  if (!planted("log_name_not_durable")) platform::sync_directory_of(path_);
  // A file marked in use always has a log with a segment header, so a missing log is noticed.
  appender.leave_generation(header.first_generation - 1, Room::for_commits, deadline);
  if (generation_of(region->durable.load()) < header.first_generation) return false;
  reached("open.before_in_use_mark");
  if (!planted("skip_in_use_mark")) write_mark(locks_, MarkKind::in_use, closing + 1, header.floor);
  region->reopened.raise(closing);
  return true;
}

bool Session::leave() const {
  if (frozen_) return false;
  membership_.leave();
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
