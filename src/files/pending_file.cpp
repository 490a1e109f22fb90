#include "files/pending_file.h"

#include <charconv>
#include <iomanip>

#include "base/fail.h"
#include "base/hooks.h"
#include "files/side_files.h"
#include "files/sqlite_neighbours.h"
#include "log/record.h"
#include "platform/output.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;
using platform::LockKind;
using platform::Path;

constexpr std::string_view suffix = ".wharf-partial";
constexpr std::string_view aside_suffix = ".wharf-aside";
constexpr int random_digits = 8;
constexpr uint64_t pending_byte = uint64_t{1} << 60;  // apart from those that a database's handles lock

[[noreturn]] void fail_taken(const std::string& path) {
  fail(Errc::busy, path, "is being written by another process; wait for it, or choose another name");
}

Path usual_name(const Path& target) {
  return platform::sibling_path(target, std::string(suffix));
}

Path random_name(const Path& target, uint32_t number) {
  return platform::sibling_path(
      target, concat(".", std::hex, std::setfill('0'), std::setw(random_digits), number, suffix));
}

bool is_random_name(const Path& path, const Path& target) {
  std::string_view name = path.name();
  if (!name.ends_with(suffix) || name.size() < suffix.size() + random_digits) return false;
  name = name.substr(name.size() - suffix.size() - random_digits, random_digits);
  uint32_t number = 0;
  std::from_chars(name.begin(), name.end(), number, 16);
  return path == random_name(target, number);
}

// The name from which a file is exchanged with the one that it replaces. It says which two those are, since a third may get
// the target's name at the last moment, and must never pass for a leftover.
Path aside_name(const Path& target, uint32_t one, uint32_t other) {
  return platform::sibling_path(target, concat(".", std::hex, std::setfill('0'), std::setw(2 * random_digits),
                                               uint64_t{one} << 32 | other, aside_suffix));
}

uint32_t mark_of(platform::FileIdentity identity) {
  return checksum(bytes_of(identity.inode));  // a device's number may change at a restart
}

// Whether it has such a name, and is one of its two files.
bool is_set_aside(const Path& path, const Path& target) {
  constexpr size_t digits = size_t{2} * random_digits;
  std::string_view name = path.name();
  if (!name.ends_with(aside_suffix) || name.size() < aside_suffix.size() + digits) return false;
  name = name.substr(name.size() - aside_suffix.size() - digits, digits);
  uint64_t marks = 0;
  std::from_chars(name.begin(), name.end(), marks, 16);
  const uint32_t one = marks >> 32, other = marks;
  const std::optional<platform::FileIdentity> found =
      path == aside_name(target, one, other) ? platform::identity_at(path) : std::nullopt;
  return found && (mark_of(*found) == one || mark_of(*found) == other);
}

// Of two who take a shared lock, at least one sees the other. The last holder may have published the file, or removed it.
bool try_hold(const File& file, LockKind kind) {
  return file.try_lock(pending_byte, 1, kind) &&
         (kind == LockKind::exclusive || !PendingFile::is_held(file)) && file.has_its_name();
}

// A database gets its header last, and starts with zeros until then.
bool starts_like_an_output(const File& file) {
  std::array<char, 16> bytes{};
  file.read(0, bytes);
  const std::string_view start(bytes.data(), bytes.size());
  return all_zeros(bytes) || start.ends_with("WharfBak") || start.starts_with("\x89Wharf");
}

// One that cannot be opened stays, since only its lock would tell.
void remove_if_abandoned(const Path& path, PendingFile::Leftovers& found) {
  std::optional<File> file = File::open_found(path, Access::write);
  const bool writable = file.has_value();
  if (!writable) file = File::open_found(path, Access::read);  // as the umask leaves a teammate's
  if (!file) return;
  reached("pending_file.leftover");
  if (!try_hold(*file, writable ? LockKind::exclusive : LockKind::shared)) {
    found.being_written = true;
  } else if (starts_like_an_output(*file)) {
    SideFiles::remove(path);  // which a salvage has
    found.removed |= platform::remove_if_permitted(path);
    file->sync_removal();
  }
}

// Pacing protects commits on a local disk, and a cloud mount may refuse a second open.
std::unique_ptr<PacedWriter> paced(File file) {
  std::optional<File> waiter;
  if (file.file_system() != platform::FileSystemKind::network) waiter = File::open(file.path(), Access::read);
  return PacedWriter::create(std::move(file), std::move(waiter));
}

File create_named(const Path& target, const std::string& name, std::span<const File* const> sources,
                  platform::GivenTo owner) {
  std::optional<File> file = File::create_for(target, target.with_name(name), sources, owner);
  if (!file) fail_taken(target);
  return std::move(*file);
}

// A file that is there already is never written to, since anyone may have made it and have it open.
std::unique_ptr<PacedWriter> create_locked(const Path& target, std::span<const File* const> sources,
                                           platform::GivenTo owner) {
  if (PendingFile::remove_leftovers(target).being_written) fail_taken(target);
  SetAside aside(target);
  if (!sources.empty() && aside.is_any && !platform::size_of(target)) {
    if (!aside.models.empty()) aside.models.insert(aside.models.end(), sources.begin(), sources.end());
    sources = aside.models;
  }
  std::optional<File> file = File::create_for(target, usual_name(target), sources, owner);
  if (!file) file = File::create_for(target, random_name(target, platform::random_u64()), sources, owner);
  if (!file || !try_hold(*file, LockKind::exclusive)) fail_taken(target);
  return paced(std::move(*file));
}

}  // namespace

// What cannot be listed, opened or removed is in nobody's way.
PendingFile::Leftovers PendingFile::remove_leftovers(const Path& target) {
  std::vector<Path> paths;
  unrecorded(
      "the usual name is still tried", [&] { paths = platform::neighbours_of(target); }, Errc::io);
  std::erase_if(
      paths, [&](const Path& path) { return !is_random_name(path, target) && !is_set_aside(path, target); });
  paths.push_back(usual_name(target));
  Leftovers found;
  for (const Path& path : paths) remove_if_abandoned(path, found);
  return found;
}

PendingFile::PendingFile(Path path, std::span<const File* const> sources, platform::GivenTo owner)
    : path_(std::move(path)), writer_(create_locked(path_, sources, owner)) {}

PendingFile::PendingFile(Path path, const std::string& temporary_name, std::span<const File* const> sources,
                         platform::GivenTo owner)
    : path_(std::move(path)), writer_(paced(create_named(path_, temporary_name, sources, owner))) {}

PendingFile::~PendingFile() {
  unrecorded("the next output of that name removes it", [&] {
    if (published_ || !has_temporary_name()) return;
    platform::remove_file(temporary_);
    file_.sync_removal();
  });
}

bool PendingFile::has_temporary_name() const {
  return temporary_ == file_.path() ? file_.has_its_name()
                                    : platform::identity_at(temporary_) == file_.status().identity;
}

// If it was deleted, its name may be that of another's unfinished file.
void PendingFile::check_is_ours() const {
  if (has_temporary_name()) return;
  fail(Errc::busy, temporary_, "was deleted or replaced while it was being written, so ", path_.name(),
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

bool PendingFile::is_unfinished(const Path& path, const Path& target) {
  return path == usual_name(target) || is_random_name(path, target) || is_set_aside(path, target);
}

// Another file may get the name at the last moment, and a rename would destroy that unseen. An exchange can be undone.
// A share may renumber the files that it renames, so there nothing would tell which one came back.
bool PendingFile::replace(const File& judged) {
  const platform::FileIdentity expected = judged.status().identity;
  reached("pending_file.replaces");
  // The lock keeps it from passing for a leftover while it has the temporary name.
  const bool may_exchange = file_.file_system() != platform::FileSystemKind::network &&
                            judged.try_lock(pending_byte, 1, LockKind::shared);
  if (may_exchange && is_temporary(file_.path())) {
    const Path aside = aside_name(path_, mark_of(file_.status().identity), mark_of(expected));
    if (aside != temporary_ && !platform::rename_to_free_name(temporary_, aside)) fail_taken(aside);
    temporary_ = aside;
  }
  if (!may_exchange || !platform::exchange_names(temporary_, path_)) {
    platform::rename_file(temporary_, path_);
    return true;
  }
  reached("pending_file.exchanged");
  if (platform::identity_at(temporary_).value_or(expected) == expected) {
    platform::remove_file(temporary_);
    return true;
  }
  if (platform::identity_at(path_) != file_.status().identity ||
      !platform::exchange_names(temporary_, path_)) {
    fail(Errc::busy, path_,
         "changed hands while it was being replaced, and an earlier file of that name is now ",
         temporary_.name(), "; move that away if it is needed, and try again");
  }
  file_.sync_directory(temporary_);
  return false;
}

void PendingFile::publish(const Claim& claim) {
  writer_->sync();
  std::optional<File> replaced;  // its lock keeps openers out until the new name is durable
  file_.finish_output();
  while (!published_) {
    replaced.reset();
    replaced = claim();
    set_sqlite_logs_aside(file_, path_);
    reached("pending_file.before_rename");
    check_is_ours();
    if (!replaced) {
      published_ = platform::rename_to_free_name(temporary_, path_);
    } else if (replaced->has_its_name()) {
      published_ = replace(*replaced);
    }
  }
  try {
    file_.sync_directory(path_);
    if (replaced) replaced->sync_removal();
  } catch (const Error& error) {
    fail(Errc::outcome_unknown, path_, "is the new file now, but a power cut may undo that (", error.what(),
         ")");
  }
}

}  // namespace wharf
