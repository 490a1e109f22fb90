// wharf.Records and wharf.Found
#include "python/objects.h"
#include "python/reports.h"
#include "records/copies.h"

namespace wharf::python {
namespace {

using namespace records;

PyTypeObject* database_type;
PyTypeObject* snapshot_type;
PyTypeObject* transaction_type;
PyTypeObject* found_type;
PyTypeObject* records_type;
PyObject* copy_function;

struct RecordsObject {
  Records& handle() { return records.value(); }

  Ref database;
  Ref name;
  std::optional<Records> records;
  // The names of the columns of the schema that was used last, as a tuple.
  std::shared_ptr<const Schema> schema;
  Ref columns;
};

template <class Inside>
Inside& inside(PyObject* object, PyTypeObject* type) {
  if (object != nullptr && PyObject_TypeCheck(object, type) != 0) return Object<Inside>::of(object);
  PyErr_Format(PyExc_TypeError, "the first argument must be a %s", type->tp_name);
  throw Raised{};
}

TransactionObject& first_of(const Arguments& arguments, PyTypeObject* type) {
  return inside<TransactionObject>(arguments.positional > 0 ? arguments.values[0] : nullptr, type);
}

Value value_of(PyObject* object) {
  if (object == Py_None) return {};
  if (PyFloat_Check(object)) return PyFloat_AS_DOUBLE(object);
  if (PyUnicode_Check(object)) return text_of(object);
  if (PyBytes_Check(object) || PyByteArray_Check(object) || PyMemoryView_Check(object))
    return Blob{std::string(BytesArgument(object))};
  if (PyIndex_Check(object) == 0) {
    PyErr_Format(PyExc_TypeError, "a record holds int, float, str, bytes or None, not %s",
                 Py_TYPE(object)->tp_name);
    throw Raised{};
  }
  const int64_t number = PyLong_AsLong(object);
  check_raised();
  return number;
}

Ref to_python(const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return own(PyLong_FromLong(*integer));
  if (const auto* real = std::get_if<double>(&value)) return own(PyFloat_FromDouble(*real));
  if (const auto* text = std::get_if<std::string>(&value)) return to_str(*text);
  if (const auto* blob = std::get_if<Blob>(&value)) return to_bytes(blob->bytes);
  return none();
}

Ref to_dict(RecordsObject& self, const std::optional<Record>& record) {
  if (!record) return none();
  const Py_ssize_t count = std::ssize(record->values);
  const bool is_known = self.schema == record->schema;
  const Ref columns = is_known ? share(self.columns.get()) : own(PyTuple_New(count));
  if (!is_known) {
    for (Py_ssize_t at = 0; at < count; ++at)
      PyTuple_SET_ITEM(columns.get(), at, to_str(record->schema->columns[at].name).release());
    self.columns = share(columns.get());
    self.schema = record->schema;
  }
  Ref result = own(PyDict_New());
  for (Py_ssize_t at = 0; at < count; ++at) {
    if (PyDict_SetItem(result.get(), PyTuple_GET_ITEM(columns.get(), at),
                       to_python(record->values[at]).get()) != 0)
      throw Raised{};
  }
  return result;
}

// The arguments after the transaction: those by position are the key, and those by name the fields.
struct Given {
  enum class Takes { key, fields, both };

  Given(const Arguments& arguments, Takes takes) {
    const Py_ssize_t named = arguments.keywords == nullptr ? 0 : PyTuple_GET_SIZE(arguments.keywords);
    if (takes == Takes::key ? named > 0 : takes == Takes::fields && arguments.positional > 1) {
      PyErr_SetString(PyExc_TypeError, takes == Takes::key
                                           ? "give the key's values by position, or use find"
                                           : "give the fields by name, or a dict as **fields");
      throw Raised{};
    }
    for (size_t at = 1; at < arguments.positional; ++at) key.push_back(value_of(arguments.values[at]));
    fields.reserve(named);
    for (Py_ssize_t at = 0; at < named; ++at)
      fields.push_back({text_of(PyTuple_GET_ITEM(arguments.keywords, at)),
                        value_of(arguments.values[arguments.positional + at])});
  }

  Key key;
  Fields fields;
};

Ref get(RecordsObject& self, const Arguments& arguments) {
  TransactionObject& view = first_of(arguments, snapshot_type);
  Given given(arguments, Given::Takes::key);
  return to_dict(
      self, view.read([&](Snapshot& reader) { return self.handle().get(reader, std::move(given.key)); }));
}

Ref decode(RecordsObject& self, const Arguments& arguments) {
  const auto [commit, key, value] = arguments.match({"point", "key", "value"}, 2);
  const Point point = parse_point(commit);
  const std::string key_bytes{BytesArgument(key)};
  const auto row = value == Py_None ? std::nullopt : std::optional(std::string(BytesArgument(value)));
  return to_dict(self, waiting(Object<DatabaseObject>::of(self.database.get()), [&](Database& database) {
                   return self.handle().decode(database, point, key_bytes, row);
                 }));
}

template <Record (Records::*call)(Transaction&, Fields) const>
Ref store(RecordsObject& self, const Arguments& arguments) {
  TransactionObject& view = first_of(arguments, transaction_type);
  Given given(arguments, Given::Takes::fields);
  return to_dict(self, view.write([&](Transaction& writer) {
    return (self.handle().*call)(writer, std::move(given.fields));
  }));
}

Ref update(RecordsObject& self, const Arguments& arguments) {
  TransactionObject& view = first_of(arguments, transaction_type);
  Given given(arguments, Given::Takes::both);
  return to_dict(self, view.write([&](Transaction& writer) {
    return self.handle().update(writer, std::move(given.key), std::move(given.fields));
  }));
}

Ref erase(RecordsObject& self, const Arguments& arguments) {
  TransactionObject& view = first_of(arguments, transaction_type);
  Given given(arguments, Given::Takes::key);
  return to_bool(
      view.write([&](Transaction& writer) { return self.handle().erase(writer, std::move(given.key)); }));
}

Ref find(PyObject& object, const Arguments& arguments) {
  const auto [snapshot, where, order_by, begin, end, through, reverse, limit] =
      arguments.match({"snapshot", "where", "order_by", "begin", "end", "through", "reverse", "limit"}, 1);
  auto& view = inside<TransactionObject>(snapshot, snapshot_type);
  Query query{.reverse = is_true(reverse)};
  if (where != Py_None) {
    const Ref copy = own(PyObject_CallOneArg(reinterpret_cast<PyObject*>(&PyDict_Type), where));
    PyObject* column = nullptr;
    PyObject* value = nullptr;
    for (Py_ssize_t at = 0; PyDict_Next(copy.get(), &at, &column, &value) != 0;)
      query.where.push_back({text_of(column), value_of(value)});
  }
  if (order_by != Py_None) query.order_by = text_of(order_by);
  if (begin != Py_None) query.begin = value_of(begin);
  if (end != Py_None) query.end = value_of(end);
  if (through != Py_None) query.through = value_of(through);
  if (limit != Py_None) query.limit = number_of(limit);

  Ref result = Object<CursorObject>::create(found_type);
  CursorObject& cursor = Object<CursorObject>::of(result.get());
  const Records& handle = Object<RecordsObject>::of(&object).handle();
  cursor.found.emplace(view.read([&](Snapshot& reader) { return handle.find(reader, std::move(query)); }));
  cursor.place = view.cursors.insert(view.cursors.end(), &cursor);
  cursor.owner = share(snapshot);
  cursor.records = share(&object);
  return result;
}

PyObject* next_found(PyObject* object) {
  return guarded([&] {
    CursorObject& self = Object<CursorObject>::of(object);
    const std::optional<Record> record =
        self.transaction().read([&](Snapshot& /*open*/) { return self.found.value().next(); });
    return record ? to_dict(Object<RecordsObject>::of(self.records.get()), record) : Ref();
  });
}

Ref columns(RecordsObject& self, const Arguments& arguments) {
  auto& view = inside<TransactionObject>(arguments.match({"snapshot"})[0], snapshot_type);
  Record types{view.read([&](Snapshot& reader) { return self.handle().schema(reader); })};
  for (const Column& column : types.schema->columns)
    types.values.emplace_back(std::string(to_string(column.type)));
  return to_dict(self, types);
}

Ref sweep(RecordsObject& self) {
  return to_int(waiting(Object<DatabaseObject>::of(self.database.get()),
                        [&](Database& database) { return self.handle().sweep(database); }));
}

Ref drop_index(RecordsObject& self, const Arguments& arguments) {
  const auto [transaction, index] = arguments.match({"transaction", "index"});
  const std::string text = text_of(index);
  inside<TransactionObject>(transaction, transaction_type).write([&](Transaction& writer) {
    self.handle().drop_index(writer, text);
  });
  return none();
}

Ref drop(RecordsObject& self, const Arguments& arguments) {
  inside<TransactionObject>(arguments.match({"transaction"})[0], transaction_type)
      .write([&](Transaction& writer) { self.handle().drop(writer); });
  return none();
}

Ref wrap_records(PyObject* database, PyObject* name, const auto& open) {
  Ref object = Object<RecordsObject>::create(records_type);
  RecordsObject& self = Object<RecordsObject>::of(object.get());
  self.database = share(database);
  self.name = share(name);
  const std::string text = text_of(name);
  self.records =
      waiting(Object<DatabaseObject>::of(database), [&](Database& handle) { return open(handle, text); });
  return object;
}

Ref reduce(RecordsObject& self) {
  const ProgramsView view = view_of(self.handle());
  return own(Py_BuildValue("O(OOOOOO)", copy_function, self.database.get(), self.name.get(),
                           python::to_python(view.defined_columns).get(), to_bool(view.is_whole).get(),
                           to_str(view.pending_definition).get(),
                           python::to_python(view.columns_at_start).get()));
}

std::vector<std::string> names_of(PyObject* sequence) {
  const Ref tuple = own(PySequence_Tuple(sequence));
  std::vector<std::string> names(PyTuple_GET_SIZE(tuple.get()));
  for (Py_ssize_t at = 0; at < std::ssize(names); ++at)
    names[at] = text_of(PyTuple_GET_ITEM(tuple.get(), at));
  return names;
}

Ref copy(PyObject& /*module*/, const Arguments& arguments) {
  const auto [database, name, defined, is_whole, pending, at_start] =
      arguments.match({"database", "name", "defined", "is_whole", "pending", "at_start"});
  inside<DatabaseObject>(database, database_type);
  const ProgramsView view{names_of(defined), is_true(is_whole), text_of(pending), names_of(at_start)};
  return wrap_records(database, name, [&](Database& handle, const std::string& text) {
    Snapshot snapshot = handle.snapshot();
    return open_copy(snapshot, text, view);
  });
}

PyObject* construct(PyTypeObject* /*type*/, PyObject* arguments, PyObject* keywords) {
  return guarded([&] {
    static const char* const names[] = {"database", "name", "definition", nullptr};
    PyObject* database = nullptr;
    PyObject* name_object = nullptr;
    const char* definition = nullptr;
    if (PyArg_ParseTupleAndKeywords(arguments, keywords, "O!U|z:Records", const_cast<char**>(names),
                                    database_type, &database, &name_object, &definition) == 0)
      throw Raised{};
    return wrap_records(database, name_object, [&](Database& handle, const std::string& name) {
      if (definition != nullptr) return Records::define(handle, name, definition);
      Snapshot snapshot = handle.snapshot();
      return Records::open(snapshot, name);
    });
  });
}

}  // namespace

void add_records_types(PyObject* module) {
  const auto existing = [&](const char* name) {
    return reinterpret_cast<PyTypeObject*>(own(PyObject_GetAttrString(module, name)).release());
  };
  database_type = existing("Database");
  snapshot_type = existing("Snapshot");
  transaction_type = existing("Transaction");
  static PyMethodDef methods[] = {
      method<get>("get", "get(snapshot, *key): the record as a dict, or None."),
      method<find>("find", "The records that equal `where`, in the order of a key or an index."),
      method<decode>(
          "decode",
          "decode(point, key, value=None): the record that a change in the feed stands for, or None."),
      method<store<&Records::insert>>("insert", "insert(txn, **fields): add a record, and return it."),
      method<store<&Records::put>>("put", "put(txn, **fields): add or replace a record, and return it."),
      method<update>("update", "update(txn, *key, **changes): the changed record, or None."),
      method<erase>("erase", "erase(txn, *key): whether there was such a record."),
      method<columns>("columns", "The name and type of each column."),
      method<sweep>("sweep", "Erase the expired records, and count them."),
      method<drop_index>("drop_index", "Remove an index, such as 'index(a, b)' or 'unique(a)'."),
      method<drop>("drop", "Remove the table, with its records and indexes."),
      method<reduce>("__reduce__"),
      {}};
  static PyMethodDef functions[] = {method<copy>("_copy_records"), {}};
  if (PyModule_AddFunctions(module, functions) != 0) throw Raised{};
  copy_function = own(PyObject_GetAttrString(module, "_copy_records")).release();
  records_type = add_type(
      module, "wharf.Records", sizeof(Object<RecordsObject>),
      {slot(Py_tp_doc, "Records(database, name, definition=None): a table with typed columns and indexes."),
       slot(Py_tp_new, construct), slot(Py_tp_dealloc, Object<RecordsObject>::destroy),
       slot(Py_tp_methods, methods)});
  found_type = add_type(module, "wharf.Found", sizeof(Object<CursorObject>),
                        {slot(Py_tp_doc, "Yields the records that a query finds."),
                         slot(Py_tp_dealloc, Object<CursorObject>::destroy),
                         slot(Py_tp_iter, PyObject_SelfIter), slot(Py_tp_iternext, next_found)});
}

}  // namespace wharf::python
