#include "files/pending_file.h"

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;
using platform::Path;

constexpr uint64_t pending_byte = uint64_t{1} << 60;  // apart from those that a database's handles lock

[[noreturn]] void fail_taken(const std::string& path) {
  fail(Errc::busy, path, "is being written by another process; wait for it, or choose another name");
}

File open_again(const File& file) {
  std::optional<File> again = File::open(file.path(), Access::read);
  if (!again || again->status().identity != file.status().identity) fail_taken(file.path());
  return std::move(*again);
}

void lock(const File& file) {
  // The last holder of the lock may have published the file, or removed it.
  if (!file.try_lock(pending_byte, 1, platform::LockKind::exclusive) || !file.has_its_name())
    fail_taken(file.path());
}

// A file that is there already is never written to, since anyone may have made it and have it open.
void remove_leftover(const Path& path) {
  const std::optional<File> leftover = File::open(path, Access::write);
  if (!leftover) return;
  reached("pending_file.leftover");
  lock(*leftover);
  if (!leftover->is_flagged())
    fail(Errc::invalid_argument, path,
         "is not a file that Wharf made, and was left untouched; move it, or choose another name");
  if (!platform::remove_if_permitted(path))
    fail(Errc::io, path,
         "is in the way, and cannot be removed; have its owner remove it, or choose another name");
}

File create_locked(const Path& target, const File* like) {
  const Path path = platform::sibling_path(target, ".wharf-partial");
  remove_leftover(path);
  std::optional<File> file = File::create_for(target, path, like);
  if (!file) fail_taken(path);
  lock(*file);
  return std::move(*file);
}

}  // namespace

PendingFile::PendingFile(Path path, const File* like)
    : path_(std::move(path)), file_(create_locked(path_, like)), waiter_(open_again(file_)) {}

PendingFile::~PendingFile() {
  if (!published_) platform::remove_file(file_.path());
}

void PendingFile::take_name() {
  writer_.sync();
  reached("pending_file.before_rename");
  platform::rename_file(file_.path(), path_);
  published_ = true;
}

bool PendingFile::is_held(const File& file) {
  return file.locked_by_another(pending_byte, 1);
}

void PendingFile::publish() {
  take_name();
  file_.set_flag(false);
  file_.sync_directory(path_);
}

}  // namespace wharf
