// An archive in a folder. Like a backup, it asks of the file system only new files, syncs and renames.
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "archive/names.h"
#include "archive/store.h"
#include "base/scope_exit.h"
#include "files/pending_file.h"
#include "platform/output.h"

namespace wharf::archive {
namespace {

namespace fs = std::filesystem;
using platform::Access;
using platform::File;

void check(const std::error_code& error, const fs::path& path, const char* attempt) {
  if (!error) return;
  const int number = error.value();
  const Errc code = number == ENOSPC || number == EDQUOT                     ? Errc::no_space
                    : number == EACCES || number == EPERM || number == EROFS ? Errc::read_only
                    : number == ENOENT                                       ? Errc::not_found
                                                                             : Errc::io;
  fail(code, path.string(), "cannot ", attempt, " it: ", error.message());
}

std::error_code last_error() {
  return {errno, std::generic_category()};
}

// A folder that was reached only through links that the rules on rights allow. No later change of a link moves it.
class OpenFolder {
 public:
  explicit OpenFolder(const fs::path& path) : descriptor_(platform::open_input_stream(path / ".")) {}
  OpenFolder(const OpenFolder&) = delete;
  OpenFolder& operator=(const OpenFolder&) = delete;
  ~OpenFolder() { close(descriptor_); }

  int descriptor() const { return descriptor_; }

  // A descriptor of one of its entries, or -1. It can be synced if this user may read that entry.
  int hold(const fs::path& name) const {
    constexpr int flags = O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC;
    const int readable = openat(descriptor_, name.c_str(), O_RDONLY | flags);
    return readable >= 0 ? readable : openat(descriptor_, name.c_str(), O_PATH | flags);
  }

 private:
  int descriptor_;
};

// Root makes it with the owner's rights, since a link could lead a later chown to any other folder.
// With no `mode` it gets its parent's, whatever the umask, so that a group that may write the archive can go on doing so.
void make_folder(const fs::path& folder, std::optional<mode_t> mode, std::optional<uid_t> owner) {
  const OpenFolder parent(folder.parent_path());
  if (owner) setfsuid(*owner);
  const std::error_code error =
      mkdirat(parent.descriptor(), folder.filename().c_str(), mode.value_or(0777)) != 0 ? last_error()
                                                                                        : std::error_code();
  if (struct stat status{}; !error && !mode && fstat(parent.descriptor(), &status) == 0)
    fchmodat(parent.descriptor(), folder.filename().c_str(), status.st_mode & (S_ISGID | 0775),
             AT_SYMLINK_NOFOLLOW);
  if (owner) setfsuid(0);
  if (error != std::errc::file_exists) check(error, folder, "make");
  platform::sync_directory_of(folder.string());
}

// It leaves a folder that is not empty. Another pruning may have removed any of them, or the folder that they are in.
// On a file system with no journal, a name that a power cut brings back takes over whatever has reused its inode.
// So each inode is held until its name's removal is durable.
void remove_from(const fs::path& folder, const std::vector<fs::path>& names, int flags) try {
  constexpr size_t held_max = 128;
  const OpenFolder opened(folder);
  std::vector<int> held;
  const auto try_remove = [&](const fs::path& name) {
    if (const int inode = opened.hold(name); inode >= 0) held.push_back(inode);
    if (unlinkat(opened.descriptor(), name.c_str(), flags) == 0) return true;
    const std::error_code error = last_error();
    if (error.value() != ENOENT && error.value() != ENOTEMPTY && error.value() != ENOTDIR)
      check(error, folder / name, "remove");
    return false;
  };
  for (size_t at = 0; at < names.size(); at += held_max) {
    const ScopeExit let_go([&]() noexcept { std::ranges::for_each(std::exchange(held, {}), close); });
    if (std::ranges::count_if(std::span(names).subspan(at, std::min(held_max, names.size() - at)),
                              try_remove) != 0)
      platform::sync_directory_of((folder / names.front()).string());
    std::ranges::for_each(held, platform::sync_removal);
  }
} catch (const Error&) {
  if (fs::exists(folder)) throw;
}

std::vector<fs::directory_entry> entries_in(const fs::path& directory) {
  std::vector<fs::directory_entry> entries;
  std::error_code error;
  for (fs::directory_iterator next(directory, error); next != fs::directory_iterator(); next.increment(error))
    entries.push_back(*next);
  if (error != std::errc::no_such_file_or_directory) check(error, directory, "list");
  std::ranges::sort(entries, {},
                    [](const auto& entry) -> const std::string& { return entry.path().native(); });
  return entries;
}

fs::path root_at(const std::string& place) {
  const fs::path given = fs::absolute(place);
  const fs::path root = fs::weakly_canonical(
      platform::resolve_source(given.has_filename() ? given : given.parent_path()).text());
  return root.has_filename() ? root : root.parent_path();
}

class Folder final : public Store {
 public:
  explicit Folder(const StoreOptions& options) : Store(root_at(options.place)), database_(options.database) {
    const fs::path needed = database_ != nullptr && !fs::exists(root_) ? root_.parent_path() : root_;
    if (!fs::is_directory(needed)) fail(Errc::not_found, needed.string(), "there is no such folder");
  }

  void put(const std::string& name, ByteSpan bytes) override {
    put_like(database_, other_owner() ? platform::GivenTo::sources_owner : platform::GivenTo::caller, name,
             bytes);
  }

  void put_part_of(const std::string& whole, const std::string& name, ByteSpan bytes) override {
    const std::optional<File> source = file_of(whole);
    if (!source) fail(Errc::corrupt, place_of(whole), "is missing");
    put_like(&*source, platform::GivenTo::sources_owner, name, bytes);
  }

  std::optional<std::string> get(const std::string& name) override {
    const std::optional<File> file = file_of(name);
    if (!file) return std::nullopt;
    std::string bytes(std::min<uint64_t>(file->status().size, object_bytes_max), '\0');
    const auto read = [&] { bytes.resize(file->read(0, bytes)); };
    if (!caught(read, Errc::io) || !caught(read, Errc::io)) return bytes;
    ++failed_reads_;
    return "";
  }

  void remove(const std::vector<std::string>& names) override {
    std::map<fs::path, std::vector<fs::path>> by_folder;
    for (const std::string& name : names)
      by_folder[(root_ / name).parent_path()].push_back(fs::path(name).filename());
    for (const auto& [folder, paths] : by_folder) {
      remove_from(folder, paths, 0);
      if (folder.parent_path() != root_) remove_from(folder.parent_path(), {folder.filename()}, AT_REMOVEDIR);
    }
  }

  std::vector<Listed> list(const std::string& folder) override {
    std::vector<Listed> found;
    add_listing(folder, found);
    return found;
  }

  std::optional<File> file_of(const std::string& name) override {
    return File::open(platform::resolve_source(root_ / name), Access::read);
  }

 private:
  // A pruning removes a folder that is empty, and a partial file that seems old by its own clock.
  void put_like(const File* source, platform::GivenTo owner, const std::string& name, ByteSpan bytes) const {
    constexpr int tries_max = 16;
    const fs::path path = root_ / name;
    const auto try_once = [&] {
      make_folders(path.parent_path());
      const platform::Path target =
          platform::resolve_output(path);  // which stays in its folder if that is moved
      PendingFile file(target, spelled(PartialName::draw()), std::span(&source, source != nullptr ? 1 : 0),
                       owner);
      file.write(0, bytes);
      file.publish([&] { return File::open(target, Access::read); });
      file.file().drop_cached(0, bytes.size());  // or the archive would push the database out of memory
    };
    for (int tries = 1; tries < tries_max; ++tries) {
      const std::optional<Error> error = caught(try_once, Errc::not_found, Errc::busy, Errc::io);
      if (!error) return;
      if (std::error_code unknown; error->code() == Errc::io && fs::exists(path.parent_path(), unknown))
        throw Error(*error);
    }
    try_once();
  }

  void make_folders(const fs::path& folder) const {
    if (fs::exists(folder)) return;
    if (folder != root_) make_folders(folder.parent_path());
    const bool is_private = database_ != nullptr && database_->status().is_private;
    const mode_t mode = is_private ? 0700 : 0777;
    make_folder(folder, is_private || folder == root_ ? std::optional(mode) : std::nullopt, other_owner());
  }

  // Whom root writes for. If what it adds to that user's archive stayed root's, the user's archiver and pruning would fail.
  std::optional<uid_t> other_owner() const {
    struct stat status {};
    if (database_ == nullptr || platform::own_user() != 0 || stat(root_.c_str(), &status) != 0 ||
        status.st_uid == 0 || status.st_uid != database_->status().owner)
      return std::nullopt;
    return status.st_uid;
  }

  // A directory is read in no order, so one reading may have a new name and lack the one before it. The second has both.
  void add_listing(const std::string& folder, std::vector<Listed>& found) const {
    const std::vector<fs::directory_entry> first = entries_in(root_ / folder);
    if (first.empty()) return;
    for (const fs::directory_entry& entry : entries_in(root_ / folder)) {
      if (entry.path().native() > first.back().path().native()) break;
      const std::string name = folder + "/" + entry.path().filename().string();
      std::error_code error;
      if (entry.is_directory(error)) {
        add_listing(name, found);
      } else if (const uint64_t bytes = entry.file_size(error);
                 error != std::errc::no_such_file_or_directory) {
        check(error, entry.path(), "look at");
        found.push_back({name, bytes});
      }
    }
  }

  const fs::path root_ = place();
  const File* database_;
};

}  // namespace

std::unique_ptr<Store> open_folder(const StoreOptions& options) {
  return std::make_unique<Folder>(options);
}

}  // namespace wharf::archive
