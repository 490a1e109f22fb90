#include "files/pending_file.h"

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;

constexpr uint64_t pending_byte = uint64_t{1} << 60;  // apart from those that a database's handles lock

[[noreturn]] void fail_taken(const std::string& path) {
  fail(Errc::busy, path, "is being written by another process; wait for it, or choose another name");
}

File open_again(const File& file) {
  std::optional<File> again = File::open(file.path(), Access::read);
  if (!again || again->status().identity != file.status().identity) fail_taken(file.path());
  return std::move(*again);
}

File open_locked(const std::string& path, const File* like) {
  std::optional<File> file = File::open(path, Access::create_flagged, like);
  if (!file) fail(Errc::not_found, path, "its directory does not exist; create it, or check the path");
  if (!file->try_lock(pending_byte, 1, platform::LockKind::exclusive)) fail_taken(path);
  if (!file->has_its_name()) fail_taken(path);  // the last holder of the lock may have published it
  if (!file->is_flagged())
    fail(Errc::invalid_argument, path,
         "is not a file that Wharf made, and was left untouched; move it, or choose another name");
  if (like != nullptr && file->status().size == 0) file->copy_rights(*like);
  return std::move(*file);
}

// A leftover is removed rather than emptied, since it may have another owner or mode.
File create_locked(const std::string& path, const File* like) {
  File file = open_locked(path, like);
  if (file.status().size == 0) return file;
  reached("pending_file.leftover");
  platform::remove_file(path);
  file = open_locked(path, like);
  if (file.status().size != 0) fail_taken(path);
  return file;
}

}  // namespace

PendingFile::PendingFile(std::string path, const File* like)
    : path_(std::move(path)),
      file_(create_locked(platform::sibling_path(path_, ".wharf-partial"), like)),
      waiter_(open_again(file_)) {}

PendingFile::~PendingFile() {
  if (!published_) platform::remove_file(file_.path());
}

void PendingFile::publish() {
  writer_.sync();
  reached("pending_file.before_rename");
  platform::rename_file(file_.path(), path_);
  published_ = true;
  file_.set_flag(false);
  file_.sync_directory(path_);
}

}  // namespace wharf
