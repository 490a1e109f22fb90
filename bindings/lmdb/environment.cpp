// The mdb_env_ and mdb_reader_ functions, but for copying.
#include "lmdb/environment.h"

#include <cinttypes>
#include <cstdio>
#include <memory>

#include "api/for_bindings.h"
#include "lmdb/abandoned.h"
#include "lmdb/cluster_wait.h"
#include "lmdb/prepare.h"
#include "lmdb/temporary.h"

using namespace wharf;
using namespace wharf::lmdb;

namespace {

// All but MDB_NOSUBDIR and MDB_RDONLY only let LMDB promise less, so it is right to do nothing about them.
constexpr unsigned changeable_flags = MDB_NOSYNC | MDB_NOMETASYNC | MDB_MAPASYNC | MDB_NOMEMINIT;
constexpr unsigned opening_flags =
    changeable_flags | MDB_NOSUBDIR | MDB_RDONLY | MDB_WRITEMAP | MDB_NOTLS | MDB_NOLOCK | MDB_NORDAHEAD;

// For rows that came from `wharf load` or another Wharf program, with no word of their map.
constexpr size_t unknown_map_bytes = size_t{1} << 40;

size_t noted_map_bytes(Snapshot& snapshot) {
  return map_size_note.read(snapshot).value_or(unknown_map_bytes);
}

// As in LMDB, 0 asks for the size in the file, and too small a size is rounded up.
void set_map(MDB_env& env, Snapshot& snapshot, size_t bytes) {
  env.map_bytes = std::max(bytes != 0 ? bytes : noted_map_bytes(snapshot), env.used_bytes(snapshot));
  env.map_awaits_counts = !are_all_counted(snapshot);
}

// It waits for a cluster without limit, since some programs delete their data after any failed open.
void open(MDB_env& env, const char* path, unsigned flags, mode_t mode) {
  if ((flags & MDB_FIXEDMAP) != 0) refuse(MDB_INCOMPATIBLE, "Wharf does not support MDB_FIXEDMAP");
  if ((flags & ~opening_flags) != 0) refuse(EINVAL, "a flag is unknown");
  Database database = env.files.emplace(path, flags, mode).open_database();
  // Only if need be, since opening must not wait for a writer.
  if ((flags & MDB_RDONLY) == 0 && !is_prepared(snapshot_for_open(database))) {
    env.awaits_preparing = database.role().role == Role::standby;  // where a held primary would wait
    try {
      if (!env.awaits_preparing) env.is_unused = prepare(database.begin_exclusive(), env.map_bytes);
    } catch (const Error& error) {
      if (error.code() != Errc::not_primary) throw;
      env.awaits_preparing = true;
    }
  }
  Snapshot snapshot = snapshot_for_open(database);
  env.handles = std::vector<Handle>(size_t{env.named_max} + unnamed_dbi + 1);
  env.handles[unnamed_dbi].open = true;

  env.path = path;
  env.flags |= flags;
  env.database = &env.named_database.emplace(database);
  set_map(env, snapshot, env.map_bytes);
  track(env);
}

MDB_env& unopened(MDB_env* env) {
  if (required(env).database) refuse(EINVAL, "the environment is already open");
  return *env;
}

// Runs a function that returns an LMDB code, in a read transaction of its own, whatever the map's size.
int reading(MDB_env* env, const auto& read) {
  return guarded([&] {
    Database& database = required(env).opened();
    MDB_txn txn(*env, true);
    txn.family.reader = &txn.family.snapshot.emplace(timely_snapshot(database));
    return read(&txn);
  });
}

}  // namespace

void MDB_env::follow_files() {
  opened();
  files->show_replacement();
  move_if_temporary(*this);
}

size_t MDB_env::used_bytes(Snapshot& snapshot) {
  const std::optional<TotalSpace> total = total_space_note.read(snapshot);
  return total ? total->pages_max * lmdb_page_bytes : opened().stats().main_file_bytes;
}

void MDB_env::check_map(Snapshot& snapshot) {
  if (map_checked_at == snapshot.position()) return;
  const std::optional<TotalSpace> total = total_space_note.read(snapshot);
  if (total && total->pages_max * lmdb_page_bytes > map_bytes) {
    if (!map_awaits_counts) refuse(MDB_MAP_RESIZED, "call mdb_env_set_mapsize with 0 to take over its size");
    set_map(*this, snapshot, map_bytes);
  }
  map_checked_at = snapshot.position();
}

int mdb_env_create(MDB_env** env) {
  return guarded([&] { required(env) = new MDB_env; });
}

int mdb_env_open(MDB_env* env, const char* path, unsigned flags, mdb_mode_t mode) {
  PASS_ON_IF_REAL(mdb_env_open, env, path, flags, mode);
  return guarded([&] {
    const auto is_lmdbs = [&] { return is_in_lmdbs_format(path, flags, unopened(env).looked_at); };
    if (!is_lmdbs()) {
      const int code = guarded([&] { open(*env, path, flags, mode); });
      if (code != ENOTSUP || env->database || !is_lmdbs()) return code;  // one may have arrived meanwhile
    }
    return open_with_real_lmdb(*env, path, flags, mode);
  });
}

// It has no result, so a log that has to stay is reported on the standard error.
void mdb_env_close(MDB_env* env) {
  if (env != nullptr && env->counted && !may_close()) return;
  guarded([&] {
    const std::unique_ptr<MDB_env> owned(env);
    if (env != nullptr && env->real != nullptr) return REAL(mdb_env_close)(env->real);
    if (env == nullptr || !env->named_database) return;
    untrack(*env);
    if (env->files->is_deleted()) return discard_if_temporary(*env);
    try {
      env->named_database->close();
    } catch (const Error& error) {
      std::fprintf(stderr, "wharf: %s\n", error.what());
    }
  });
}

int mdb_env_stat(MDB_env* env, MDB_stat* stat) {
  PASS_ON_IF_REAL(mdb_env_stat, env, stat);
  return reading(env, [&](MDB_txn* txn) { return mdb_stat(txn, unnamed_dbi, stat); });
}

int mdb_env_info(MDB_env* env, MDB_envinfo* stat) {
  PASS_ON_IF_REAL(mdb_env_info, env, stat);
  return reading(env, [&](MDB_txn* txn) {
    unsigned readers = 0;
    for (const Attachment& attachment : env->opened().attachments()) readers += attachment.snapshots;
    required(stat) = {
        .me_mapsize = env->map_bytes,
        .me_last_pgno = std::max<size_t>(env->used_bytes(txn->reading()) / lmdb_page_bytes, 1) - 1,
        .me_last_txnid = txn->id(),
        .me_maxreaders = env->readers_max,
        .me_numreaders = readers - 1};  // all but this call's own
  });
}

// Every commit is durable already.
int mdb_env_sync(MDB_env* env, int force) {
  PASS_ON_IF_REAL(mdb_env_sync, env, force);
  return guarded([&] {
    if ((required(env).flags & MDB_RDONLY) != 0) refuse(EACCES, "the environment is read-only");
  });
}

int mdb_env_set_flags(MDB_env* env, unsigned flags, int onoff) {
  PASS_ON_IF_REAL(mdb_env_set_flags, env, flags, onoff);
  return guarded([&] {
    if ((flags & ~changeable_flags) != 0) refuse(EINVAL, "that flag can only be given to mdb_env_open");
    required(env).flags = onoff != 0 ? required(env).flags | flags : required(env).flags & ~flags;
  });
}

int mdb_env_get_flags(MDB_env* env, unsigned* flags) {
  PASS_ON_IF_REAL(mdb_env_get_flags, env, flags);
  return guarded([&] { required(flags) = required(env).flags; });
}

int mdb_env_get_path(MDB_env* env, const char** path) {
  PASS_ON_IF_REAL(mdb_env_get_path, env, path);
  return guarded([&] { required(path) = required(env).path.c_str(); });
}

int mdb_env_get_fd(MDB_env* env, mdb_filehandle_t* fd) {
  PASS_ON_IF_REAL(mdb_env_get_fd, env, fd);
  return reading(env, [&](MDB_txn* txn) {
    const std::lock_guard lock(env->handles_mutex);
    required(fd) = env->files->descriptor(commit_time_note.read(txn->reading()));
  });
}

int mdb_env_set_mapsize(MDB_env* env, size_t size) {
  PASS_ON_IF_REAL(mdb_env_set_mapsize, env, size);
  if (env == nullptr || !env->database) return guarded([&] { required(env).map_bytes = size; });
  return reading(env, [&](MDB_txn* txn) { set_map(*env, txn->reading(), size); });
}

int mdb_env_set_maxreaders(MDB_env* env, unsigned readers) {
  PASS_ON_IF_REAL(mdb_env_set_maxreaders, env, readers);
  return guarded([&] {
    if (readers == 0) refuse(EINVAL, "there must be room for a reader");
    unopened(env).readers_max = readers;
  });
}

int mdb_env_get_maxreaders(MDB_env* env, unsigned* readers) {
  PASS_ON_IF_REAL(mdb_env_get_maxreaders, env, readers);
  return guarded([&] { required(readers) = required(env).readers_max; });
}

int mdb_env_set_maxdbs(MDB_env* env, MDB_dbi dbs) {
  PASS_ON_IF_REAL(mdb_env_set_maxdbs, env, dbs);
  return guarded([&] { unopened(env).named_max = std::min<uint64_t>(dbs, limits::tables_max); });
}

int mdb_env_get_maxkeysize(MDB_env* env) {
  PASS_ON_IF_REAL(mdb_env_get_maxkeysize, env);
  return lmdb_key_bytes_max;
}

int mdb_env_set_userctx(MDB_env* env, void* ctx) {
  return guarded([&] { required(own_environment(env)).user_context = ctx; });
}

void* mdb_env_get_userctx(MDB_env* env) {
  return env != nullptr ? own_environment(env)->user_context : nullptr;
}

// The callback is for LMDB's own assertions, and the drop-in has none to fail.
int mdb_env_set_assert(MDB_env* env, MDB_assert_func* func) {
  PASS_ON_IF_REAL(mdb_env_set_assert, env, func);
  return guarded([&] { required(env).on_assertion = func; });
}

// One line for each handle that has snapshots, with the position of its oldest.
int mdb_reader_list(MDB_env* env, MDB_msg_func* func, void* ctx) {
  PASS_ON_IF_REAL(mdb_reader_list, env, func, ctx);
  return guarded([&] {
    std::vector<Attachment> readers = required(env).opened().attachments();
    std::erase_if(readers, [](const Attachment& attachment) { return attachment.snapshots == 0; });
    int code =
        required(func)(readers.empty() ? "(no active readers)\n" : "    pid     thread     txnid\n", ctx);
    for (auto reader = readers.begin(); reader != readers.end() && code >= 0; ++reader) {
      std::array<char, 64> line{};
      std::snprintf(line.data(), line.size(), "%10d 0 %" PRIu64 "\n", reader->process_id,
                    reader->oldest_snapshot);
      code = func(line.data(), ctx);
    }
    return code;
  });
}

// A dead reader holds nothing in Wharf, so there is never one to clear.
int mdb_reader_check(MDB_env* env, int* dead) {
  PASS_ON_IF_REAL(mdb_reader_check, env, dead);
  if (dead != nullptr) *dead = 0;
  return guarded([&] { required(env); });
}
