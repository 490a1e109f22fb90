// The mdb_env_copy functions. A copy is one snapshot, bulk loaded into a new database, so it is always
// compact.
#include <csignal>

#include "lmdb/cluster_wait.h"
#include "lmdb/environment.h"
#include "wharf/files.h"

using namespace wharf;
using namespace wharf::lmdb;

namespace {

namespace fs = std::filesystem;

void lower_high_water_mark(Transaction& copy) {
  std::optional<TotalSpace> total = total_space_note.read(copy);
  if (!total) return;
  total->pages_max = total->pages();
  total_space_note.write(copy, *total);
}

Options options_of_copy() {
  Options options{.timeout = std::chrono::nanoseconds::max()};
  options.allow_network_file_system = true;  // nobody shares the new file
  options.use_socket = false;
  return options;
}

void load_and_close(Database target, Snapshot snapshot) {
  std::map<std::string, uint64_t> rows;
  for (const std::string& name : snapshot.table_names()) {
    BulkLoader loader = target.bulk_load(target.table(name));
    uint64_t& count = rows[name];
    for (const auto [key, value] : snapshot.scan(*snapshot.find_table(name))) {
      loader.append(key, value);
      ++count;
    }
    loader.commit();
  }
  target.update([&](Transaction& copy) {
    lower_high_water_mark(copy);
    const std::optional<uint64_t> id = commit_count_note.read(snapshot);
    if (!id) return;
    RowCounts counts(copy);
    for (const auto& [name, count] : rows) {
      if (name != notes_table_name) counts.set(name, copy.create_table(name), count);
    }
    counts.save(*id);
    commit_count_note.write(copy, *id);
  });
  target.close();
}

Snapshot snapshot_to_copy(MDB_env& env, unsigned flags) {
  if ((flags & ~unsigned{MDB_CP_COMPACT}) != 0) refuse(EINVAL, "a flag is unknown");
  return timely_snapshot(env.opened());
}

// As try_write_all, but a pipe with no reader only gives EPIPE. A signal that was pending before stays so.
bool try_write_without_signal(int descriptor, Bytes bytes) {
  sigset_t broken_pipe, mask, pending;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, &mask);
  sigpending(&pending);
  const int code = try_write_all(descriptor, bytes) ? 0 : errno;
  constexpr timespec at_once{};
  if (code != 0 && sigismember(&pending, SIGPIPE) == 0) sigtimedwait(&broken_pipe, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  errno = code;
  return code == 0;
}

// LMDB holds back SIGPIPE only for a compacting copy. The descriptor may have O_DIRECT.
void send(const TemporaryFiles& copy, int descriptor, unsigned flags) {
  struct alignas(4096) Buffer : std::array<char, 1 << 20> {};
  const auto buffer = std::make_unique<Buffer>();
  const auto try_write = (flags & MDB_CP_COMPACT) != 0 ? try_write_without_signal : try_write_all;
  for (uint64_t offset = 0; const size_t bytes = copy.read(offset, *buffer); offset += bytes) {
    if (!try_write(descriptor, {buffer->data(), bytes})) refuse(errno, "cannot write the copy");
  }
}

// It frees the room as it goes, where the file system can, so that the disk need not hold two copies.
void move_bytes(const fs::path& path, ExportFile& output) {
  const Descriptor file = Descriptor::open(path, O_RDWR);
  std::vector<char> buffer(1 << 20);
  for (off_t offset = 0;;) {
    const ssize_t bytes = TEMP_FAILURE_RETRY(pread(file.number(), buffer.data(), buffer.size(), offset));
    if (bytes < 0) refuse(errno, path.c_str());
    if (bytes == 0) return;
    fallocate(file.number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes);
    output.append({buffer.data(), static_cast<size_t>(bytes)});
    offset += bytes;
  }
}

}  // namespace

int mdb_env_copy2(MDB_env* env, const char* path, unsigned flags) {
  PASS_ON_IF_REAL(mdb_env_copy2, env, path, flags);
  return guarded([&] {
    required(env).opened();
    const fs::path file = data_file_of(path, env->flags);
    if (fs::exists(fs::symlink_status(file))) refuse(EEXIST, file.c_str());
    Snapshot snapshot = snapshot_to_copy(*env, flags);
    ExportFile(file, env->opened()).append({});  // refuses an untrusted link before anything goes behind it
    const ScratchFolder scratch(file.parent_path());
    load_and_close(Database::open(scratch.file(), options_of_copy()), std::move(snapshot));
    ExportFile output(file, env->opened());
    move_bytes(scratch.file(), output);
    output.publish();
  });
}

int mdb_env_copyfd2(MDB_env* env, mdb_filehandle_t fd, unsigned flags) {
  PASS_ON_IF_REAL(mdb_env_copyfd2, env, fd, flags);
  return guarded([&] {
    required(env).opened();
    ScratchFolder scratch(temporary_folder_or(env->files->folder()));
    const TemporaryFiles copy = scratch.hide(options_of_copy());
    load_and_close(copy.open(), snapshot_to_copy(*env, flags));
    send(copy, fd, flags);
  });
}

int mdb_env_copy(MDB_env* env, const char* path) {
  return mdb_env_copy2(env, path, 0);
}

int mdb_env_copyfd(MDB_env* env, mdb_filehandle_t fd) {
  return mdb_env_copyfd2(env, fd, 0);
}
