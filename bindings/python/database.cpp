// wharf.Database
#include "api/for_bindings.h"
#include "python/bodies.h"
#include "python/feed.h"
#include "python/objects.h"
#include "python/operations.h"
#include "python/reports.h"

namespace wharf::python {
namespace {

// Rows of a bulk load are gathered with the GIL, and appended without it.
constexpr size_t batch_bytes_max = 1 << 20;
constexpr size_t batch_rows_max = 4096;

Options options_of(PyObject* settings) {
  Options options;
  options.interrupted = &Released::should_stop;
  options.current_fiber = &Released::current_greenlet;
  PyObject* name = nullptr;
  PyObject* value = nullptr;
  for (Py_ssize_t place = 0; PyDict_Next(settings, &place, &name, &value) != 0;) {
    if (const std::string setting = text_of(name); setting == "label") {
      options.label = text_of(value);
    } else {
      bindings::set_option(options, setting, number_of(value));
    }
  }
  return options;
}

// Database(path, settings), where the settings have the names that the C API uses.
PyObject* construct(PyTypeObject* type, PyObject* arguments, PyObject* /*keywords*/) {
  return guarded([&] {
    PyObject* path_object = nullptr;
    PyObject* settings = nullptr;
    if (PyArg_ParseTuple(arguments, "OO!", &path_object, &PyDict_Type, &settings) == 0) throw Raised{};
    const std::filesystem::path path = path_of(path_object);
    const Options options = options_of(settings);

    Ref object = Object<DatabaseObject>::create(type);
    DatabaseObject& self = Object<DatabaseObject>::of(object.get());
    self.database = without_gil([&] { return Database::open(path, options); });
    const Ref reopen_settings = own(PyDict_Copy(settings));
    if (PyDict_SetItemString(reopen_settings.get(), "create", Py_False) != 0) throw Raised{};
    self.reopen_arguments =
        own(Py_BuildValue("yO", std::filesystem::absolute(path).c_str(), reopen_settings.get()));
    return object;
  });
}

Ref reduce(PyObject& object) {
  return own(PyTuple_Pack(2, Py_TYPE(&object), Object<DatabaseObject>::of(&object).reopen_arguments.get()));
}

Ref close(DatabaseObject& self) {
  self.close();
  return none();
}

Ref exit(DatabaseObject& self, const Arguments& /*exception*/) {
  return close(self);
}

Ref table(DatabaseObject& self, const Arguments& arguments) {
  const std::string name = text_of(arguments.match({"name"})[0]);
  return to_int(waiting(self, [&](Database& database) { return database.table(name).id; }));
}

// A new transaction may have to read the root. In a cluster it may also wait for other nodes.
template <class Begun>
Begun begin_by(DatabaseObject& self, Begun (Database::*begin)()) {
  if (self.attached_at_fork != fork_count()) {  // a child's first call opens the files, which may wait
    waiting(self, [](Database& inherited) { return presumed_role(inherited); });
    self.attached_at_fork = fork_count();
  }
  Database& database = self.handle();
  if (presumed_role(database) != Role::lone)
    return waiting(self, [&](Database& node) { return (node.*begin)(); });
  const DatabaseObject::Call call(self);
  Turn unshared;
  const Reading under_way(unshared);
  return (database.*begin)();
}

Freshness freshness_of(PyObject* name, PyObject* at_least) {
  if (name == Py_None) {
    return PyTuple_Check(at_least) ? Freshness::at_least(parse_point(at_least))
                                   : Freshness::at_least(Ticket{.token = number_of(at_least)});
  }
  const std::string text = text_of(name);
  if (at_least == Py_None && text == "local") return Freshness::local();
  if (at_least == Py_None && text == "latest") return Freshness::latest();
  throw Error(Errc::invalid_argument, R"(give either a freshness of "local" or "latest", or at_least)");
}

Ref snapshot(DatabaseObject& self, const Arguments& arguments) {
  const auto [name, at_least] = arguments.match({"freshness", "at_least"}, 0);
  if (name == Py_None && at_least == Py_None) return wrap_snapshot(begin_by(self, &Database::snapshot));
  const Freshness freshness = freshness_of(name, at_least);
  return wrap_snapshot(waiting(self, [&](Database& database) { return database.snapshot(freshness); }));
}

Ref settle(DatabaseObject& self) {
  waiting(self, [](Database& database) { return snapshot_for_open(database), true; });
  return none();
}

Ref takes_copy(DatabaseObject& self) {
  return to_bool(is_taking_copy(self.handle()));
}

Ref begin(DatabaseObject& self) {
  return wrap_transaction(begin_by(self, &Database::begin));
}

Ref begin_durable(DatabaseObject& self) {
  return wrap_transaction(begin_by(self, &Database::begin_durable));
}

Ref begin_exclusive(DatabaseObject& self, const Arguments& arguments) {
  const auto [timeout, tentative] = arguments.match({"timeout", "tentative"}, 0);
  ExclusiveOptions options{.tentative = PyObject_IsTrue(tentative) == 1};
  check_raised();
  if (timeout != Py_None) options.timeout = duration_of(timeout, {});
  return wrap_transaction(
      waiting(self, [&](Database& database) { return database.begin_exclusive(options); }));
}

// What the last run of the body returned, and what `update` did.
auto run_update(DatabaseObject& self, PyObject* body, const auto& update) {
  Ref result;
  bool body_raised = false;
  const auto attempt = [&](Transaction& transaction) {
    const auto run = [&] {
      body_raised = true;
      result = run_body(body, transaction);
      body_raised = false;
    };
    with_gil(run, body_raised);  // a body that raised runs again if its snapshot had expired, or was stale
  };
  try {
    const auto outcome = waiting(self, [&](Database& database) { return update(database, attempt); });
    return std::pair(std::move(result), outcome);
  } catch (const Error& error) {
    // What the body saw could not be made durable, so its exception may rest on a commit that will be lost.
    // KeyboardInterrupt and SystemExit say nothing of the data. The other error is a forked child's.
    if (body_raised && error.code() != Errc::invalid_argument && PyErr_ExceptionMatches(PyExc_Exception) != 0)
      PyErr_Clear();
    throw;
  }
}

Ref update(DatabaseObject& self, const Arguments& arguments) {
  const auto [body, seconds] = arguments.match({"body", "limit"}, 1);
  const std::chrono::nanoseconds limit = duration_of(seconds, std::chrono::nanoseconds::max());
  return run_update(
             self, body,
             [limit](Database& database, const auto& attempt) { return database.update(attempt, limit); })
      .first;
}

Ref update_deferred(DatabaseObject& self, const Arguments& arguments) {
  const auto [result, ticket] =
      run_update(self, arguments.match({"body"})[0],
                 [](Database& database, const auto& attempt) { return database.update_deferred(attempt); });
  return own(Py_BuildValue("Ok", result.get(), ticket.token));
}

Ref wait(DatabaseObject& self, const Arguments& arguments) {
  const Ticket ticket{number_of(arguments.match({"ticket"})[0])};
  return to_int(waiting(self, [&](Database& database) { return database.wait(ticket); }));
}

Ref poll(DatabaseObject& self, const Arguments& arguments) {
  return to_bool(self.handle().poll({number_of(arguments.match({"ticket"})[0])}));
}

Ref point_of(DatabaseObject& self, const Arguments& arguments) {
  const Ticket ticket{number_of(arguments.match({"ticket"})[0])};
  return to_tuple(waiting(self, [&](Database& database) { return database.point_of(ticket); }));
}

Ref holds(DatabaseObject& self, const Arguments& arguments) {
  const Point point = parse_point(arguments.match({"point"})[0]);
  return to_bool(waiting(self, [&](Database& database) { return database.holds(point); }));
}

using Batch = std::vector<std::pair<std::string, std::string>>;

// Empty once there are no more rows.
Batch next_batch(PyObject* rows) {
  Batch batch;
  for (size_t bytes = 0; bytes < batch_bytes_max && batch.size() < batch_rows_max;) {
    const Ref row(PyIter_Next(rows));
    if (!row) break;
    if (PyAnySet_Check(row.get()) || PyDict_Check(row.get())) {
      PyErr_Format(PyExc_TypeError, "a row must be a (key, value) pair, not a %s",
                   Py_TYPE(row.get())->tp_name);
      throw Raised{};
    }
    const Ref pair = own(PySequence_Tuple(row.get()));
    PyObject* key = nullptr;
    PyObject* value = nullptr;
    if (PyArg_UnpackTuple(pair.get(), "a row", 2, 2, &key, &value) == 0) throw Raised{};
    bytes += batch.emplace_back(BytesArgument(key), BytesArgument(value)).second.size();
  }
  check_raised();
  if (PyErr_CheckSignals() != 0) throw Raised{};
  return batch;
}

using Loads = std::vector<std::pair<Table, Ref>>;  // each table with an iterator over its rows

Ref load_all(DatabaseObject& self, const Loads& loads) {
  return to_int(waiting(self, [&](Database& database) {
    BulkLoader loader = database.bulk_load(loads.front().first);
    for (const auto& load : loads) {
      loader.switch_to(load.first);
      Batch batch;
      do {
        with_gil([&] { batch = next_batch(load.second.get()); });
        for (const auto& [key, value] : batch) loader.append(key, value);
      } while (!batch.empty());
    }
    return loader.commit();
  }));
}

Ref bulk_load(DatabaseObject& self, const Arguments& arguments) {
  const auto [table_object, iterable] = arguments.match({"table", "rows"});
  const Table target = table_of(table_object);
  Loads loads;
  loads.emplace_back(target, own(PyObject_GetIter(iterable)));
  return load_all(self, loads);
}

Ref bulk_load_tables(DatabaseObject& self, const Arguments& arguments) {
  const Ref given = own(
      PyObject_CallOneArg(reinterpret_cast<PyObject*>(&PyDict_Type), arguments.match({"rows_by_table"})[0]));
  Loads loads;
  PyObject* table_object = nullptr;
  PyObject* iterable = nullptr;
  for (Py_ssize_t at = 0; PyDict_Next(given.get(), &at, &table_object, &iterable) != 0;) {
    const Table target = table_of(table_object);
    loads.emplace_back(target, own(PyObject_GetIter(iterable)));
  }
  if (loads.empty()) throw Error(Errc::invalid_argument, "a bulk load needs at least one table");
  return load_all(self, loads);
}

Ref checkpoint(DatabaseObject& self) {
  waiting(self, [](Database& database) { return database.checkpoint(), true; });
  return none();
}

Ref role(DatabaseObject& self) {
  return to_python(waiting(self, [](Database& database) { return database.role(); }));
}

Ref wait_until_primary(DatabaseObject& self, const Arguments& arguments) {
  const std::chrono::nanoseconds timeout = duration_of(arguments.match({"timeout"}, 0)[0], no_timeout);
  return to_bool(waiting(self, [&](Database& database) { return database.wait_until_primary(timeout); }));
}

Ref stats(DatabaseObject& self) {
  return to_python(self.handle().stats());
}

Ref attachments(DatabaseObject& self) {
  return to_python(self.handle().attachments());
}

}  // namespace

void add_database_type(PyObject* module) {
  static PyMethodDef methods[] = {
      method<table>("table", "The table of that name, created if there is none and the handle can write."),
      method<snapshot>("snapshot", "An unchanging view that holds every commit which has returned."),
      method<update>("update", "Run body(txn) and commit, again on each conflict. Returns what body did."),
      method<update_many>("update_many", "update_deferred of body(txn, item) for each item, but faster."),
      method<update_deferred>("update_deferred", "update, without the wait. Returns (result, ticket)."),
      method<begin>("begin", "A transaction that the caller commits, and retries on ConflictError."),
      method<begin_durable>("begin_durable", "begin, but it sees no deferred commit that is pending."),
      method<begin_exclusive>("begin_exclusive", "A transaction that other commits wait for."),
      method<wait>("wait", "Wait until a deferred commit is durable."),
      method<poll>("poll", "Whether a deferred commit is durable by now."),
      method<point_of>("point_of", "The commit that a ticket names, as (epoch, number)."),
      method<holds>("holds", "Whether the database has the commit with that point, and so all before it."),
      method<bulk_load>("bulk_load", "Fill an empty table, atomically, from rows in ascending key order."),
      method<bulk_load_tables>("bulk_load_tables",
                               "bulk_load for each table of {table: rows}, all in one commit."),
      method<checkpoint>("checkpoint", "Copy every commit into the main file. Never needed."),
      method<role>("role", "What this database is in its cluster, and how far it lags."),
      method<wait_until_primary>("wait_until_primary",
                                 "Sleep until this node takes writes. False at the timeout."),
      method<stats>("stats", "The state of the whole database, over all processes."),
      method<attachments>("attachments", "The open handles, over all processes."),
      method<diagnose_database>(
          "diagnose", "What commits wait for, which keys conflict, what has failed, and whose doing it is."),
      method<measure_tables>("table_sizes", "Each table's rows and bytes, from a sample unless `exact`."),
      method<back_up>("backup", "Write one snapshot to a path or a binary file, in full or as an increment."),
      method<check_database>("check", "Verify every page and the whole structure. Damage is reported."),
      method<compact_database>("compact", "Give free space back to the file system."),
      method<await_commit>("wait_for_commit",
                           "Sleep until a commit after the position. See wait_for_change."),
      method<await_change>("wait_for_change", "Sleep until keys change. Returns (kind or None, position)."),
      method<start_feed>("enable_feed",
                         "Record the changes of those tables, or of all. Returns a point to read after."),
      method<stop_feed>("disable_feed",
                        "Leave those tables out of the feed. With none, end the feed and erase it."),
      method<shorten_feed>("expire_feed", "Erase that commit, and all before it, from the feed."),
      method<describe_feed>("feed_status", "What the feed has, and its settings; None if there is none."),
      method<find_feed_point>("feed_point_before",
                              "The point after which the commits are from that time on."),
      method<open_feed>("feed", "Read the feed's commits after that point."),
      method<close>("close",
                    "Close this handle, and end its waits. Open transactions go on working. A RuntimeWarning "
                    "says if the log had to stay."),
      method<settle>("_settle", "Do the waiting of a handle's first snapshot."),
      method<takes_copy>("_is_taking_copy", "Whether a snapshot would wait for this standby's copy."),
      method<itself>("__enter__"),
      method<exit>("__exit__"),
      method<reduce>("__reduce__"),
      {}};
  add_type(module, "wharf.Database", sizeof(Object<DatabaseObject>),
           {slot(Py_tp_doc, "A handle on one database, from wharf.open. It survives fork and pickling."),
            slot(Py_tp_new, construct), slot(Py_tp_dealloc, Object<DatabaseObject>::destroy),
            slot(Py_tp_methods, methods)});
}

}  // namespace wharf::python
