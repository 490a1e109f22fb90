// The files beside a database that may hold its erased rows.
#include "api/state.h"
#include "files/pending_file.h"
#include "files/quorum_file.h"
#include "files/side_names.h"
#include "platform/trust.h"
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
  // A forced promotion that was killed. Only the relay's user can list its directory.
  const platform::Path relays = relay_directory_of(files.path());
  if (platform::trust_in(relays, files.path()) <= platform::Trust::none) return found;
  for (const std::string& name :
       {concat(fork_backup_name), concat(fork_backup_name, ".wharf-partial"), concat(fork_copy_name)}) {
    if (const std::string path = concat(relays, "/", name); platform::owner_at(path))
      found.push_back({path, Leftover::Kind::unfinished_copy});
  }
  return found;
}

}  // namespace wharf
