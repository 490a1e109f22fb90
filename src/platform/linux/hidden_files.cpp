#include "platform/linux/hidden_files.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/linux/at.h"

namespace wharf::platform {

int HiddenFiles::open(std::string_view name, int flags) const {
  const Description& file = files.find(name)->second;
  if (proc.is_lost() || file.is_lost()) return errno = EBADF, -1;
  return openat(proc.descriptor(), concat("thread-self/fd/", file.descriptor()).c_str(), flags & ~O_NOFOLLOW);
}

// The path keeps the removed directory, in which every other name is missing and none can be made.
std::optional<Path> hide_new_database(const Path& path, bool with_door) {
  Path found = keep_across_forks(resolve_path(path));
  const At at(found);
  const auto hidden = std::make_shared<HiddenFiles>();
  if (!hidden->proc.open([] { return open("/proc", O_PATH | O_DIRECTORY | O_CLOEXEC); })) return std::nullopt;
  for (const std::string_view suffix : {"", "-commits"}) {
    const std::string name = concat(found.name(), suffix);
    Description& file = hidden->files.try_emplace(name, Description::InChild::open).first->second;
    if (!file.open([&] {
          return openat(at.directory, name.c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, 0600);
        }) ||
        unlinkat(at.directory, name.c_str(), 0) != 0)
      return std::nullopt;
    if (Description again; !again.open([&] { return hidden->open(name, O_RDWR | O_CLOEXEC); }) ||
                           again.identity() != file.identity())
      return std::nullopt;
  }
  if (with_door) hidden->door = socket_pair(SOCK_DGRAM, Description::InChild::open);
  if (rmdir(std::filesystem::path(found.text()).parent_path().c_str()) != 0) return std::nullopt;
  found.hidden_ = hidden;
  return found;
}

std::optional<Path> find_deleted_database(const Path& path, FileIdentity main, uint32_t process) {
  namespace fs = std::filesystem;
  const std::optional<FileStatus> directory = status_of(At(path).directory);
  if (!directory || directory->links != 0) return std::nullopt;  // a new database could have side files there
  const auto hidden = std::make_shared<HiddenFiles>();
  hidden->were_deleted = true;
  if (!hidden->proc.open([] { return open("/proc", O_PATH | O_DIRECTORY | O_CLOEXEC); })) return std::nullopt;
  const std::string log = concat(path.name(), "-commits");
  const auto adopt = [&](const std::string& name, const auto& is_wanted) {
    std::optional<fs::path> had_name;
    std::error_code error;
    for (fs::directory_iterator entry(concat("/proc/", process, "/fd"), error);
         entry != fs::directory_iterator(); entry.increment(error)) {
      const fs::path& link = entry->path();
      const std::optional<FileStatus> status = status_of(AT_FDCWD, link.c_str(), Links::follow);
      const fs::path target = fs::read_symlink(link, error);
      if (!status || status->links != 0 || !is_wanted(status->identity, target)) continue;
      Description& file = hidden->files.try_emplace(name, Description::InChild::open).first->second;
      if (!file.is_open()) file.open([&] { return open(link.c_str(), O_PATH | O_CLOEXEC); });
      if (file.identity() != status->identity) return std::optional<fs::path>();
      had_name = target;
    }
    return had_name;
  };
  const std::optional<fs::path> main_name = adopt(
      std::string(path.name()), [&](FileIdentity identity, const fs::path&) { return identity == main; });
  if (!main_name || !adopt(log, [&](FileIdentity, const fs::path& target) {
        return target == main_name->parent_path() / (log + " (deleted)");
      }))
    return std::nullopt;
  Path found = path;
  found.hidden_ = hidden;
  return found;
}

}  // namespace wharf::platform
