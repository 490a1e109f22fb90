#include "attach/session.h"

#include "base/hooks.h"
#include "files/file_match.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;

constexpr uint32_t commit_pages_limit = 512;
constexpr platform::Nanos first_nap = 50 * platform::microsecond;
constexpr platform::Nanos nap_max = 5 * platform::millisecond;
// Locks seen one after another may be from different moments, so a refusal needs this many sightings.
constexpr int sightings_to_refuse = 20;

}  // namespace

Session::Session(const std::string& path, const Options& options)
    : path_(platform::resolve_path(path)),
      options_(options),
      locks_(open_main()),
      membership_(locks_),
      side_files_(locks_) {
  try {
    attach();
    if (!options_.read_only) check_closed_copy(region_->header().floor);
    if (!frozen_) membership_.become_user();
  } catch (...) {
    detach();
    throw;
  }
}

Session::~Session() {
  detach();
}

// The side files stay held until we are no longer attached. Otherwise they could be removed while we are
// paused, and a newcomer could neither join us nor be first.
void Session::detach() noexcept {
  log_.reset();
  region_.reset();
  try {
    membership_.withdraw();
    reached("close.withdrawn");
    side_files_.let_go();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // Closing the files drops the locks all the same.
  }
}

void Session::fail_missing() const {
  fail(Errc::not_found, path_, "there is no such database; check the path, or allow it to be created");
}

void Session::check_writable() const {
  if (!options_.read_only) return;
  fail(Errc::read_only, path_, "this handle is read-only; open one without Options::read_only");
}

File Session::open_main() {
  check_geometry(options_.geometry, path_);
  std::optional<File> file;
  try {
    file = File::open(path_, may_create() ? Access::create : Access::write);
    main_is_writable_ = true;
  } catch (const Error& error) {
    if (error.code() != Errc::read_only || !options_.read_only) throw;
    file = File::open(path_, Access::read);
    main_is_writable_ = false;
  }
  if (!file && may_create())
    fail(Errc::not_found, path_, "its directory does not exist; check the path, or make the directory");
  if (!file) fail_missing();
  if (main_is_writable_ && !options_.allow_network_file_system &&
      file->file_system() == platform::FileSystemKind::network) {
    fail(Errc::incompatible, path_, "is on a network or FUSE file system, where shared memory and locks ",
         "cannot be trusted; move it to a local disk, or see Options::allow_network_file_system");
  }
  check_is_database(*file);  // before any side file is made
  lock_anchor_ = file->map(1, Access::read);
  return std::move(*file);
}

File Session::open_main_writer() const {
  return locks_.reopen_for_writing();
}

void Session::attach() {
  const Deadline limit = deadline();
  int sightings = 0;
  for (platform::Nanos nap = first_nap;; nap = std::min(nap * 2, nap_max)) {
    const Attempt attempt = try_attach();
    if (attempt == Attempt::attached) return;
    log_.reset();
    region_.reset();
    membership_.withdraw();
    if (!locks_.has_its_name()) {  // whatever has the name now is the database
      reached("open.replaced");
      side_files_.let_go();
      locks_ = open_main();
    }
    const bool other_users = membership_.other_users();
    if (attempt == Attempt::no_write_access && other_users) {
      fail(Errc::read_only, path_, "is open for writing, and reading it meanwhile needs write access to it ",
           "and to its side files; get that, or wait until the writers have closed it");
    }
    sightings = other_users ? sightings + 1 : 0;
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

// A reader that cannot share the side files works alone, if no writer is attached.
Session::Attempt Session::try_attach() {
  main_reader_ = File::open(path_, Access::read);
  if (!main_reader_ || main_reader_->status().identity != locks_.status().identity) return Attempt::again;
  Attempt otherwise = Attempt::no_write_access;
  try {
    frozen_ = false;
    if (main_is_writable_) return try_share() ? Attempt::attached : Attempt::again;
  } catch (const Error& error) {
    const bool no_room =
        error.code() == Errc::no_space && options_.read_alone_if_full && !membership_.other_users();
    if (!options_.read_only || (error.code() != Errc::read_only && !no_room)) throw;
    if (no_room && planted("lone_reader_refused_early")) fail(Errc::read_only, path_, "is open for writing");
    if (no_room) otherwise = Attempt::again;
    log_.reset();
    region_.reset();
    membership_.withdraw();
  }
  if (!membership_.try_freeze()) return otherwise;
  frozen_ = true;
  log_is_writable_ = side_files_.open_unshared();
  if (!locks_.has_its_name()) return Attempt::again;
  start_session(read_header());
  return Attempt::attached;
}

bool Session::try_share() {
  if (!side_files_.try_hold()) return false;
  if (membership_.try_be_first()) {
    if (!side_files_.have_their_names()) return false;
    const std::optional<SessionHeader> last = read_session_header(side_files_.shared());
    // A joiner may be about to carry the last session on.
    if (!last || !membership_.vouched_for(*last) || planted("first_opener_ignores_joiner")) {
      const std::optional<FileHeader> header = read_header();
      if (!side_files_.try_make_own(header)) return false;
      side_files_.follow_rights();
      start_session(header);
      return true;
    }
    membership_.withdraw();
  }
  const std::optional<SessionHeader> header = membership_.try_join(side_files_.shared());
  if (!header || !side_files_.have_their_names()) return false;
  join(*header);
  return true;
}

std::optional<FileHeader> Session::read_header() const {
  std::optional<FileHeader> header = read_file_header(locks_);
  if (!header && !may_create()) fail_missing();
  return header;
}

void Session::join(const SessionHeader& header) {
  if (header.layout_version != shared_layout_version) {
    fail(Errc::incompatible, path_, "is open in processes that use shared-memory layout ",
         header.layout_version, ", but this Wharf uses layout ", shared_layout_version, "; close them first");
  }
  const bool same_log = header.log_file_identity == side_files_.log().status().identity;
  if (!same_log || header.shared_file_identity != side_files_.shared().status().identity ||
      header.retained_file_identity != side_files_.retained().status().identity) {
    fail(Errc::incompatible, path_,
         "one of its side files was deleted or replaced while in use; close every ",
         "handle, which saves all commits in the main file, and open it again");
  }
  side_files_.follow_rights();
  map_files(header);
  region_->incarnate();
  log_->check_head_is_current();
  // If the members all died as we came, a reader that worked alone may since have served the log's tail.
  if (const Position head = region()->head.key(); head > region()->durable.load() && !other_users()) {
    reached("open.flushes_for_the_dead");
    const OwnSlot slot(region());
    Flusher(log(), slot).await(head, deadline());
  }
  membership_.enter(header.session);
}

void Session::map_files(const SessionHeader& header) {
  const File& log = side_files_.log();
  region_.emplace(side_files_.shared(), locks_, header);
  // Write-back skips read-only mappings when it write-protects a page, which matters with many processes.
  const std::optional<File> reader = frozen_ ? std::nullopt : File::open(log.path(), Access::read);
  log_.emplace(*region_, log, reader && reader->status().identity == log.status().identity ? *reader : log);
}

// Each writer that finds the check undone does it, so none waits for another. Nobody commits until one has
// finished, so a later page proves nothing after that.
void Session::check_closed_copy(Position floor) const {
  Atomic<uint32_t>& unchecked = region()->may_be_torn_copy;
  if (unchecked.load() == 0) return;
  const Deadline patience(Deadline::forever, &options_.interrupted);
  try {
    check_has_no_later_page(locks_, page_bytes(), floor - 1, [&] {
      patience.check(path_, "a check of this copy");
      return unchecked.load() != 0;
    });
  } catch (const Error& error) {
    if (error.code() != Errc::incompatible || unchecked.load() != 0) throw;
  }
  if (unchecked.compare_exchange(1, 0)) note_unchanged(locks_);
}

uint32_t Session::commit_pages_max() const {
  return std::min(commit_pages_limit, region_->header().segment_bytes / page_bytes() / 2);
}

}  // namespace wharf
