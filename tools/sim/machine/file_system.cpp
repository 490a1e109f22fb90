#include "machine/file_system.h"

#include <algorithm>
#include <utility>

#include "attach/turnstile.h"
#include "base/fail.h"
#include "platform/door.h"

namespace wharf::sim {

using platform::Access;
using platform::LockKind;

// Linux writes a directory back by itself sooner or later. Until then each removed file takes address space.
constexpr size_t unsynced_renames_max = 30;

Inode* FileSystem::find(const std::string& path) {
  const auto found = std::ranges::find_if(
      inodes_, [&](const Inode& inode) { return inode.linked && inode.file.name() == path; });
  return found == inodes_.end() ? nullptr : &*found;
}

Inode& FileSystem::create(const std::string& name, bool in_memory) {
  names_used_.insert(name);
  Inode& inode = inodes_.emplace_back(name, in_memory);
  inode.identity = ++identities_used_;
  return inode;
}

bool FileSystem::has_had_name_with(std::string_view part) const {
  return std::ranges::any_of(names_used_,
                             [&](const std::string& name) { return name.find(part) != std::string::npos; });
}

int FileSystem::describe(Inode& inode, Process& owner, bool writable) {
  descriptions_[descriptors_used_] = {&inode, &owner, writable, inode.errors_reported};
  return descriptors_used_++;
}

bool FileSystem::is_open(const Inode& inode) const {
  return std::ranges::any_of(descriptions_, [&](const auto& open) { return open.second.inode == &inode; });
}

int FileSystem::open(const std::string& path, Access access, Process& owner) {
  Inode* inode = find(path);
  if (inode == nullptr) {
    if (access < Access::create) return -1;
    inode = &create(path, false);
    inode->linked = true;
    inode->flagged = access == Access::create_flagged;
  }
  return describe(*inode, owner, access != Access::read);
}

int FileSystem::open_anonymous(const std::string& label, Process& owner) {
  inodes_.remove_if([&](const Inode& inode) { return inode.file.in_memory() && !is_open(inode); });
  return describe(create(label, true), owner, true);
}

int FileSystem::open_again(int descriptor) {
  const Description& old = description(descriptor);
  return describe(*old.inode, *old.owner, old.writable);
}

int FileSystem::share(int descriptor, Process& owner) {
  const int copy = open_again(descriptor, owner);
  for (Lock lock : std::vector(locks_)) {
    if (std::exchange(lock.descriptor, copy) == descriptor) locks_.push_back(lock);
  }
  return copy;
}

void FileSystem::close(int descriptor) {
  std::erase_if(locks_, [&](const Lock& lock) { return lock.descriptor == descriptor; });
  descriptions_.erase(descriptor);
}

void FileSystem::close_all(const Process& owner) {
  std::erase_if(locks_, [&](const Lock& lock) { return description(lock.descriptor).owner == &owner; });
  std::erase_if(descriptions_, [&](const auto& entry) { return entry.second.owner == &owner; });
}

std::optional<platform::ByteRange> FileSystem::blocker(int descriptor, uint64_t offset, uint64_t size,
                                                       LockKind kind) {
  const Inode* inode = description(descriptor).inode;
  const auto found = std::ranges::find_if(locks_, [&](const Lock& lock) {
    return lock.inode == inode && lock.descriptor != descriptor && lock.begin < offset + size &&
           offset < lock.end && (kind == LockKind::exclusive || lock.kind == LockKind::exclusive);
  });
  if (found == locks_.end()) return std::nullopt;
  return platform::ByteRange{found->begin, found->end - found->begin};
}

bool FileSystem::locks_exclusively(const Process& owner, std::string_view suffix) {
  return std::ranges::any_of(locks_, [&](const Lock& lock) {
    // A seat gives its holder no right to hold up anyone.
    const bool is_seat = lock.begin - Turnstile::seat_bytes.offset < Turnstile::seat_bytes.size;
    return lock.kind == LockKind::exclusive && !is_seat && lock.begin < platform::Door::proof_bytes.offset &&
           description(lock.descriptor).owner == &owner &&
           description(lock.descriptor).inode->file.name().ends_with(suffix);
  });
}

std::vector<std::pair<const Process*, uint64_t>> FileSystem::locks_in(const std::string& path,
                                                                      platform::ByteRange range) {
  std::vector<std::pair<const Process*, uint64_t>> found;
  for (const Lock& lock : locks_) {
    if (lock.inode->file.name() == path && lock.begin >= range.offset && lock.begin < range.end())
      found.emplace_back(description(lock.descriptor).owner, lock.begin);
  }
  return found;
}

bool FileSystem::try_lock(int descriptor, uint64_t offset, uint64_t size, LockKind kind) {
  if (blocker(descriptor, offset, size, kind)) return false;
  unlock(descriptor, offset, size);
  locks_.push_back({descriptor, description(descriptor).inode, offset, offset + size, kind});
  return true;
}

void FileSystem::unlock(int descriptor, uint64_t offset, uint64_t size) {
  std::vector<Lock> remaining;
  for (const Lock& lock : locks_) {
    if (lock.descriptor != descriptor) {
      remaining.push_back(lock);
      continue;
    }
    Lock before = lock;
    Lock after = lock;
    before.end = std::min(lock.end, offset);
    after.begin = std::max(lock.begin, offset + size);
    if (before.begin < before.end) remaining.push_back(before);
    if (after.begin < after.end) remaining.push_back(after);
  }
  locks_ = std::move(remaining);
}

void FileSystem::rename(const std::string& from, const std::string& to) {
  Inode* moved = find(from);
  INVARIANT(moved != nullptr);
  renames_.push_back({moved, from, find(to)});
  drop_name(to);
  moved->file.rename(to);
}

bool FileSystem::exchange(const std::string& one, const std::string& other) {
  Inode* moved = find(one);
  Inode* replaced = find(other);
  if (moved == nullptr || replaced == nullptr) return false;
  renames_.push_back({moved, one, replaced});
  moved->file.rename(other);
  replaced->file.rename(one);
  return true;
}

void FileSystem::unlink(const std::string& path) {
  if (renames_.size() >= unsynced_renames_max) sync_directory();
  renames_.push_back({nullptr, path, find(path)});
  drop_name(path);
}

void FileSystem::drop_name(const std::string& path) {
  if (Inode* inode = find(path)) inode->linked = false;
}

void FileSystem::undo(const Rename& rename) {
  drop_name(rename.from);
  if (rename.moved != nullptr && rename.replaced != nullptr)
    rename.replaced->file.rename(rename.moved->file.name());
  if (rename.moved != nullptr) rename.moved->file.rename(rename.from);
  if (rename.moved != nullptr) rename.moved->flagged = true;  // it was cleared after the rename, if at all
  if (rename.replaced != nullptr) rename.replaced->linked = true;
}

void FileSystem::sync_directory() {
  renames_.clear();
  inodes_.remove_if([&](const Inode& inode) { return !inode.linked && !is_open(inode); });
  for (Inode& inode : inodes_) inode.name_durable = inode.linked;
}

void FileSystem::cut_power(Random& random) {
  INVARIANT(!in_use());
  for (; !renames_.empty() && random.one_in(2); renames_.pop_back()) undo(renames_.back());
  for (const Rename& kept : std::exchange(renames_, {})) {
    if (kept.moved != nullptr) kept.moved->name_durable = true;
  }
  // Each cut may leave one more file set aside, and nothing reads those.
  inodes_.remove_if(
      [&](const Inode& inode) { return inode.file.name().find("-aside-") != std::string::npos; });
  inodes_.remove_if(
      [&](const Inode& inode) { return !inode.linked || (!inode.name_durable && random.one_in(2)); });
  for (Inode& inode : inodes_) {
    inode.file.cut_power(random);
    inode.name_durable = true;
    inode.errors_reported = inode.write_back_errors;
  }
}

}  // namespace wharf::sim
