// One directory, its open file descriptions and their byte locks, by Linux's rules.
#pragma once

#include <list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "machine/scheduler.h"
#include "machine/stored_file.h"
#include "platform/file.h"

namespace wharf::sim {

struct Inode {
  Inode(const std::string& name, bool in_memory) : file(name, in_memory) {}

  StoredFile file;
  uint64_t identity = 0;
  bool linked = false;
  bool flagged = false;
  bool name_durable = false;
  uint64_t write_back_errors = 0;
  uint64_t errors_reported = 0;  // to anyone. A new description is told of the rest
};

struct Description {
  // Whether there is one that it has not been told of.
  bool take_write_back_error() {
    if (errors_reported == inode->write_back_errors) return false;
    errors_reported = inode->errors_reported = inode->write_back_errors;
    return true;
  }

  Inode* inode = nullptr;
  Process* owner = nullptr;
  bool writable = false;
  uint64_t errors_reported = 0;
};

class FileSystem {
 public:
  // A descriptor, or -1 if there is no such file.
  int open(const std::string& path, platform::Access access, Process& owner);
  int open_anonymous(const std::string& label, Process& owner);
  int open_again(int descriptor, Process& owner) {
    return describe(*description(descriptor).inode, owner, true);
  }
  bool is_open(int descriptor) const { return descriptions_.contains(descriptor); }
  int open_again(int descriptor);
  int share(int descriptor, Process& owner);  // the same, with copies of its locks
  void close(int descriptor);
  void close_all(const Process& owner);
  Description& description(int descriptor) { return descriptions_.at(descriptor); }
  bool in_use() const { return !descriptions_.empty(); }

  bool try_lock(int descriptor, uint64_t offset, uint64_t size, platform::LockKind kind);
  void unlock(int descriptor, uint64_t offset, uint64_t size);
  std::optional<platform::ByteRange> blocker(int descriptor, uint64_t offset, uint64_t size,
                                             platform::LockKind kind);
  // On a file so named. The locks that only show who has the shared memory do not count.
  bool locks_exclusively(const Process& owner, std::string_view suffix);
  // The owner and the first byte of each lock that starts in that range.
  std::vector<std::pair<const Process*, uint64_t>> locks_in(const std::string& path,
                                                            platform::ByteRange range);

  void rename(const std::string& from, const std::string& to);
  bool exchange(const std::string& one, const std::string& other);  // false if either is missing
  void unlink(const std::string& path);
  void sync_directory();
  void cut_power(Random& random);  // nothing may be open

  std::list<Inode>& inodes() { return inodes_; }
  bool has_had_name_with(std::string_view part) const;
  Inode* find(const std::string& path);
  // The file whose mappings cover this address, if any.
  const StoredFile* mapped_at(const void* address) const {
    for (const Inode& inode : inodes_) {
      const auto offset =
          reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(inode.file.data());
      if (offset < StoredFile::bytes_max) return &inode.file;
    }
    return nullptr;
  }

 private:
  struct Lock {
    int descriptor;
    const Inode* inode;
    uint64_t begin, end;
    platform::LockKind kind;
  };

  // One that a power cut may undo, along with all later ones. In an unlink, nothing is moved.
  struct Rename {
    Inode* moved;
    std::string from;
    Inode* replaced;
  };

  bool is_open(const Inode& inode) const;
  void drop_name(const std::string& path);
  void undo(const Rename& rename);
  Inode& create(const std::string& name, bool in_memory);
  int describe(Inode& inode, Process& owner, bool writable);

  std::list<Inode> inodes_;
  std::map<int, Description> descriptions_;
  std::vector<Lock> locks_;
  std::vector<Rename> renames_;
  int descriptors_used_ = 0;
  uint64_t identities_used_ = 0;
  std::set<std::string> names_used_;
};

}  // namespace wharf::sim
