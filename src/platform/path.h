// Where a file is: a name in a directory.
#pragma once

#include <memory>
#include <optional>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include "base/fail.h"

namespace wharf::platform {

class Description;
struct FileIdentity;
struct HiddenFiles;

// One that comes from resolve_path holds its directory open, so it stays in that directory whatever becomes
// of the way there: a rename, a mount, a chroot. Its text is for messages. One that is made from text is
// looked up afresh at each use.
class Path {
 public:
  Path() = default;
  Path(std::string text) : text_(std::move(text)) {}
  Path(const char* text) : text_(text) {}

  const std::string& text() const { return text_; }
  operator const std::string&() const { return text_; }
  operator std::string_view() const { return text_; }
  friend std::ostream& operator<<(std::ostream& out, const Path& path) { return out << path.text_; }
  friend bool operator==(const Path& a, const Path& b) { return a.text_ == b.text_; }

  bool holds_directory() const { return directory_ != nullptr; }
  std::string_view name() const { return std::string_view(text_).substr(text_.rfind('/') + 1); }
  // Other names in the same directory.
  Path with_name(std::string_view other) const {
    Path path = *this;
    path.text_.replace(text_.rfind('/') + 1, std::string::npos, other);
    return path;
  }
  Path operator+(std::string_view suffix) const { return with_name(std::string(name()).append(suffix)); }

 private:
  friend struct At;
  friend Path resolve_path(const Path& path);
  friend Path keep_across_forks(const Path& path);
  friend std::optional<Path> hide_new_database(const Path& path, bool with_door);
  friend std::optional<Path> find_deleted_database(const Path& path, FileIdentity main, uint32_t process);

  std::string text_;
  std::shared_ptr<Description> directory_;
  std::shared_ptr<const HiddenFiles> hidden_;  // which stand for the files of a directory that is gone
};

// Where the kernel says that `path` leads, through any symbolic links. The file need not exist, nor its
// directory. Errc::invalid_argument if it holds a zero byte, or leads to a file that has no name here.
// One that was resolved before is looked up from its directory, unless the program has closed that descriptor.
Path resolve_path(const Path& path);
// The same resolved path, whose directory stays open in a forked child. Others' do not.
Path keep_across_forks(const Path& path);
// For a database that is to vanish with the last process that uses it, however that ends. It removes the directory of
// `path`, which must be empty, and returns a path that leads to files with no name, in this process and its forked
// children. Nullopt, with the directory left as it was, if such files cannot be made or opened again.
std::optional<Path> hide_new_database(const Path& path, bool with_door);
// A path that leads to a database's main file and log, if they were deleted with their directory, and that process has them open.
std::optional<Path> find_deleted_database(const Path& path, FileIdentity main, uint32_t process);
// `path` and `suffix`, with part of the name replaced by a hash if it would be too long.
Path sibling_path(const Path& path, const std::string& suffix);

// Nullopt unless a regular file has that name, and we may look at it.
std::optional<uint64_t> size_of(const Path& path);
// Of whatever has that name, if we may look at it.
std::optional<uint32_t> owner_at(const Path& path);
// Whether it is another user's, in a directory such as /tmp, where anybody may have made it.
bool may_be_a_strangers(const Path& path);

// All the files in the directory that `path` is in.
std::vector<Path> neighbours_of(const Path& path);

// Gives a file another name in its directory, in one step, in place of any file that has that name.
void rename_file(const Path& from, const Path& to);
// Makes the names in its directory durable. False if that directory cannot be opened, or its file system has no such sync.
bool sync_directory_of(const Path& path);
// False if that is not permitted. Any other failure is an Error.
[[nodiscard]] bool remove_if_permitted(const Path& path);
// False if the file keeps its name, for any reason.
inline bool remove_file(const Path& path) noexcept {
  bool removed = false;
  unrecorded("the caller is told", [&] { removed = remove_if_permitted(path); });
  return removed;
}

}  // namespace wharf::platform
