#include "host/fork.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "api/state.h"
#include "attach/membership.h"
#include "base/scope_exit.h"
#include "files/file_header.h"
#include "files/quorum_file.h"
#include "files/side_names.h"
#include "host/glance.h"
#include "replica/replica.h"
#include "shared/dying.h"
#include "wharf/operations.h"

namespace wharf::cluster {
namespace {

namespace fs = std::filesystem;
using platform::Access;
using platform::File;

constexpr std::chrono::milliseconds nap{20};
constexpr int relay_naps_max = 1500;

// The command holds this from before it dismisses the relay until it has ended. None if another process has it.
std::optional<Descriptor> try_lock_fork(const StateDirectory& state_dir) {
  const std::string path = state_dir.directory() / "fork-lock";
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR),
                  "open " + path);
  if (flock(file.number(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno != EWOULDBLOCK) refuse_with_errno("lock " + path);
  return std::nullopt;
}

// It is removed last, and so tells a fork that was cut short from a restore of the operator's own.
fs::path backup_in(const StateDirectory& state_dir) {
  return state_dir.directory() / fork_backup_name;
}

File open_main(const StateDirectory& state_dir) {
  std::optional<File> file = File::open(state_dir.database().string(), Access::write);
  if (!file) fail(Errc::not_found, state_dir.database().string(), "has no database");
  return std::move(*file);
}

FileHeader header_of(const File& main) {
  const std::optional<FileHeader> header = read_file_header(main);
  if (!header) fail(Errc::not_found, main.path(), "has no database");
  return *header;
}

void copy_files(const StateDirectory& state_dir, const platform::Path& copy) {
  const File main = open_main(state_dir);
  if (!outwait_the_dying([&] { return !Membership(main).try_be_first(); }))
    fail(Errc::busy, main.path(),
         "must get a new id, since etcd has lost its data and some voters may go on confirming. Stop every ",
         "program on this host that has it open, other than its relay, and try again");
  const uint32_t suffix = header_of(main).in_use.log_suffix;
  for (const auto& [from, to] :
       {std::pair(main.path(), copy), std::pair(log_path(main.path(), suffix), log_path(copy, suffix)),
        std::pair(note_path(main.path()), note_path(copy))}) {
    if (platform::size_of(from)) fs::copy_file(from.text(), to.text());
  }
}

// A backup has only what is confirmed. The rest is confirmed in a copy, since the fork may yet fail.
void back_up_all_that_is_stored(const StateDirectory& state_dir) {
  const fs::path folder = state_dir.directory() / fork_copy_name;
  fs::remove_all(folder);
  if (mkdir(folder.c_str(), S_IRWXU) != 0) refuse_with_errno("make " + folder.string());
  const ScopeExit tidy([&]() noexcept {
    std::error_code ignored;  // the next attempt removes it
    fs::remove_all(folder, ignored);
  });
  Location location((folder / "db").string());
  location.is_for_relay = true;
  copy_files(state_dir, location.path);
  Database copy = Database::State::open(location, {.create = false, .local_reads = true});
  replica::Replica(Database::State::engine_behind(copy).handle()).leave();
  BackupOptions options;
  options.pace.bytes_per_second = 0;
  options.with_feed = options.allow_damage = true;
  fs::remove(backup_in(state_dir));
  backup(copy, backup_in(state_dir), options);
}

// Each step can be repeated.
Enrolment found_cluster_of_fork(const StateDirectory& state_dir, Enrolment enrolment) {
  const File main = open_main(state_dir);
  const uint64_t id = header_of(main).identity.database_id;
  Enrolment old = enrolment;
  old.database = spelled_id(describe_backup(backup_in(state_dir)).database_id);
  enrolment.database = spelled_id(id);
  end_forked_cluster(old, enrolment.database);
  if (!enrolment.client().find()) seize(enrolment, 0, {});
  state_dir.record().change([&](HostRecord& record) { enrolment.put_in(record); });
  write_quorum_file(main.path(), &main, id);
  fs::remove(backup_in(state_dir));
  return enrolment;
}

}  // namespace

Enrolment fork_database(const fs::path& database, const Enrolment& old,
                        const std::function<void()>& dismiss_relay) {
  std::optional<Descriptor> lock;  // which must outlast that of the state directory
  StateDirectory state_dir(database);
  const bool has_relay = !state_dir.try_lock();  // which refuses any user but the relay's
  if (lock = try_lock_fork(state_dir); !lock)
    fail(Errc::busy, database.string(), "is being promoted already");
  if (has_relay) dismiss_relay();
  for (int naps = 0; has_relay && !state_dir.try_lock(); std::this_thread::sleep_for(nap)) {
    if (++naps > relay_naps_max)
      fail(Errc::busy, database.string(), "its relay did not step aside; try again");
  }
  back_up_all_that_is_stored(state_dir);
  const uint64_t old_id = header_of(open_main(state_dir)).identity.database_id;
  try {
    restore({backup_in(state_dir)}, state_dir.database(), {.replace = true, .keep_rights = true});
    return found_cluster_of_fork(state_dir, old);
  } catch (const std::runtime_error& error) {
    if (header_of(open_main(state_dir)).identity.database_id != old_id)
      fail(Errc::outcome_unknown, database.string(),
           "has its new id, and no cluster yet; run this command again: ", error.what());
    fs::remove(backup_in(state_dir));
    throw;
  }
}

std::optional<Enrolment> finish_interrupted_fork(const fs::path& database, const Enrolment& old) {
  StateDirectory state_dir(database);
  if (!fs::exists(backup_in(state_dir)) || !has_database_at(database) ||
      describe_backup(backup_in(state_dir)).database_id ==
          header_of(open_main(state_dir)).identity.database_id)
    return std::nullopt;
  if (!state_dir.try_lock())
    fail(Errc::busy, database.string(), "has a relay or a command at work; stop that first");
  return found_cluster_of_fork(state_dir, old);
}

void outlast_forks(const fs::path& database, const std::function<bool()>& is_stopped,
                   const std::function<void()>& relay) {
  while (!is_stopped()) {
    try {
      return relay();
    } catch (const StepsAside&) {
      while (!is_stopped() && !try_lock_fork(StateDirectory(database))) std::this_thread::sleep_for(nap);
    }
  }
}

}  // namespace wharf::cluster
