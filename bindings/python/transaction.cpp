// wharf.Snapshot and wharf.Transaction
#include <deque>

#include "python/bodies.h"
#include "python/reports.h"
#include "python/started_work.h"

namespace wharf::python {
namespace {

using Holder = Object<TransactionObject>;

PyTypeObject* snapshot_type;
PyTypeObject* transaction_type;

Ref get(TransactionObject& self, const Arguments& arguments) {
  const auto [table, key, fallback] = arguments.match({"table", "key", "default"}, 2);
  const BytesArgument key_bytes(key);
  const Table from = table_of(table);
  NewBytes value;
  const bool found = self.read([&](Snapshot& reader) { return reader.get_into(from, key_bytes, value); });
  return found ? value.take() : share(fallback);
}

Ref get_many(TransactionObject& self, const Arguments& arguments) {
  const auto [table, keys, fallback] = arguments.match({"table", "keys", "default"}, 2);
  const Ref tuple = own(PySequence_Tuple(keys));  // it keeps the keys while the GIL is released
  std::deque<BytesArgument> held;
  for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(tuple.get()); ++at)
    held.emplace_back(PyTuple_GET_ITEM(tuple.get(), at));
  const std::vector<Bytes> wanted(held.begin(), held.end());
  const Table from = table_of(table);
  const auto values = self.read([&](Snapshot& reader) { return reader.get_many(from, wanted); });
  Ref list = own(PyList_New(0));
  for (const std::optional<std::string>& value : values) {
    if (PyList_Append(list.get(), (value ? to_bytes(*value) : share(fallback)).get()) != 0) throw Raised{};
  }
  return list;
}

Ref find_table(TransactionObject& self, const Arguments& arguments) {
  const std::string name = text_of(arguments.match({"name"})[0]);
  const std::optional<Table> table = self.read([&](Snapshot& reader) { return reader.find_table(name); });
  return table ? to_int(table->id) : none();
}

Ref table_names(TransactionObject& self) {
  return to_python(self.read([](Snapshot& reader) { return reader.table_names(); }));
}

Ref position(TransactionObject& self) {
  return to_int(self.reading().position());
}

Ref point(TransactionObject& self) {
  return to_tuple(self.reading().point());
}

Ref close(TransactionObject& self) {
  if (self.turn.await() && self.writer != nullptr) self.writer->rollback();
  self.end();
  return none();
}

Ref exit_snapshot(TransactionObject& self, const Arguments& /*exception*/) {
  return close(self);
}

Ref put(TransactionObject& self, const Arguments& arguments) {
  const auto [table, key, value] = arguments.match({"table", "key", "value"});
  const BytesArgument key_bytes(key);
  const BytesArgument value_bytes(value);
  const Table target = table_of(table);
  self.write([&](Transaction& writer) { writer.put(target, key_bytes, value_bytes); });
  return none();
}

Ref erase(TransactionObject& self, const Arguments& arguments) {
  const auto [table, key] = arguments.match({"table", "key"});
  const BytesArgument key_bytes(key);
  const Table target = table_of(table);
  self.write([&](Transaction& writer) { writer.erase(target, key_bytes); });
  return none();
}

Ref erase_range(TransactionObject& self, const Arguments& arguments) {
  const auto [table, begin, end, prefix] = arguments.match({"table", "begin", "end", "prefix"}, 1);
  const Range range = range_of(begin, end, prefix);
  const Table target = table_of(table);
  self.write([&](Transaction& writer) { writer.erase(target, range); });
  return none();
}

Ref add(TransactionObject& self, const Arguments& arguments) {
  const auto [table, key, amount_object] = arguments.match({"table", "key", "amount"});
  const BytesArgument key_bytes(key);
  const int64_t amount = PyLong_AsLong(amount_object);
  check_raised();
  const Table target = table_of(table);
  self.write([&](Transaction& writer) { writer.add(target, key_bytes, amount); });
  return none();
}

Ref create_table(TransactionObject& self, const Arguments& arguments) {
  const std::string name = text_of(arguments.match({"name"})[0]);
  return to_int(self.write([&](Transaction& writer) { return writer.create_table(name).id; }));
}

Ref drop_table(TransactionObject& self, const Arguments& arguments) {
  const Table target = table_of(arguments.match({"table"})[0]);
  self.write([&](Transaction& writer) { writer.drop_table(target); });
  return none();
}

Ref savepoint(TransactionObject& self) {
  return to_int(self.writing().savepoint().id);
}

Ref rollback_to(TransactionObject& self, const Arguments& arguments) {
  self.writing().rollback_to({number_of(arguments.match({"savepoint"})[0])});
  return none();
}

// For a block, or a transaction of wharf.aio. If it raises, the transaction has been rolled back.
void refuse_unfinished_work(PyObject& object) {
  TransactionObject& self = Holder::of(&object);
  end_watch(&object);
  try {
    if (self.writer == nullptr) return;
    if (has_passed_on_token(&object)) refuse_queued_work(&object);
    refuse_started_work(&object);
  } catch (const Raised&) {
    close(self);
    throw;
  }
}

// Another task or thread that commits is itself such work, and the block is waiting for it.
Ref prepare_commit(PyObject& object) {
  if (!Holder::of(&object).in_update && is_watched_from_here(&object)) refuse_unfinished_work(object);
  return none();
}

auto commit_with(TransactionObject& self, const auto& commit) {
  Transaction& writer = self.writing();
  if (self.in_update) return commit(writer);  // the engine refuses, and the body may go on
  Transaction taken = std::move(writer);
  self.end();
  self.refuse_dropped_work();
  return without_gil([&] { return commit(taken); });
}

auto prepare_and_commit_with(PyObject& object, const auto& commit) {
  prepare_commit(object);
  return commit_with(Holder::of(&object), commit);
}

Ref commit(PyObject& object) {
  return to_int(prepare_and_commit_with(object, [](Transaction& writer) { return writer.commit(); }));
}

Ref commit_deferred(PyObject& object) {
  return to_int(
      prepare_and_commit_with(object, [](Transaction& writer) { return writer.commit_deferred().token; }));
}

Ref commit_and_read(PyObject& object) {
  return wrap_snapshot(
      prepare_and_commit_with(object, [](Transaction& writer) { return writer.commit_and_read(); }));
}

Ref confirm(TransactionObject& self) {
  return to_bool(self.writing().confirm());
}

Ref enter_transaction(PyObject& object) {
  begin_watch(&object);
  return share(&object);
}

Ref exit_transaction(PyObject& object, const Arguments& arguments) {
  TransactionObject& self = Holder::of(&object);
  const bool raised = arguments.match({"type", "value", "traceback"})[0] != Py_None;
  raised ? end_watch(&object) : refuse_unfinished_work(object);
  std::ignore = self.turn.await();  // meanwhile another thread may end it
  if (!raised && self.writer != nullptr)
    commit_with(self, [](Transaction& writer) { return writer.commit(); });
  return close(self);
}

}  // namespace

// Whatever has not ended is abandoned.
TransactionObject::~TransactionObject() {
  end();
  std::construct_at(&snapshot);
  std::construct_at(&transaction);
}

void TransactionObject::end() noexcept {
  if (token) PyCapsule_SetContext(token.get(), nullptr);
  const Ref handed_over = std::move(handovers);  // they may hold this object
  if (!turn.await()) return;
  for (CursorObject* cursor : cursors) {
    cursor->cursor.reset();
    cursor->found.reset();
  }
  reader = writer = nullptr;
  snapshot.reset();
  transaction.reset();
}

void TransactionObject::refuse_dropped_work() const {
  if (!dropped_work) return;
  PyErr_Format(
      PyExc_TypeError,
      "%U has not finished, and was dropped, so nothing was committed; call plain functions that have "
      "done their work when they return",
      dropped_work.get());
  throw Raised{};
}

void TransactionObject::fail_ended() {
  throw Error(Errc::invalid_argument,
              "this snapshot or transaction has ended; begin another. "
              "One that `update` gives to a body ends when that returns");
}

Ref wrap_snapshot(Snapshot snapshot) {
  Ref object = Holder::create(snapshot_type);
  TransactionObject& self = Holder::of(object.get());
  self.reader = &self.snapshot.emplace(std::move(snapshot));
  return object;
}

Ref wrap_transaction(Transaction transaction) {
  Ref object = Holder::create(transaction_type);
  TransactionObject& self = Holder::of(object.get());
  self.reader = self.writer = &self.transaction.emplace(std::move(transaction));
  return object;
}

bool is_transaction(PyObject* object) {
  return Py_TYPE(object) == transaction_type;
}

void add_transaction_types(PyObject* module) {
  static PyMethodDef reading[] = {
      method<get>("get", "The value under the key, or the default if there is none."),
      method<get_many>("get_many", "A list of what get gives for each key. Cold rows are read together."),
      method<open_cursor>("scan", "A cursor over the keys that have the prefix, from begin up to end."),
      method<find_table>("find_table", "The table of that name, or None."),
      method<table_names>("table_names", "The names of all tables, in order."),
      method<position>("position", "It sees exactly the commits at or below this position."),
      method<point>("point", "The last commit that it sees, as (epoch, number)."),
      method<close>("close", "End it, rolling back any writes."),
      method<itself>("__enter__"),
      method<exit_snapshot>("__exit__"),
      {}};
  static PyMethodDef writing[] = {
      method<put>("put", "Set the value under the key."),
      method<erase>("erase", "Remove the key, if it is there."),
      method<erase_range>("erase_range", "Remove the keys that scan would visit."),
      method<add>("add", "Add to an 8-byte little-endian counter. Adds never conflict with each other."),
      method<create_table>("create_table", "The table of that name, created if there is none."),
      method<drop_table>("drop_table", "Remove the table and its rows."),
      method<savepoint>("savepoint", "Mark a place for rollback_to."),
      method<rollback_to>("rollback_to", "Undo the writes made since the savepoint."),
      method<commit>("commit", "Commit durably, and return the commit's position."),
      method<commit_deferred>("commit_deferred", "Order the commit, and return a ticket for Database.wait."),
      method<commit_and_read>("commit_and_read",
                              "Commit an exclusive one, and return a snapshot of what it left."),
      method<confirm>("confirm", "Stop being tentative. False if others have been let in already."),
      method<close>("rollback", "End it without committing."),
      method<prepare_commit>("_prepare_commit"),
      method<enter_transaction>("__enter__"),
      method<exit_transaction>("__exit__"),
      {}};
  snapshot_type = add_type(module, "wharf.Snapshot", sizeof(Holder),
                           {slot(Py_tp_doc, "An unchanging view of the database. It holds up no writer."),
                            slot(Py_tp_dealloc, Holder::destroy), slot(Py_tp_methods, reading)});
  transaction_type =
      add_type(module, "wharf.Transaction", sizeof(Holder),
               {slot(Py_tp_doc, "A snapshot plus its own writes. A with block commits it, unless it raises."),
                slot(Py_tp_dealloc, Holder::destroy), slot(Py_tp_methods, writing)},
               snapshot_type);
}

}  // namespace wharf::python
