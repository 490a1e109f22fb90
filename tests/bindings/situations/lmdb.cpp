#include <lmdb.h>

#include <cerrno>
#include <memory>

#include "client.h"

using namespace wharf::test;

int main(int /*count*/, char** words) {
  const Settings settings(words);
  const auto check = [](int code) {
    if (code != 0) throw Failure{code == EIO, mdb_strerror(code)};
  };
  using Environment = std::unique_ptr<MDB_env, decltype(&mdb_env_close)>;
  Environment env(nullptr, mdb_env_close);
  const auto open = [&] {
    MDB_env* made = nullptr;
    check(mdb_env_create(&made));
    Environment owned(made, mdb_env_close);
    check(mdb_env_open(made, settings.path, MDB_NOSUBDIR | (settings.read_only ? MDB_RDONLY : 0), 0600));
    return owned;
  };
  const auto run = [&](unsigned flags, std::string value) {
    if (!env) env = open();
    MDB_txn* txn = nullptr;
    check(mdb_txn_begin(env.get(), nullptr, flags, &txn));
    std::unique_ptr<MDB_txn, decltype(&mdb_txn_abort)> owned(txn, mdb_txn_abort);
    MDB_dbi table = 0;
    check(mdb_dbi_open(txn, nullptr, 0, &table));
    char name = 'k';
    MDB_val key{1, &name};
    MDB_val data{value.size(), value.data()};
    check(value.empty() ? mdb_get(txn, table, &key, &data) : mdb_put(txn, table, &key, &data, 0));
    if (value.empty()) value.assign(static_cast<const char*>(data.mv_data), data.mv_size);
    check(mdb_txn_commit(owned.release()));
    return value;
  };
  return serve({{"read-transaction", [&](Text) { return run(MDB_RDONLY, ""); }},
                {"transact-transaction", [&](Text) { return run(0, ""); }},
                {"write-transaction", [&](Text value) { return run(0, value); }}});
}
