#include "python/support.h"

#include <unistd.h>

#include <algorithm>

namespace wharf::python {
namespace {

// In the order of Errc.
constexpr std::array exception_names = {
    "ConflictError",        "BusyError",       "NoSpaceError",       "OutcomeUnknownError",
    "SnapshotExpiredError", "CorruptError",    "LimitExceededError", "InvalidArgumentError",
    "NotFoundError",        "ReadOnlyError",   "IncompatibleError",  "WaitInterruptedError",
    "StorageError",         "ConstraintError", "FeedExpiredError",   "NotPrimaryError"};
static_assert(exception_names.size() == static_cast<size_t>(Errc::not_primary));

std::array<PyObject*, exception_names.size()> exception_types;

template <class... Parts>
[[noreturn]] void fail_arguments(const char* format, Parts... parts) {
  PyErr_Format(PyExc_TypeError, format, parts...);
  throw Raised{};
}

PyObject* add_exception(PyObject* module, const std::string& name, PyObject* base) {
  PyObject* type = own(PyErr_NewException(("wharf." + name).c_str(), base, nullptr)).release();
  if (PyModule_AddObjectRef(module, name.c_str(), type) != 0) throw Raised{};
  return type;
}

// An exception that is already set came from a signal handler, and is what the caller asked for. The
// engine's error becomes its context, because it says whether a commit may have happened.
void raise_error(const Error& error) {
  PyObject* kind = nullptr;
  PyObject* earlier = nullptr;
  PyObject* traceback = nullptr;
  PyErr_Fetch(&kind, &earlier, &traceback);
  PyErr_NormalizeException(&kind, &earlier, &traceback);

  PyObject* type = exception_types[static_cast<size_t>(error.code()) - 1];
  PyObject* raised = PyObject_CallFunction(type, "N", PyUnicode_DecodeFSDefault(error.what()));
  if (earlier != nullptr) {
    PyException_SetContext(earlier, raised);
    PyErr_Restore(kind, earlier, traceback);
  } else if (raised != nullptr) {
    PyErr_SetObject(type, Ref(raised).get());
  }
}

}  // namespace

#if PY_VERSION_HEX < 0x030E0000
// PyGILState_Check would say yes to every thread once the interpreter is gone.
void ExitGuard::sleep_without_gil() {
  const PyThreadState* holder = _PyThreadState_UncheckedGet();
  if (holder != nullptr && holder == PyGILState_GetThisThreadState()) return;
  for (;;) pause();
}
#endif

Ref to_str(std::string_view text) {
  return own(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "surrogateescape"));
}

std::string text_of(PyObject* object) {
  if (!PyUnicode_Check(object)) fail_arguments("a str is required, not %R", Py_TYPE(object));
  const Ref encoded = own(PyUnicode_AsEncodedString(object, "utf-8", "surrogateescape"));
  return std::string(BytesArgument(encoded.get()));
}

std::filesystem::path path_of(PyObject* object) {
  PyObject* encoded = nullptr;
  if (PyUnicode_FSConverter(object, &encoded) == 0) throw Raised{};
  const Ref bytes(encoded);  // the macro below may evaluate its argument twice
  return PyBytes_AS_STRING(bytes.get());
}

bool is_true(PyObject* object) {
  const int truth = PyObject_IsTrue(object);
  if (truth < 0) throw Raised{};
  return truth != 0;
}

Range range_of(PyObject* begin, PyObject* end, PyObject* prefix) {
  Range range = prefix == Py_None ? Range{} : Range::prefix(BytesArgument(prefix));
  if (begin != Py_None) range.begin = std::max(range.begin, std::string(BytesArgument(begin)));
  if (end != Py_None) {
    std::string bound(BytesArgument{end});
    if (!range.end || bound < *range.end) range.end = std::move(bound);
  }
  return range;
}

void Arguments::match_by_name(std::span<const char* const> names, size_t required,
                              std::span<PyObject*> matched) const {
  if (positional > names.size()) {
    fail_arguments("at most %zu arguments are taken, but %zu were given", names.size(), positional);
  }
  std::copy_n(values, positional, matched.begin());
  for (Py_ssize_t given = 0; keywords != nullptr && given < PyTuple_GET_SIZE(keywords); ++given) {
    PyObject* keyword = PyTuple_GET_ITEM(keywords, given);
    const auto name = std::ranges::find_if(
        names, [&](const char* known) { return PyUnicode_CompareWithASCIIString(keyword, known) == 0; });
    if (name == names.end()) fail_arguments("unexpected keyword argument %R", keyword);
    PyObject*& argument = matched[name - names.begin()];
    if (argument != nullptr) fail_arguments("argument %R was given twice", keyword);
    argument = values[positional + given];
  }
  for (size_t i = 0; i < names.size(); ++i) {
    if (matched[i] != nullptr) continue;
    if (i < required) fail_arguments("argument '%s' is missing", names[i]);
    matched[i] = Py_None;
  }
}

void add_exceptions(PyObject* module) {
  PyObject* base = add_exception(module, "Error", nullptr);
  for (size_t i = 0; i < exception_names.size(); ++i) {
    exception_types[i] = add_exception(module, exception_names[i], base);
  }
}

void raise_current_exception() {
  try {
    throw;
  } catch (const Error& error) {
    raise_error(error);
  } catch (const std::bad_alloc&) {
    PyErr_NoMemory();
  } catch (const std::exception& error) {
    raise_error(Error(Errc::io, error.what()));
  }
}

PyTypeObject* add_type(PyObject* module, const char* name, size_t object_bytes,
                       std::vector<PyType_Slot> slots, PyTypeObject* base) {
  unsigned flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_IMMUTABLETYPE;
  if (std::ranges::find(slots, Py_tp_new, &PyType_Slot::slot) == slots.end()) {
    flags |= Py_TPFLAGS_DISALLOW_INSTANTIATION;
  }
  // Only for this moment: Python could make instances of a subclass of its own, with no C++ object inside.
  if (base != nullptr) base->tp_flags |= Py_TPFLAGS_BASETYPE;
  slots.emplace_back();
  PyType_Spec spec{name, static_cast<int>(object_bytes), 0, flags, slots.data()};
  PyObject* created = own(PyType_FromSpecWithBases(&spec, reinterpret_cast<PyObject*>(base))).release();
  if (base != nullptr) base->tp_flags &= ~Py_TPFLAGS_BASETYPE;
  auto* type = reinterpret_cast<PyTypeObject*>(created);
  if (PyModule_AddType(module, type) != 0) throw Raised{};
  return type;
}

}  // namespace wharf::python
