// The plumbing between CPython and C++: references, arguments, exceptions and objects.
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <array>
#include <span>
#include <utility>

#include "wharf/wharf.h"

namespace wharf::python {

// Thrown when a Python exception is set.
struct Raised {};

// An exiting interpreter before 3.14 ends any daemon thread that asks for the GIL, as any Python code may, by
// unwinding its stack. That would run destructors without the GIL, or abort at the first noexcept function or
// catch (...). One of these stops the unwinding by putting the thread to sleep for good.
struct ExitGuard {
  ExitGuard() = default;
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  ~ExitGuard() { sleep_if_ended(); }

  static void sleep_if_ended() {
#if PY_VERSION_HEX < 0x030D0000
    if (_Py_IsFinalizing() != 0) sleep_without_gil();
#elif PY_VERSION_HEX < 0x030E0000
    if (Py_IsFinalizing() != 0) sleep_without_gil();
#endif
  }

 private:
  static void sleep_without_gil();  // returns at once on the thread that is ending the interpreter
};

// Calls `release`, which needs the GIL and may run finalizers, from a destructor. Not inlined, because a
// noexcept caller may abort without running the guard.
[[gnu::noinline]] void release_safely(const auto& release) {
  ExitGuard::sleep_if_ended();
  const ExitGuard guard;
  release();
}

struct DropReference {
  void operator()(PyObject* object) const {
    release_safely([object] { Py_DECREF(object); });
  }
};
using Ref = std::unique_ptr<PyObject, DropReference>;

// Takes the result of a CPython call that returns a new reference, or null on failure.
inline Ref own(PyObject* object) {
  if (object == nullptr) throw Raised{};
  return Ref(object);
}

inline Ref share(PyObject* object) {
  return Ref(Py_NewRef(object));
}

inline Ref none() {
  return share(Py_None);
}

inline Ref to_bool(bool value) {
  return share(value ? Py_True : Py_False);
}

inline Ref to_int(uint64_t value) {
  return own(PyLong_FromUnsignedLong(value));
}

inline Ref to_tuple(Point point) {
  return own(Py_BuildValue("kk", point.epoch, point.number));
}

inline Ref to_bytes(Bytes bytes) {
  return own(PyBytes_FromStringAndSize(bytes.data(), std::ssize(bytes)));
}

// Names are any bytes to the engine, so those that are not UTF-8 get surrogate escapes, as paths do.
Ref to_str(std::string_view text);
std::string text_of(PyObject* object);
std::filesystem::path path_of(PyObject* object);

inline uint64_t number_of(PyObject* object) {
  const uint64_t number = PyLong_AsUnsignedLong(object);
  if (number == UINT64_MAX && PyErr_Occurred() != nullptr) throw Raised{};
  return number;
}

inline Point parse_point(PyObject* object) {
  const Ref pair = own(PySequence_Tuple(object));
  PyObject *epoch = nullptr, *number = nullptr;
  if (PyArg_ParseTuple(pair.get(), "OO;a point is (epoch, number)", &epoch, &number) == 0) throw Raised{};
  return {number_of(epoch), number_of(number)};
}

inline Table table_of(PyObject* object) {
  return {number_of(object)};
}

// The contents of a bytes-like object, which the caller keeps alive.
class BytesArgument {
 public:
  explicit BytesArgument(PyObject* object) {
    buffer_.obj = nullptr;
    if (PyBytes_CheckExact(object)) {
      bytes_ = {PyBytes_AS_STRING(object), static_cast<size_t>(PyBytes_GET_SIZE(object))};
      return;
    }
    if (PyObject_GetBuffer(object, &buffer_, PyBUF_SIMPLE) != 0) throw Raised{};
    bytes_ = {static_cast<const char*>(buffer_.buf), static_cast<size_t>(buffer_.len)};
  }
  BytesArgument(const BytesArgument&) = delete;
  BytesArgument& operator=(const BytesArgument&) = delete;
  ~BytesArgument() {
    if (buffer_.obj != nullptr) release_safely([this] { PyBuffer_Release(&buffer_); });
  }

  operator Bytes() const { return bytes_; }

 private:
  Py_buffer buffer_;
  Bytes bytes_;
};

// The arguments of one call.
struct Arguments {
  // Matches them to parameters. The first `required` must be given; the others default to None.
  template <size_t count>
  std::array<PyObject*, count> match(const char* const (&names)[count], size_t required = count) const {
    std::array<PyObject*, count> matched{};
    if (keywords == nullptr && positional >= required && positional <= count) {
      for (size_t i = 0; i < count; ++i) matched[i] = i < positional ? values[i] : Py_None;
    } else {
      match_by_name(names, required, matched);
    }
    return matched;
  }

  void match_by_name(std::span<const char* const> names, size_t required, std::span<PyObject*> matched) const;

  PyObject* const* values;
  size_t positional;
  PyObject* keywords;
};

bool is_true(PyObject* object);
// The keys that start with `prefix`, from `begin` up to `end`. Each may be None.
Range range_of(PyObject* begin, PyObject* end, PyObject* prefix);

void add_exceptions(PyObject* module);
// For use in a catch block.
void raise_current_exception();

PyObject* guarded(const auto& call) {
  try {
    return call().release();
  } catch (const Raised&) {
    return nullptr;
  } catch (const std::exception&) {
    raise_current_exception();
    return nullptr;
  }
}

// A Python object that holds a C++ one.
template <class Value>
struct Object {
  static Value& of(PyObject* object) { return reinterpret_cast<Object*>(object)->value; }

  static Ref create(PyTypeObject* type) {
    Ref object = own(PyObject_New(PyObject, type));
    new (&of(object.get())) Value;
    return object;
  }

  static void destroy(PyObject* object) {
    PyTypeObject* type = Py_TYPE(object);
    of(object).~Value();
    PyObject_Free(object);
    Py_DECREF(type);
  }

  PyObject head;
  Value value;
};

// What a method gets as `self`: the C++ object inside, or else the Python object itself.
template <class Self>
Self& self_as(PyObject* self) {
  if constexpr (std::is_same_v<Self, PyObject>) {
    return *self;
  } else {
    return Object<Self>::of(self);
  }
}

template <auto function, class Self>
PyMethodDef define_method(const char* name, const char* help, Ref (* /*deduced*/)(Self&, const Arguments&)) {
  const auto entry = +[](PyObject* self, PyObject* const* values, Py_ssize_t count, PyObject* keywords) {
    return guarded([&] {
      return function(self_as<Self>(self), {values, static_cast<size_t>(count), keywords});
    });
  };
  return {name, reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(entry)),
          METH_FASTCALL | METH_KEYWORDS, help};
}

template <auto function, class Self>
PyMethodDef define_method(const char* name, const char* help, Ref (* /*deduced*/)(Self&)) {
  const auto entry = +[](PyObject* self, PyObject* /*none*/) {
    return guarded([&] { return function(self_as<Self>(self)); });
  };
  return {name, entry, METH_NOARGS, help};
}

// `function` is Ref(Self&) or Ref(Self&, const Arguments&).
template <auto function>
PyMethodDef method(const char* name, const char* help = nullptr) {
  return define_method<function>(name, help, function);
}

inline Ref itself(PyObject& self) {
  return share(&self);
}

template <class Pointer>
PyType_Slot slot(int kind, Pointer* pointer) {
  return {kind, (void*)pointer};  // functions, tables and text alike
}

// Creates a class, such as "wharf.Cursor", in the module. Only a Py_tp_new slot lets Python instantiate it.
PyTypeObject* add_type(PyObject* module, const char* name, size_t object_bytes,
                       std::vector<PyType_Slot> slots, PyTypeObject* base = nullptr);

}  // namespace wharf::python
