// The mdb_env_ and mdb_reader_ functions, but for copying.
#include "lmdb/environment.h"

#include <cinttypes>

#include "lmdb/transaction.h"

using namespace wharf;
using namespace wharf::lmdb;

namespace {

// All but MDB_NOSUBDIR and MDB_RDONLY only let LMDB promise less, so it is right to do nothing about them.
constexpr unsigned changeable_flags = MDB_NOSYNC | MDB_NOMETASYNC | MDB_MAPASYNC | MDB_NOMEMINIT;
constexpr unsigned opening_flags =
    changeable_flags | MDB_NOSUBDIR | MDB_RDONLY | MDB_WRITEMAP | MDB_NOTLS | MDB_NOLOCK | MDB_NORDAHEAD;

std::string order_key(Bytes name) {
  return "order of " + std::string(name);
}

void refuse_lmdb_file(const Descriptor& file, const std::string& path, unsigned flags) {
  constexpr off_t magic_offset = 8 + sizeof(size_t);
  uint32_t magic = 0;
  if (pread(file.number(), &magic, sizeof magic, magic_offset) < 0) refuse(errno, path.c_str());
  if (magic != 0xBEEFC0DE) return;
  const bool one_file = (flags & MDB_NOSUBDIR) != 0;
  refuse(MDB_INVALID, path + " is in LMDB's own format, and was left untouched. With the real LMDB, run: " +
                          (one_file ? "mdb_dump -n " : "mdb_dump ") + path + " | wharf load " +
                          (one_file ? "NEW" : "NEW/data.mdb") + "; add -a to mdb_dump for named databases");
}

// Also lists any table that `wharf load` or another Wharf program has made.
void prepare(MDB_env& env, Transaction& transaction) {
  env.notes = transaction.create_table(notes_table_name);
  const Table unnamed = transaction.create_table("");
  const bool reversed = env.order_of(transaction, "") != 0;
  for (const std::string& name : transaction.table_names()) {
    if (name.empty() || name == notes_table_name) continue;
    const StoredKey key(name, reversed);
    if (!transaction.peek(unnamed, key)) transaction.put(unnamed, key, "");
  }
}

// Programs lock the descriptor that mdb_env_get_fd gives them, as Postfix does, and a lock on the whole data
// file would collide with Wharf's own. So they get a file that Wharf does not use.
void open_lock_file(MDB_env& env) {
  if (!env.lock_file) env.lock_file = Descriptor::try_open(env.lock_path, O_RDWR | O_CREAT, env.mode);
  if (!env.lock_file) env.lock_file = Descriptor::try_open(env.lock_path, O_RDONLY);
}

void open(MDB_env& env, const std::string& path, unsigned flags, mode_t mode) {
  const bool one_file = (flags & MDB_NOSUBDIR) != 0;
  const bool read_only = (flags & MDB_RDONLY) != 0;
  const auto data_path = std::filesystem::absolute(one_file ? path : path + "/data.mdb");
  // Creating it here gives it the caller's mode, which Wharf passes on to the side files.
  refuse_lmdb_file(Descriptor::open(data_path, read_only ? O_RDONLY : O_RDWR | O_CREAT, mode), path, flags);

  Database database =
      Database::open(data_path, {.read_only = read_only, .timeout = std::chrono::nanoseconds::max()});
  if (!read_only) database.update([&](Transaction& transaction) { prepare(env, transaction); });
  Snapshot snapshot = database.snapshot();
  env.notes = snapshot.find_table(notes_table_name);
  env.handles = std::vector<Handle>(size_t{env.named_max} + unnamed_dbi + 1);
  Handle& unnamed = env.handles[unnamed_dbi];
  unnamed.open = true;
  unnamed.order = env.order_of(snapshot, "");
  unnamed.table_id = snapshot.find_table("").value_or(Table{}).id;

  env.path = path;
  env.folder = data_path.parent_path();
  env.lock_path = one_file ? std::filesystem::path(data_path.string() + "-lock") : env.folder / "lock.mdb";
  env.mode = mode;
  env.flags |= flags;
  if ((flags & MDB_NOLOCK) == 0) open_lock_file(env);
  env.database = database;
}

MDB_env& unopened(MDB_env* env) {
  if (required(env).database) refuse(EINVAL, "the environment is already open");
  return *env;
}

// Runs a function that returns an LMDB code, in a read transaction of its own.
int reading(MDB_env* env, const auto& read) {
  MDB_txn* txn = nullptr;
  int code = mdb_txn_begin(env, nullptr, MDB_RDONLY, &txn);
  if (code == MDB_SUCCESS) code = guarded([&] { return read(txn); });
  mdb_txn_abort(txn);
  return code;
}

}  // namespace

unsigned MDB_env::order_of(Snapshot& snapshot, Bytes name) const {
  const std::optional<Table> table = notes ? notes : snapshot.find_table(notes_table_name);
  const std::optional<Bytes> order = table ? snapshot.peek(*table, order_key(name)) : std::nullopt;
  return order && !order->empty() ? order->front() & order_flags : 0;
}

void MDB_env::save_order(Transaction& transaction, Bytes name, unsigned order) const {
  if (order == 0) return transaction.erase(*notes, order_key(name));
  transaction.put(*notes, order_key(name), std::string(1, static_cast<char>(order)));
}

int mdb_env_create(MDB_env** env) {
  return guarded([&] { required(env) = new MDB_env; });
}

int mdb_env_open(MDB_env* env, const char* path, unsigned flags, mdb_mode_t mode) {
  return guarded([&] {
    if ((flags & MDB_FIXEDMAP) != 0) refuse(MDB_INCOMPATIBLE, "Wharf does not support MDB_FIXEDMAP");
    if ((flags & ~opening_flags) != 0) refuse(EINVAL, "a flag is unknown");
    open(unopened(env), &required(path), flags, mode);
  });
}

void mdb_env_close(MDB_env* env) {
  delete env;
}

int mdb_env_stat(MDB_env* env, MDB_stat* stat) {
  return reading(env, [&](MDB_txn* txn) { return mdb_stat(txn, unnamed_dbi, stat); });
}

int mdb_env_info(MDB_env* env, MDB_envinfo* stat) {
  size_t last_id = 0;
  const int code = reading(env, [&](MDB_txn* txn) { last_id = txn->id(); });
  return code != MDB_SUCCESS ? code : guarded([&] {
    unsigned readers = 0;
    for (const Attachment& attachment : env->opened().attachments()) readers += attachment.snapshots;
    const size_t pages = env->opened().stats().main_file_bytes / Geometry{}.page_bytes;
    required(stat) = {nullptr, env->map_bytes,   std::max<size_t>(pages, 1) - 1,
                      last_id, env->readers_max, readers};
  });
}

// Every commit is durable already.
int mdb_env_sync(MDB_env* env, int /*force*/) {
  return guarded([&] {
    if ((required(env).flags & MDB_RDONLY) != 0) refuse(EACCES, "the environment is read-only");
  });
}

int mdb_env_set_flags(MDB_env* env, unsigned flags, int onoff) {
  return guarded([&] {
    if ((flags & ~changeable_flags) != 0) refuse(EINVAL, "that flag can only be given to mdb_env_open");
    required(env).flags = onoff != 0 ? required(env).flags | flags : required(env).flags & ~flags;
  });
}

int mdb_env_get_flags(MDB_env* env, unsigned* flags) {
  return guarded([&] { required(flags) = required(env).flags; });
}

int mdb_env_get_path(MDB_env* env, const char** path) {
  return guarded([&] { required(path) = required(env).path.c_str(); });
}

int mdb_env_get_fd(MDB_env* env, mdb_filehandle_t* fd) {
  return guarded([&] {
    required(env).opened();
    const std::lock_guard lock(env->handles_mutex);
    open_lock_file(*env);
    if (!env->lock_file) refuse(errno, env->lock_path.c_str());
    required(fd) = env->lock_file.number();
  });
}

int mdb_env_set_mapsize(MDB_env* env, size_t size) {
  return guarded([&] { required(env).map_bytes = size != 0 ? size : required(env).map_bytes; });
}

int mdb_env_set_maxreaders(MDB_env* env, unsigned readers) {
  return guarded([&] {
    if (readers == 0) refuse(EINVAL, "there must be room for a reader");
    unopened(env).readers_max = readers;
  });
}

int mdb_env_get_maxreaders(MDB_env* env, unsigned* readers) {
  return guarded([&] { required(readers) = required(env).readers_max; });
}

int mdb_env_set_maxdbs(MDB_env* env, MDB_dbi dbs) {
  return guarded([&] { unopened(env).named_max = std::min<uint64_t>(dbs, limits::tables_max); });
}

int mdb_env_get_maxkeysize(MDB_env* /*env*/) {
  return limits::key_bytes_max;
}

int mdb_env_set_userctx(MDB_env* env, void* ctx) {
  return guarded([&] { required(env).user_context = ctx; });
}

void* mdb_env_get_userctx(MDB_env* env) {
  return env != nullptr ? env->user_context : nullptr;
}

// The callback is for LMDB's own assertions, and there are none here to fail.
int mdb_env_set_assert(MDB_env* env, MDB_assert_func* /*func*/) {
  return guarded([&] { required(env); });
}

// One line for each handle that has snapshots, with the position of its oldest.
int mdb_reader_list(MDB_env* env, MDB_msg_func* func, void* ctx) {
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
  if (dead != nullptr) *dead = 0;
  return guarded([&] { required(env); });
}
