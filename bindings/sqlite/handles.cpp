#include "sqlite/handles.h"

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <mutex>
#include <utility>
#include <vector>

#include "api/for_bindings.h"
#include "common/environment.h"
#include "common/label.h"
#include "sqlite/cluster_wait.h"
#include "sqlite/errors.h"
#include "sqlite/vfs.h"
#include "sqlite/wait_limit.h"

namespace wharf::sqlite {
namespace {

// For recovery, room in the log and flushes. SQLite's programs expect a slow disk to be waited for.
constexpr std::chrono::seconds disk_timeout{30};

constexpr std::string_view journal_ending = "-journal";

struct Registry {
  Registry();
  std::mutex mutex;
  std::list<Handle::Entry> entries;
  std::vector<Handle::Shared*> with_turn;  // and some that have had it lately
};

// It is never destroyed, since programs close connections as they exit.
Registry& registry() {
  static Registry& instance = *new Registry;
  return instance;
}

Registry::Registry() {
  const auto in_child = [] {
    registry().with_turn.clear();
    registry().mutex.unlock();
  };
  pthread_atfork([] { registry().mutex.lock(); }, [] { registry().mutex.unlock(); }, in_child);
}

std::pair<uint64_t, uint64_t> file_at(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::pair(status.st_dev, status.st_ino) : std::pair(0UL, 0UL);
}

bool has_no_bytes(const std::string& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_size == 0;
}

bool was_replaced(const Handle::Entry& entry) {
  const auto file = file_at(entry.path);
  return file != entry.file && file != decltype(file){};
}

std::optional<Handle::Entry> find_open(const std::string& path, bool read_only) {
  const auto file = file_at(path);
  const std::lock_guard lock(registry().mutex);
  for (const Handle::Entry& entry : registry().entries) {
    if (entry.file == file && entry.read_only == read_only && entry.path == path) return entry;
  }
  return std::nullopt;
}

Database open_database(const std::string& path, bool read_only, bool create) {
  return Database::open(path, {.create = create,
                               .read_only = read_only,
                               .timeout = disk_timeout,
                               .interrupted = [] { return ClusterWait::is_over() || WaitLimit::is_over(); },
                               .allow_network_file_system = environment_allows_network_file_system(),
                               .use_socket = sandbox_allows_sockets(),
                               .local_reads = local_reads_from_environment(),
                               .label = label_from_environment()});
}

std::optional<Database> take_database(Handle::Shared& shared) {
  const std::lock_guard lock(registry().mutex);
  return std::exchange(shared.database, std::nullopt);
}

// This process's open handles of that file. Readers have their own, which come first, since only a writer's close can make it whole.
std::vector<std::shared_ptr<Handle::Shared>> open_handles_of(const Handle::Entry& own) {
  std::vector<std::shared_ptr<Handle::Shared>> found;
  const std::lock_guard lock(registry().mutex);
  for (const Handle::Entry& entry : registry().entries) {
    if (entry.file == own.file && entry.path == own.path && entry.shared->database &&
        std::ranges::find(found, entry.shared) == found.end())
      found.insert(entry.read_only ? found.begin() : found.end(), entry.shared);
  }
  return found;
}

}  // namespace

Handle::Handle(MainFile* file, const char* path, int flags, std::function<void()> end_transaction) {
  const bool read_only = (flags & SQLITE_OPEN_READONLY) != 0;
  std::optional<Entry> entry = find_open(path, read_only);
  if (!entry) {
    std::optional<Database> database;
    if (!read_only || !has_no_bytes(path) || eaccess(path, R_OK) != 0)
      database = open_database(path, read_only, (flags & SQLITE_OPEN_CREATE) != 0);
    entry = {path, file_at(path), read_only};
    entry->shared->was_opened = database.has_value();
    entry->shared->database = database;
  }
  entry->owner = file;
  entry->end_transaction = std::move(end_transaction);
  entry->owners_process = getpid();
  // SQLite keeps the names one after the other, with a URI's parameters and a zero after the first. Nothing is read
  // there, since a wrapper's copy has none of that.
  entry->journal_name =
      (flags & SQLITE_OPEN_URI) != 0 ? sqlite3_filename_journal(path) : path + entry->path.size() + 2;
  entry->log_name = entry->journal_name + entry->path.size() + journal_ending.size() + 1;
  const std::lock_guard lock(registry().mutex);
  entry_ = registry().entries.insert(registry().entries.begin(), *entry);
}

Handle::~Handle() {
  std::optional<Database> last;
  {
    const std::lock_guard lock(registry().mutex);
    last = entry_->shared->database;
    const Handle* const holder = entry_->shared->holder;
    if (holder == nullptr || holder == this) std::erase(registry().with_turn, entry_->shared.get());
    registry().entries.erase(entry_);
  }
  const WaitingForDisk waiting;
  if (last) guarded(SQLITE_IOERR_CLOSE, [&] { return last->close(), SQLITE_OK; });
}

bool Handle::is_empty() const {
  return !entry_->shared->was_opened && has_no_bytes(entry_->path);
}

// Two threads may both open it. One's handle then lasts only as long as its transaction.
Database Handle::database() const {
  std::unique_lock lock(registry().mutex);
  if (entry_->shared->database) return *entry_->shared->database;
  lock.unlock();
  check_has_its_name();
  if (may_be_sqlite_file(entry_->path))
    throw Error(Errc::incompatible, entry_->path + ": has become a file of SQLite's own; open it again");
  Database opened = open_database(entry_->path, entry_->read_only, false);
  check_has_its_name();
  lock.lock();
  if (!entry_->shared->database) entry_->shared->database = opened;
  entry_->shared->was_opened = true;
  return opened;
}

Role Handle::presumed_role() const {
  Database current = database();
  return wharf::presumed_role(current);
}

// SQLite prepares a pragma again for each run but its first.
bool Handle::answer_role(char** words) const {
  if (sqlite3_stricmp(words[1], "wharf_role") != 0) return false;
  const Role role = is_empty() ? Role::lone : database().role().role;
  words[0] = sqlite3_mprintf("%s", role == Role::lone      ? "lone"
                                   : role == Role::primary ? "primary"
                                                           : "standby");
  if (words[0] == nullptr) throw std::bad_alloc();
  return true;
}

void Handle::check_has_its_name() const {
  if (file_at(entry_->path) != entry_->file)
    throw Error(Errc::incompatible,
                entry_->path + ": is no longer the file that this connection opened; open it again");
}

// Only a last close may mark the file as whole, so this closes the handles and opens another. It keeps those that it could
// not open again, as after the program has given up its rights. A cluster's member keeps its log anyway, and a primary that was
// closed would have to hear from the other hosts again.
bool Handle::try_make_whole() const {
  const auto is_whole = [&] {
    Database current = database();
    return is_whole_without_log(current);
  };
  if (is_empty() || is_whole()) return true;
  if (presumed_role() != Role::lone) return false;
  const std::filesystem::path folder = std::filesystem::path(entry_->path).parent_path();
  if (file_at(entry_->path) != entry_->file || eaccess(entry_->path.c_str(), R_OK | W_OK) != 0 ||
      eaccess(folder.c_str(), W_OK | X_OK) != 0)
    return false;
  const std::vector<std::shared_ptr<Shared>> handles = open_handles_of(*entry_);
  if (database().attachments().size() > handles.size()) return false;
  const WaitingForDisk waiting;
  for (const std::shared_ptr<Shared>& shared : handles) {
    if (std::optional<Database> closing = take_database(*shared)) closing->close();
  }
  return is_whole();
}

void Handle::note_turn(const sqlite3* connection) const {
  const std::lock_guard lock(registry().mutex);
  entry_->shared->thread = std::this_thread::get_id();
  entry_->shared->connection = connection;
  entry_->shared->holder = this;
  if (std::ranges::count(registry().with_turn, entry_->shared.get()) == 0)
    registry().with_turn.push_back(entry_->shared.get());
}

// It takes no mutex, for the sake of an exit.
void Handle::note_end_of_turn() const {
  const Handle* expected = this;
  entry_->shared->holder.compare_exchange_strong(expected, nullptr);
}

std::vector<Database> Handle::turns_elsewhere(const sqlite3* connection) const {
  std::vector<Database> found;
  const std::lock_guard lock(registry().mutex);
  std::erase_if(registry().with_turn, [](const Shared* shared) { return shared->holder == nullptr; });
  for (const Shared* const shared : registry().with_turn) {
    const bool is_ours =
        shared->connection == connection || shared->thread.load() == std::this_thread::get_id();
    if (shared != entry_->shared.get() && is_ours && shared->database) found.push_back(*shared->database);
  }
  return found;
}

bool Handle::this_thread_is_writing() const {
  return entry_->shared->holder != nullptr && entry_->shared->thread.load() == std::this_thread::get_id();
}

bool Handle::was_replaced() const {
  return sqlite::was_replaced(*entry_);
}

std::optional<MainFile*> Handle::owner_of_journal(const char* name) {
  const std::lock_guard lock(registry().mutex);
  const Entry* namesake = nullptr;
  const std::string_view text = name;
  for (const Entry& entry : registry().entries) {
    if (!text.starts_with(entry.path)) continue;
    const std::string_view ending = text.substr(entry.path.size());
    if (ending != journal_ending && ending != "-wal") continue;
    if (name == entry.journal_name || name == entry.log_name) return entry.owner;
    if (namesake == nullptr && entry.shared->was_opened) namesake = &entry;  // the latest
  }
  if (namesake == nullptr || sqlite::was_replaced(*namesake)) return std::nullopt;
  return nullptr;
}

}  // namespace wharf::sqlite

// It takes no mutex, since a thread that was about to fork may have been stopped with that.
void wharf::close_at_exit() {
  using namespace sqlite;
  for (const Handle::Entry& entry : registry().entries) {
    if (entry.owners_process == getpid() || !may_have_inherited_half_a_call()) entry.end_transaction();
  }
  for (const Handle::Entry& entry : registry().entries) {
    if (std::optional<Database> last = std::exchange(entry.shared->database, std::nullopt))
      guarded(SQLITE_IOERR_CLOSE, [&] { return last->close(), SQLITE_OK; });
  }
}
