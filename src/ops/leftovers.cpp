// The files beside a database that may hold its erased rows.
#include "api/state.h"
#include "files/pending_file.h"
#include "files/side_names.h"
#include "wharf/files.h"

namespace wharf {

std::vector<Leftover> find_leftovers(Database& database) {
  const FileSet& files = Database::State::engine_behind(database).handle().files();
  const platform::Path own_log =
      log_path(files.path(), files.lookout() != nullptr
                                 ? read_file_header(files.main()).value_or(FileHeader{}).in_use.log_suffix
                                 : files.side().log_suffix());
  std::vector<Leftover> found;
  for (const platform::Path& other : platform::neighbours_of(files.path())) {
    const auto is_called = [&](const char* ending) {
      return other.name().starts_with(concat(files.path().name(), ending));
    };
    if (other == own_log || platform::size_of(other).value_or(0) == 0) continue;
    if (PendingFile::is_unfinished(other, files.path()))
      found.push_back({other.text(), Leftover::Kind::unfinished_copy});
    if (other == log_path(files.path()) ||
        std::ranges::any_of(std::array{"-commits-", "-wal-aside-", "-log-aside-", "-shm-aside-"}, is_called))
      found.push_back({other.text(), Leftover::Kind::other_log});
  }
  return found;
}

}  // namespace wharf
