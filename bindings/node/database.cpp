// Opening and closing, commits, and waits.
#include "api/for_bindings.h"
#include "c/handles.h"
#include "node/connection.h"

namespace wharf::node {
namespace {

using Options = Owned<wharf_options, wharf_options_destroy>;

Options options_of(const Call& call, napi_value settings, napi_value label) {
  wharf_options* made = nullptr;
  check(wharf_options_create(&made));
  Options options(made);
  for (napi_value setting : call.items(settings)) {
    const std::vector<napi_value> pair = call.items(setting);
    const std::string name = call.name(pair.at(0), "an option's name");
    check(wharf_options_set(made, name.c_str(), call.unsigned_bigint(pair.at(1), name.c_str())));
  }
  check(wharf_options_set_label(made, call.name(label, "the label").c_str()));
  return options;
}

// (path, settings, label, receiver)
napi_value open(const Call& call) {
  const std::string path = call.name(call[0], "the path");
  const std::shared_ptr<wharf_options> options = options_of(call, call[1], call[2]);
  const std::shared_ptr<napi_ref__> receiver(
      call.get<napi_ref>(napi_create_reference, call[3], 1),
      [env = call.env](napi_ref ref) { napi_delete_reference(env, ref); });
  const auto handle = std::make_shared<Handle>();
  const auto work = [path, options, receiver, handle]() -> Finish {
    const auto is_abandoned = [](void* of) -> int { return static_cast<Handle*>(of)->is_abandoned; };
    check(wharf_options_set_interrupted(options.get(), is_abandoned, handle.get()));
    wharf_db* db = nullptr;
    check(wharf_open(path.c_str(), options.get(), &db));
    Owned<wharf_db, wharf_close> opened(db);  // so that a failure closes it on this thread
    check(c::guarded(
        [&] { snapshot_for_open(*db); }));  // a handle's first may wait for a flush, or the cluster
    wharf_notifier* notifier = nullptr;
    check(wharf_notifier_open(db, &notifier));
    handle->db = std::move(opened);
    handle->notifier.reset(notifier);
    return [handle, receiver](const Js& js) {
      return Connection::wrap(js, handle, js.get(napi_get_reference_value, receiver.get()));
    };
  };
  return in_new_thread(call, work, [handle] { handle->is_abandoned = true; });
}

// No commit, wait or work in the background may be under way.
napi_value close(const Call& call) {
  return in_background(call, [handle = Connection::of(call).detach()]() -> Finish {
    handle->notifier.reset();
    check(wharf_close(handle->db.release()));
    return {};
  });
}

napi_value keep_alive(const Call& call) {
  Connection::of(call).keep_alive(call.truth(call[1]));
  return nullptr;
}

napi_value end_body(const Call& call) {
  Connection::of(call).end_body(call.truth(call[1]));
  return nullptr;
}

napi_value is_in_body(const Call& call) {
  return call.boolean(Connection::of(call).is_in_body());
}

napi_value table(const Call& call) {
  const std::string name = call.name(call[2], "a table's name");
  return Connection::in_own_thread(call, [name, handle = Connection::of(call).handle()]() -> Finish {
    wharf_table id = 0;
    check(wharf_open_table(handle->db.get(), name.c_str(), &id));
    return [id](const Js& js) { return js.bigint(id); };
  });
}

napi_value update(const Call& call) {
  Connection::of(call).update(call.count(call[1]));
  return nullptr;
}

// (connection, call, transaction)
napi_value commit(const Call& call) {
  Connection& connection = Connection::of(call);
  const uint64_t view = call.count(call[2]);
  const auto txn = std::make_shared<Owned<wharf_txn, wharf_end>>(std::move(connection.views.at(view).owned));
  connection.views.remove(view);
  connection.commit(call.count(call[1]),
                    [txn](wharf_ticket* ticket) { return wharf_commit_deferred(txn->release(), ticket); });
  return nullptr;
}

struct Write {
  wharf_table table;
  std::string key;
  std::optional<std::string> value;
};

wharf_status apply(void* writes, wharf_txn* txn) {
  for (const auto& [table, key, value] : *static_cast<std::vector<Write>*>(writes)) {
    const wharf_status status =
        value ? wharf_put(txn, table, {key.data(), key.size()}, {value->data(), value->size()})
              : wharf_erase(txn, table, {key.data(), key.size()});
    if (status != WHARF_OK) return status;
  }
  return WHARF_OK;
}

// (connection, call, writes), each of which is [table, key, value] or [table, key]. They need no body.
napi_value write(const Call& call) {
  std::vector<Write> writes;
  for (napi_value given : call.items(call[2])) {
    const std::vector<napi_value> parts = call.items(given);
    writes.push_back({call.unsigned_bigint(parts.at(0), "a table"), call.key(parts.at(1)).copy()});
    if (parts.size() > 2) writes.back().value = call.bytes(parts[2], "a value").copy();
  }
  Connection& connection = Connection::of(call);
  connection.commit(call.count(call[1]),
                    [db = connection.db(), writes = std::move(writes)](auto* ticket) mutable {
                      return wharf_update_deferred(db, apply, &writes, ticket);
                    });
  return nullptr;
}

// (connection, call, after)
napi_value expect_commit(const Call& call) {
  const wharf_position after = call.unsigned_bigint(call[2], "a position");
  return call.number(Connection::of(call).begin_wait(call.count(call[1]), [&](auto* notifier, auto* wait) {
    return wharf_expect_commit(notifier, after, wait);
  }));
}

// (connection, call, after, table, begin, end)
napi_value expect_change(const Call& call) {
  const wharf_position after = call.unsigned_bigint(call[2], "a position");
  const wharf_table table = call.unsigned_bigint(call[3], "a table");
  Bound begin = call.bound(call[4]);
  Bound end = call.bound(call[5]);
  return call.number(Connection::of(call).begin_wait(call.count(call[1]), [&](auto* notifier, auto* wait) {
    return wharf_expect_change(notifier, table, begin.get(), end.get(), after, wait);
  }));
}

napi_value cancel(const Call& call) {
  Connection::of(call).cancel_wait(call.count(call[1]));
  return nullptr;
}

}  // namespace

void export_database(const Js& js, napi_value exports) {
  export_functions(js, exports,
                   {{"open", open},
                    {"close", close},
                    {"keepAlive", keep_alive},
                    {"table", table},
                    {"update", update},
                    {"endBody", end_body},
                    {"isInBody", is_in_body},
                    {"commit", commit},
                    {"write", write},
                    {"expectCommit", expect_commit},
                    {"expectChange", expect_change},
                    {"cancel", cancel}});
}

}  // namespace wharf::node

NAPI_MODULE_INIT() {
  const wharf::node::Js js{env};
  try {
    wharf::node::export_database(js, exports);
    wharf::node::export_transactions(js, exports);
    wharf::node::export_records(js, exports);
    wharf::node::export_reports(js, exports);
    wharf::node::export_feed(js, exports);
    js.must(napi_set_named_property(env, exports, "version", js.string(wharf_version())));
  } catch (const std::exception& error) {
    napi_throw_error(env, nullptr, error.what());
  }
  return exports;
}
