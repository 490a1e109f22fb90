#include "files/pending_file.h"

#include "base/fail.h"
#include "base/hooks.h"
#include "platform/output.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;
using platform::LockKind;
using platform::Path;

constexpr const char* suffix = ".wharf-partial";
constexpr uint64_t pending_byte = uint64_t{1} << 60;  // apart from those that a database's handles lock

[[noreturn]] void fail_taken(const std::string& path) {
  fail(Errc::busy, path, "is being written by another process; wait for it, or choose another name");
}

File open_again(const File& file) {
  std::optional<File> again = File::open(file.path(), Access::read);
  if (!again || again->status().identity != file.status().identity) fail_taken(file.path());
  return std::move(*again);
}

// Of two who take a shared lock, at least one sees the other.
void lock(const File& file, LockKind kind = LockKind::exclusive) {
  // The last holder of the lock may have published the file, or removed it.
  if (!file.try_lock(pending_byte, 1, kind) || (kind == LockKind::shared && PendingFile::is_held(file)) ||
      !file.has_its_name())
    fail_taken(file.path());
}

// A file that is there already is never written to, since anyone may have made it and have it open. False if it is
// another user's to remove. One that cannot be opened may have a live writer, since only a lock would tell.
bool try_remove_leftover(const Path& path) {
  if (platform::is_anothers_and_closed(path)) return false;
  std::optional<File> leftover;
  const bool writable = !caught([&] { leftover = File::open(path, Access::write); }, Errc::read_only);
  if (!writable) leftover = File::open(path, Access::read);  // as the umask leaves a teammate's
  if (!leftover) return true;
  reached("pending_file.leftover");
  lock(*leftover, writable ? LockKind::exclusive : LockKind::shared);
  if (!leftover->is_flagged())
    fail(Errc::invalid_argument, path,
         "is not a file that Wharf made, and was left untouched; move it, or choose another name");
  return platform::remove_if_permitted(path);
}

Path choose_free_name(const Path& target) {
  Path usual = platform::sibling_path(target, suffix);
  const std::optional<Path> own = platform::sibling_for_this_user(target, suffix);
  const bool own_is_free = own && try_remove_leftover(*own);
  if (try_remove_leftover(usual)) return usual;
  if (own_is_free) return *own;
  fail(Errc::io, usual,
       "is in the way, and cannot be removed; have its owner remove it, or choose another name");
}

std::unique_ptr<PacedWriter> create_locked(const Path& target, std::span<const File* const> sources) {
  const Path path = choose_free_name(target);
  std::optional<File> file = File::create_for(target, path, sources);
  if (!file) fail_taken(path);
  lock(*file);
  File waiter = open_again(*file);
  return PacedWriter::create(std::move(*file), std::move(waiter));
}

}  // namespace

PendingFile::PendingFile(Path path, std::span<const File* const> sources)
    : path_(std::move(path)), writer_(create_locked(path_, sources)) {}

PendingFile::~PendingFile() {
  succeeds([&] {
    if (!published_ && file_.has_its_name()) platform::remove_file(file_.path());
  });
}

// If it was deleted, its name may be that of another's unfinished file.
void PendingFile::check_is_ours() const {
  if (file_.has_its_name()) return;
  fail(Errc::busy, file_.path(), "was deleted or replaced while it was being written, so ", path_.name(),
       " was left untouched; try again");
}

void PendingFile::take_name() {
  writer_->sync();
  reached("pending_file.before_rename");
  check_is_ours();
  platform::rename_file(file_.path(), path_);
  published_ = true;
}

bool PendingFile::is_held(const File& file) {
  return file.locked_by_another(pending_byte, 1);
}

bool PendingFile::is_temporary(const Path& path) {
  return path.name().ends_with(suffix);
}

void PendingFile::publish(const Claim& claim) {
  writer_->sync();
  std::optional<File> replaced;  // its lock keeps openers out until the new name is durable
  while (!published_) {
    replaced.reset();
    replaced = claim();
    reached("pending_file.before_rename");
    check_is_ours();
    if (!replaced) {
      published_ = platform::rename_to_free_name(file_.path(), path_);
    } else if (replaced->has_its_name()) {
      platform::rename_file(file_.path(), path_);
      published_ = true;
    }
  }
  try {
    file_.sync_directory(path_);
    file_.set_flag(false);
  } catch (const Error& error) {
    fail(Errc::outcome_unknown, path_, "is the new file now, but a power cut may undo that (", error.what(),
         ")");
  }
}

}  // namespace wharf
