#include "sqlite/handles.h"

#include <pthread.h>
#include <sys/stat.h>

#include <algorithm>
#include <mutex>

#include "common/environment.h"
#include "common/label.h"
#include "sqlite/cluster_wait.h"
#include "sqlite/errors.h"

namespace wharf::sqlite {
namespace {

// For recovery, room in the log and flushes. SQLite's programs expect a slow disk to be waited for.
constexpr std::chrono::seconds disk_timeout{30};

struct Registry {
  Registry();
  std::mutex mutex;
  std::list<Handle::Entry> entries;
};

// It is never destroyed, since programs close connections as they exit.
Registry& registry() {
  static Registry& instance = *new Registry;
  return instance;
}

Registry::Registry() {
  const auto unlock = [] { registry().mutex.unlock(); };
  pthread_atfork([] { registry().mutex.lock(); }, unlock, unlock);
}

std::pair<uint64_t, uint64_t> file_at(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::pair(status.st_dev, status.st_ino) : std::pair(0UL, 0UL);
}

std::optional<Handle::Entry> find_open(const std::string& path, bool read_only) {
  const auto file = file_at(path);
  const std::lock_guard lock(registry().mutex);
  for (const Handle::Entry& entry : registry().entries) {
    if (entry.file == file && entry.read_only == read_only && entry.path == path) return entry;
  }
  return std::nullopt;
}

}  // namespace

Handle::Handle(const char* path, bool read_only, bool create) {
  std::optional<Entry> entry = find_open(path, read_only);
  if (!entry) {
    const Database database =
        Database::open(path, {.create = create,
                              .read_only = read_only,
                              .timeout = disk_timeout,
                              .interrupted = ClusterWait::is_over,
                              .allow_network_file_system = environment_allows_network_file_system(),
                              .use_socket = sandbox_allows_sockets(),
                              .local_reads = local_reads_from_environment(),
                              .label = label_from_environment()});
    entry = {path, file_at(path), read_only, database};
  }
  entry->journal_name = sqlite3_filename_journal(path);
  entry->log_name = sqlite3_filename_wal(path);
  const std::lock_guard lock(registry().mutex);
  entry_ = registry().entries.insert(registry().entries.begin(), *entry);
}

Handle::~Handle() {
  Database last = entry_->database;
  {
    const std::lock_guard lock(registry().mutex);
    registry().entries.erase(entry_);
  }
  guarded(SQLITE_IOERR_CLOSE, [&] { return last.close(), SQLITE_OK; });
}

void Handle::note_turn() const {
  entry_->turn->thread = std::this_thread::get_id();
  entry_->turn->holder = this;
}

void Handle::note_end_of_turn() const {
  const Handle* expected = this;
  entry_->turn->holder.compare_exchange_strong(expected, nullptr);
}

bool Handle::this_thread_is_writing() const {
  return entry_->turn->holder != nullptr && entry_->turn->thread.load() == std::this_thread::get_id();
}

bool Handle::was_replaced() const {
  const auto file = file_at(entry_->path);
  return file != entry_->file && file != decltype(file){};
}

bool Handle::names_a_journal(const char* name) {
  const std::lock_guard lock(registry().mutex);
  return std::ranges::any_of(registry().entries, [&](const Entry& entry) {
    return name == entry.journal_name || name == entry.log_name;
  });
}

}  // namespace wharf::sqlite
