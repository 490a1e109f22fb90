// Snapshots, transactions and cursors. Arguments start with the connection, and then the view.
#include "node/connection.h"

namespace wharf::node {
namespace {

wharf_txn* txn_of(const Call& call) {
  return Connection::view_of(call).txn;
}

wharf_table table_of(const Call& call) {
  return call.unsigned_bigint(call[2], "a table");
}

template <auto start>
napi_value begin(const Call& call) {
  Connection& connection = Connection::of(call);
  wharf_txn* txn = nullptr;
  check(start(connection.db(), &txn));
  return call.number(connection.views.add({txn, Owned<wharf_txn, wharf_end>(txn)}));
}

napi_value end(const Call& call) {
  Connection::of(call).views.remove(call.count(call[1]));
  return nullptr;
}

napi_value get_from(wharf_txn* txn, const Call& call) {
  wharf_bytes value{};
  return check(wharf_get(txn, table_of(call), call.key(call[3]), &value)) ? call.buffer(value) : nullptr;
}

napi_value get(const Call& call) {
  return get_from(txn_of(call), call);
}

// It ignores the view, and takes a snapshot of its own.
napi_value get_latest(const Call& call) {
  wharf_txn* snapshot = nullptr;
  check(wharf_snapshot(Connection::of(call).db(), &snapshot));
  const Owned<wharf_txn, wharf_end> owned(snapshot);
  return get_from(snapshot, call);
}

napi_value find_table(const Call& call) {
  wharf_table table = 0;
  const std::string name = call.name(call[2], "a table's name");
  return check(wharf_find_table(txn_of(call), name.c_str(), &table)) ? call.bigint(table) : nullptr;
}

napi_value table_names(const Call& call) {
  std::vector<std::string> names;
  const auto note = [](void* list, const char* /*field*/, uint64_t size, const char* text) {
    if (text != nullptr) static_cast<std::vector<std::string>*>(list)->emplace_back(text, size);
  };
  check(wharf_list_tables(txn_of(call), note, &names));
  std::vector<napi_value> strings;
  strings.reserve(names.size());
  for (const std::string& name : names) strings.push_back(call.string(name));
  return call.array(strings);
}

napi_value position(const Call& call) {
  wharf_position position = 0;
  check(wharf_txn_position(txn_of(call), &position));
  return call.bigint(position);
}

napi_value point(const Call& call) {
  wharf_point point{};
  check(wharf_txn_point(txn_of(call), &point));
  return call.point(point);
}

napi_value put(const Call& call) {
  check(wharf_put(txn_of(call), table_of(call), call.key(call[3]), call.bytes(call[4], "a value")));
  return nullptr;
}

napi_value erase(const Call& call) {
  check(wharf_erase(txn_of(call), table_of(call), call.key(call[3])));
  return nullptr;
}

napi_value erase_range(const Call& call) {
  check(
      wharf_erase_range(txn_of(call), table_of(call), call.bound(call[3]).get(), call.bound(call[4]).get()));
  return nullptr;
}

napi_value add(const Call& call) {
  const int64_t amount = call.signed_bigint(call[4], "an amount");
  check(wharf_add(txn_of(call), table_of(call), call.key(call[3]), amount));
  return nullptr;
}

napi_value create_table(const Call& call) {
  wharf_table table = 0;
  check(wharf_create_table(txn_of(call), call.name(call[2], "a table's name").c_str(), &table));
  return call.bigint(table);
}

napi_value drop_table(const Call& call) {
  check(wharf_drop_table(txn_of(call), table_of(call)));
  return nullptr;
}

napi_value savepoint(const Call& call) {
  uint64_t savepoint = 0;
  check(wharf_savepoint(txn_of(call), &savepoint));
  return call.bigint(savepoint);
}

napi_value rollback_to(const Call& call) {
  check(wharf_rollback_to(txn_of(call), call.unsigned_bigint(call[2], "a savepoint")));
  return nullptr;
}

napi_value open_cursor(const Call& call) {
  View& view = Connection::view_of(call);
  wharf_cursor* cursor = nullptr;
  check(wharf_scan(view.txn, table_of(call), call.bound(call[3]).get(), call.bound(call[4]).get(), &cursor));
  return call.number(view.cursors.add(Owned<wharf_cursor, wharf_cursor_close>(cursor)));
}

// (connection, view, cursor, wantsValue). It gives the key, or [key, value], or undefined past the end.
template <auto move>
napi_value move_cursor(const Call& call) {
  wharf_cursor* const cursor = Connection::view_of(call).cursors.at(call.count(call[2])).get();
  const bool wants_value = call.truth(call[3]);
  wharf_bytes key{};
  wharf_bytes value{};
  if (!check(move(cursor, &key, wants_value ? &value : nullptr))) return nullptr;
  return wants_value ? call.array({call.buffer(key), call.buffer(value)}) : call.buffer(key);
}

napi_value close_cursor(const Call& call) {
  Connection::view_of(call).cursors.remove(call.count(call[2]));
  return nullptr;
}

}  // namespace

void export_transactions(const Js& js, napi_value exports) {
  export_functions(js, exports,
                   {{"snapshot", begin<wharf_snapshot>},
                    {"begin", begin<wharf_begin_durable>},
                    {"end", end},
                    {"get", get},
                    {"getLatest", get_latest},
                    {"findTable", find_table},
                    {"tableNames", table_names},
                    {"position", position},
                    {"point", point},
                    {"put", put},
                    {"erase", erase},
                    {"eraseRange", erase_range},
                    {"add", add},
                    {"createTable", create_table},
                    {"dropTable", drop_table},
                    {"savepoint", savepoint},
                    {"rollbackTo", rollback_to},
                    {"openCursor", open_cursor},
                    {"first", move_cursor<wharf_cursor_first>},
                    {"last", move_cursor<wharf_cursor_last>},
                    {"next", move_cursor<wharf_cursor_next>},
                    {"previous", move_cursor<wharf_cursor_previous>},
                    {"closeCursor", close_cursor}});
}

}  // namespace wharf::node
