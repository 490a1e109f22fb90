// wharf.Notifier
#include "python/operations.h"
#include "wharf/events.h"

namespace wharf::python {
namespace {

struct NotifierObject {
  ~NotifierObject() { close(); }

  Notifier& open() {
    if (!notifier) throw Error(Errc::invalid_argument, "this notifier is closed; make a new one");
    return *notifier;
  }
  // It waits for its threads, and may be the last to use the database.
  void close() noexcept {
    std::optional<Notifier> closing = std::exchange(notifier, std::nullopt);
    if (closing) deaf_without_gil([&] { closing.reset(); });
  }

  std::optional<Notifier> notifier;
};

PyTypeObject* database_type;

PyObject* construct(PyTypeObject* type, PyObject* arguments, PyObject* /*keywords*/) {
  return guarded([&] {
    PyObject* database = nullptr;
    if (PyArg_ParseTuple(arguments, "O!", database_type, &database) == 0) throw Raised{};
    Ref object = Object<NotifierObject>::create(type);
    Object<NotifierObject>::of(object.get()).notifier.emplace(Object<DatabaseObject>::of(database).handle());
    return object;
  });
}

Ref fileno(NotifierObject& self) {
  return to_int(self.open().descriptor());
}

Ref expect_durable(NotifierObject& self, const Arguments& arguments) {
  const Ticket ticket{number_of(arguments.match({"ticket"})[0])};
  return to_int(self.open().expect_durable(ticket));
}

Ref expect_commit(NotifierObject& self, const Arguments& arguments) {
  const Position after = number_of(arguments.match({"after"})[0]);
  return to_int(self.open().expect_commit(after));
}

Ref expect_change(NotifierObject& self, const Arguments& arguments) {
  const auto [table_object, after, begin, end, prefix, key] =
      arguments.match({"table", "after", "begin", "end", "prefix", "key"}, 2);
  const Table table = table_of(table_object);
  const Position position = number_of(after);
  const Range keys = watched_range(begin, end, prefix, key);
  return to_int(self.open().expect_change(table, keys, position));
}

Ref expect_feed(NotifierObject& self, const Arguments& arguments) {
  const Point after = parse_point(arguments.match({"after"})[0]);
  return to_int(self.open().expect_feed(after));
}

Ref cancel(NotifierObject& self, const Arguments& arguments) {
  const uint64_t wait = number_of(arguments.match({"wait"})[0]);
  self.open().cancel(wait);
  return none();
}

Ref to_exception(const std::exception_ptr& failure) {
  guarded([&]() -> Ref { std::rethrow_exception(failure); });
  PyObject* kind = nullptr;
  PyObject* exception = nullptr;
  PyObject* traceback = nullptr;
  PyErr_Fetch(&kind, &exception, &traceback);
  PyErr_NormalizeException(&kind, &exception, &traceback);
  Py_XDECREF(kind);
  Py_XDECREF(traceback);
  return own(exception);
}

Ref next(NotifierObject& self) {
  const std::optional<Event> event = self.open().next();
  if (!event) return none();
  const Ref outcome = event->failure ? to_exception(event->failure) : to_tuple(event->change);
  return own(Py_BuildValue("kO", event->wait, outcome.get()));
}

Ref close(NotifierObject& self) {
  self.close();
  return none();
}

}  // namespace

void add_notifier_type(PyObject* module) {
  static PyMethodDef methods[] = {
      method<fileno>("fileno", "A descriptor that is readable while next has an event."),
      method<expect_durable>("expect_durable", "Begin to wait for a ticket. Returns the wait's number."),
      method<expect_commit>("expect_commit", "The same for a commit after the position."),
      method<expect_change>("expect_change", "The same for a change of keys."),
      method<expect_feed>("expect_feed", "The same for a commit in the feed after the point."),
      method<cancel>("cancel", "Have next give no event for that wait."),
      method<next>("next", "None, or a wait's number with its (kind, position) or its exception."),
      method<close>("close", "Cancel every wait, and let go of the database."),
      {}};
  database_type = reinterpret_cast<PyTypeObject*>(own(PyObject_GetAttrString(module, "Database")).release());
  add_type(module, "wharf.Notifier", sizeof(Object<NotifierObject>),
           {slot(Py_tp_doc, "Any number of waits behind one descriptor. For asyncio, use wharf.aio."),
            slot(Py_tp_new, construct), slot(Py_tp_dealloc, Object<NotifierObject>::destroy),
            slot(Py_tp_methods, methods)});
}

}  // namespace wharf::python
