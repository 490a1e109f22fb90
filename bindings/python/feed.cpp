// The feed's methods of wharf.Database, and the reader under the classes of wharf/_feed.py.
#include "python/feed.h"

#include "python/operations.h"
#include "python/reports.h"

namespace wharf::python {
namespace {

constexpr size_t changes_per_batch = 4096;
constexpr size_t bytes_per_batch = 1 << 20;

struct FeedReader {
  // Returns `call(Feed&)`, run without the GIL.
  auto read(const auto& call) {
    const std::shared_ptr<Feed> held = feed;
    if (!held) throw Error(Errc::invalid_argument, "the feed has been closed");
    if (held.use_count() > 2) throw Error(Errc::invalid_argument, "the feed is in use by another thread");
    return waiting(Object<DatabaseObject>::of(database.get()),
                   [&](Database& /*database*/) { return call(*held); });
  }

  Ref database;
  std::shared_ptr<Feed> feed;  // a call shares it, so that another thread may close it
};

// A RowChange with bytes of its own.
struct CopiedChange {
  Ref to_tuple() const {
    const auto bytes_or_none = [](const std::optional<std::string>& bytes) {
      return bytes ? to_bytes(*bytes) : none();
    };
    const bool is_setting = change.kind == RowChange::Kind::set_detail;
    return own(Py_BuildValue("sOOOOLOOO", bindings::name_of(change.kind),
                             (change.all_tables ? none() : to_str(table)).get(), to_bytes(key).get(),
                             bytes_or_none(value).get(), bytes_or_none(end).get(),
                             static_cast<long long>(change.amount), to_bool(change.knows_old).get(),
                             bytes_or_none(old_value).get(),
                             (is_setting ? to_str(bindings::name_of(change.detail)) : none()).get()));
  }

  RowChange change;  // but for its bytes
  std::string table{change.table};
  std::string key{change.key};
  std::optional<std::string> value{change.value};
  std::optional<std::string> end{change.end};
  std::optional<std::string> old_value{change.old_value};
};

struct Batch {
  explicit Batch(Feed& feed) {
    for (size_t bytes = 0; bytes < bytes_per_batch && changes.size() < changes_per_batch;) {
      const RowChange* const next = feed.next_change();
      is_last = next == nullptr;
      if (is_last) return;
      changes.push_back({*next});
      bytes += next->key.size() + next->value.value_or("").size() + next->old_value.value_or("").size();
    }
  }

  Ref to_tuple() const {
    const Ref list = own(PyList_New(0));
    for (const CopiedChange& change : changes) {
      if (PyList_Append(list.get(), change.to_tuple().get()) != 0) throw Raised{};
    }
    return own(PyTuple_Pack(2, list.get(), to_bool(is_last).get()));
  }

  std::vector<CopiedChange> changes;
  bool is_last = false;
};

PyTypeObject* database_type = nullptr;

PyObject* construct(PyTypeObject* type, PyObject* arguments, PyObject* /*keywords*/) {
  return guarded([&] {
    PyObject* database = nullptr;
    PyObject* after = nullptr;
    if (PyArg_ParseTuple(arguments, "O!O", database_type, &database, &after) == 0) throw Raised{};
    const Point point = parse_point(after);
    Ref object = Object<FeedReader>::create(type);
    FeedReader& self = Object<FeedReader>::of(object.get());
    self.database = share(database);
    self.feed = waiting(Object<DatabaseObject>::of(database),
                        [&](Database& handle) { return std::make_shared<Feed>(handle.feed(point)); });
    return object;
  });
}

Ref next_commit(FeedReader& self, const Arguments& arguments) {
  const auto timeout = duration_of(arguments.match({"timeout"})[0], no_timeout);
  const auto commit = self.read([&](Feed& feed) {
    const FeedCommit* const next = feed.next(timeout);
    return next != nullptr ? std::optional(*next) : std::nullopt;
  });
  if (!commit) return none();
  return own(Py_BuildValue("OLO", to_tuple(commit->point).get(),
                           static_cast<long long>(commit->time.time_since_epoch().count()),
                           to_str(commit->label).get()));
}

Ref next_changes(FeedReader& self) {
  return self.read([](Feed& feed) { return Batch(feed); }).to_tuple();
}

Ref position(FeedReader& self) {
  return to_int(self.read([](Feed& feed) { return feed.position(); }));
}

Ref close_reader(FeedReader& self) {
  std::shared_ptr<Feed> feed = std::move(self.feed);
  without_gil([&] { return feed.reset(), true; });  // it may hold the last copy of the handle
  return none();
}

// None stands for all tables. An empty list is more often a slip, and to disable all would erase the feed.
std::vector<std::string> tables_of(PyObject* tables) {
  if (tables == Py_None) return {};
  if (PyUnicode_Check(tables)) return {text_of(tables)};
  const Ref items = own(PySequence_Tuple(tables));
  std::vector<std::string> names;
  for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(items.get()); ++i)
    names.push_back(text_of(PyTuple_GET_ITEM(items.get(), i)));
  if (names.empty()) throw Error(Errc::invalid_argument, "no table is named; give None for all tables");
  return names;
}

Ref helper(const char* name) {
  return own(PyObject_GetAttrString(own(PyImport_ImportModule("wharf._feed")).get(), name));
}

}  // namespace

Ref start_feed(DatabaseObject& self, const Arguments& arguments) {
  const auto [tables, detail, keep_seconds, keep_bytes] =
      arguments.match({"tables", "detail", "keep_seconds", "keep_bytes"}, 0);
  const std::vector<std::string> names = tables_of(tables);
  FeedOptions options;
  if (detail != Py_None) options.detail = bindings::feed_detail_named(text_of(detail));
  if (keep_seconds != Py_None)
    options.keep_age = std::chrono::floor<std::chrono::milliseconds>(duration_of(keep_seconds, {}));
  if (keep_bytes != Py_None) options.keep_bytes = number_of(keep_bytes);
  return to_tuple(waiting(self, [&](Database& database) { return enable_feed(database, names, options); }));
}

Ref stop_feed(DatabaseObject& self, const Arguments& arguments) {
  const std::vector<std::string> names = tables_of(arguments.match({"tables"}, 0)[0]);
  waiting(self, [&](Database& database) { return disable_feed(database, names), true; });
  return none();
}

Ref shorten_feed(DatabaseObject& self, const Arguments& arguments) {
  const Point through = parse_point(arguments.match({"through"})[0]);
  waiting(self, [&](Database& database) { return expire_feed(database, through), true; });
  return none();
}

Ref describe_feed(DatabaseObject& self) {
  const FeedStatus status = waiting(self, [](Database& database) { return feed_status(database); });
  if (!status.enabled) return none();
  Ref fields = to_python(status);
  for (const auto& [name, point] : {std::pair("start", status.start), std::pair("last", status.last)}) {
    if (PyDict_SetItemString(fields.get(), name, to_tuple(point).get()) != 0) throw Raised{};
  }
  return fields;
}

Ref find_feed_point(DatabaseObject& self, const Arguments& arguments) {
  const Ref milliseconds =
      own(PyObject_CallOneArg(helper("milliseconds_of").get(), arguments.match({"time"})[0]));
  const FeedTime time(std::chrono::milliseconds(PyLong_AsLongLong(milliseconds.get())));
  check_raised();
  return to_tuple(waiting(self, [&](Database& database) { return feed_point_before(database, time); }));
}

Ref open_feed(PyObject& database, const Arguments& arguments) {
  const auto [after, follow] = arguments.match({"after", "follow"}, 1);
  return own(PyObject_CallFunctionObjArgs(helper("Feed").get(), &database, after, follow, nullptr));
}

void add_feed_type(PyObject* module) {
  database_type = reinterpret_cast<PyTypeObject*>(own(PyObject_GetAttrString(module, "Database")).release());
  static PyMethodDef methods[] = {method<next_commit>("next"),
                                  method<next_changes>("changes"),
                                  method<position>("position"),
                                  method<close_reader>("close"),
                                  {}};
  add_type(module, "wharf._FeedReader", sizeof(Object<FeedReader>),
           {slot(Py_tp_new, construct), slot(Py_tp_dealloc, Object<FeedReader>::destroy),
            slot(Py_tp_methods, methods)});
}

}  // namespace wharf::python
