#include "pager/session.h"

#include "base/hooks.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;
using platform::LockKind;

constexpr uint32_t commit_pages_limit = 512;
constexpr platform::Nanos attach_nap_max = 5 * platform::millisecond;
// Locks seen one after another may be from different moments, so a refusal needs this many sightings.
constexpr int sightings_to_refuse = 20;

}  // namespace

Session::Session(const std::string& path, const Options& options)
    : path_(platform::resolve_path(path)), options_(options), locks_(open_locks()), membership_(locks_) {
  main_reader_ = reopen(locks_, Access::read);
  if (!frozen_ && !options.allow_network_file_system && locks_.on_network_file_system()) {
    fail(Errc::incompatible, path_, "is on a network or FUSE file system, where shared memory and locks ",
         "cannot be trusted; move it to a local disk, or see Options::allow_network_file_system");
  }
  check_is_database(locks_);  // before any side file is made
  const bool may_write = !frozen_;
  for (const Deadline limit = deadline();; platform::sleep_for(limit.nap(attach_nap_max))) {
    frozen_ = !may_write;
    const bool for_lack_of_room = !attach_if_there_is_room();
    if (!frozen_ || try_attach_frozen()) return;
    if ((!for_lack_of_room && membership_.other_users()) || planted("lone_reader_refused_early")) {
      fail(Errc::read_only, path_, "is open for writing, and reading it meanwhile needs write access to it ",
           "and to its side files; get that, or wait until the writers have closed it");
    }
    limit.check(path_, "another process to finish opening or closing it");
  }
}

// With no room for the side files, a reader may work alone, as one without write access does.
bool Session::attach_if_there_is_room() {
  try {
    open_side_files();
    if (!frozen_) attach();
    return true;
  } catch (const Error& error) {
    const bool may_work_alone = options_.read_only && options_.read_alone_if_full;
    if (error.code() != Errc::no_space || !may_work_alone || membership_.other_users()) throw;
    log_.reset();
    region_.reset();
    membership_.withdraw();
    frozen_ = true;
    return false;
  }
}

void Session::fail_missing() const {
  fail(Errc::not_found, path_, "there is no such database; check the path, or allow it to be created");
}

void Session::check_writable() const {
  if (!options_.read_only) return;
  fail(Errc::read_only, path_, "this handle is read-only; open one without Options::read_only");
}

File Session::open_locks() {
  check_geometry(options_.geometry, path_);
  std::optional<File> file;
  try {
    file = File::open(path_, options_.create && !options_.read_only ? Access::create : Access::write);
  } catch (const Error& error) {
    if (error.code() != Errc::read_only || !options_.read_only) throw;
    frozen_ = true;
    main_is_writable_ = false;
    file = File::open(path_, Access::read);
  }
  if (!file && options_.create && !options_.read_only) {
    fail(Errc::not_found, path_, "its directory does not exist; check the path, or make the directory");
  }
  if (!file) fail_missing();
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
  if (!log_file_ || !shared_file_ || !retained_file_) fail_missing();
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
  }
  const std::optional<SessionHeader> header = membership_.try_join(*shared_file_);
  if (header) join(*header);
  return header.has_value();
}

// They may still be in use with a main file that has since been deleted or renamed, or a joiner may be about
// to carry their session on.
bool Session::try_own_side_files() const {
  if (log_file_->locked_by_another(0, 1) || shared_file_->locked_by_another(0, 1)) return false;
  const std::optional<SessionHeader> last = read_session_header(*shared_file_);
  return !last || !membership_.vouched_for(*last) || planted("first_opener_ignores_joiner");
}

void Session::join(const SessionHeader& header) {
  if (header.layout_version != shared_layout_version) {
    fail(Errc::incompatible, path_, "is open in processes that use shared-memory layout ",
         header.layout_version, ", but this Wharf uses layout ", shared_layout_version, "; close them first");
  }
  const bool same_log = header.log_file_identity == log_file_->status().identity;
  if (!same_log || header.shared_file_identity != shared_file_->status().identity) {
    fail(Errc::incompatible, (same_log ? shared_file_ : log_file_)->path(),
         "was deleted or replaced while in use; close every handle, which saves all commits in the main ",
         "file, and open it again");
  }
  map_files(header);
  region_->incarnate();
  // If the members all died as we came, a reader that worked alone may since have served the log's tail.
  if (const Position head = region()->head.key(); head > region()->durable.load() && !other_users()) {
    reached("open.flushes_for_the_dead");
    const OwnSlot slot(region());
    Flusher(log(), slot).await(head, deadline());
  }
  membership_.enter(header.session);
}

bool Session::try_attach_frozen() {
  if (!membership_.try_freeze()) return false;
  try {  // so that recovery can make durable what we are about to read
    log_file_ = File::open(path_ + "-log", Access::write);
  } catch (const Error& error) {
    if (error.code() != Errc::read_only) throw;
    log_file_ = File::open(path_ + "-log", Access::read);
    log_is_writable_ = false;
  }
  if (!log_file_) log_file_ = File::anonymous(path_ + "-log");
  shared_file_ = File::anonymous(path_ + "-shm");
  retained_file_ = File::anonymous(path_ + "-old");
  start_session();
  return true;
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

uint32_t Session::commit_pages_max() const {
  return std::min(commit_pages_limit, region_->header().segment_bytes / page_bytes() / 2);
}

}  // namespace wharf
