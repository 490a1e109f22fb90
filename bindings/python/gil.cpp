#include "python/gil.h"

#include <pthread.h>

namespace wharf::python {
namespace {

using Clock = std::chrono::steady_clock;

// Taking the GIL can cost 5 ms beside a busy thread, so short waits never do.
constexpr auto signal_check_interval = std::chrono::milliseconds(20);
// Closing a handle ends its waits, but a commit that only awaits its flush should still learn its outcome.
constexpr auto grace_after_close = std::chrono::milliseconds(250);

thread_local Released* released = nullptr;  // null while this thread holds the GIL
thread_local PyObject* stop_request = nullptr;

std::atomic<uint64_t> forks;
[[maybe_unused]] const int fork_handler = pthread_atfork(nullptr, nullptr, [] { ++forks; });

// 0 in a program that has not imported the module.
uint64_t running_greenlet() {
  static PyObject* const module_name = own(PyUnicode_InternFromString("greenlet")).release();
  static PyObject* const function_name = own(PyUnicode_InternFromString("getcurrent")).release();
  if (Py_IsInitialized() == 0) return 0;  // sys.modules may be gone
  PyObject* module = PyDict_GetItem(PyImport_GetModuleDict(), module_name);
  if (module == nullptr) return 0;
  PyObject* greenlet = PyObject_CallMethodNoArgs(module, function_name);
  const Ref held(greenlet);
  if (!held) PyErr_Clear();  // it is half imported, or is another module of that name
  return reinterpret_cast<uintptr_t>(greenlet);
}

// Generators and coroutines, compiled ones included, have `throw`. contextlib wraps them in a class of its
// own.
bool is_lazy(PyObject* result) {
  const PyTypeObject* type = Py_TYPE(result);
  const PyAsyncMethods* async = type->tp_as_async;
  if (async != nullptr && (async->am_await != nullptr || async->am_anext != nullptr)) return true;
  return type == &PyMap_Type || type == &PyFilter_Type ||
         (PyIter_Check(result) != 0 && PyObject_HasAttrString(result, "throw") != 0) ||
         std::string_view(type->tp_name).ends_with("GeneratorContextManager");
}

}  // namespace

[[gnu::noinline]] void restore_thread(PyThreadState* state) {
  const ExitGuard guard;
  PyEval_RestoreThread(state);
}

Released::Released(const std::atomic<bool>* closed)
    : closed_(closed),
      greenlet_(running_greenlet()),
      forks_(forks),
      next_check_(Clock::now() + signal_check_interval) {
  give_gil();
}

Released& Released::current() {
  return *released;
}

void Released::take_gil() {
  released = nullptr;
  restore_thread(saved_);
}

void Released::give_gil() {
  saved_ = PyEval_SaveThread();
  released = this;
  if (forks != forks_) std::longjmp(way_out_, 1);
}

void Released::fail_forked() {
  throw Error(
      Errc::invalid_argument,
      "this call belongs to the parent process and does not survive fork; make it again in the child");
}

bool Released::signalled() {
  Released* self = released;
  if (self == nullptr) return false;
  if (self->signalled_ || Clock::now() < self->next_check_) return self->signalled_;
  self->take_gil();
  {
    const ExitGuard guard;
    self->signalled_ = PyErr_Occurred() == nullptr && PyErr_CheckSignals() != 0;
  }
  self->is_asked_to_stop_ = stop_request != nullptr && PyList_GET_SIZE(stop_request) != 0;
  self->give_gil();
  self->next_check_ = Clock::now() + signal_check_interval;
  return self->signalled_;
}

bool Released::should_stop() {
  if (signalled()) return true;
  Released* self = released;
  if (self != nullptr && self->is_asked_to_stop_) return true;
  if (self == nullptr || self->closed_ == nullptr || !*self->closed_) return false;
  if (!self->stop_at_) self->stop_at_ = Clock::now() + grace_after_close;
  return Clock::now() >= *self->stop_at_;
}

uint64_t Released::current_greenlet() {
  return released == nullptr ? 0 : released->greenlet_;
}

void add_stop_requests(PyObject* module) {
  const auto heed = [](PyObject* /*module*/, PyObject* request) {
    Py_XSETREF(stop_request, PyList_Check(request) ? Py_NewRef(request) : nullptr);
    return Py_NewRef(Py_None);
  };
  static std::array functions{PyMethodDef{"_heed_stop_request", heed, METH_O}, PyMethodDef{}};
  if (PyModule_AddFunctions(module, functions.data()) != 0) throw Raised{};
}

uint64_t fork_count() {
  return forks;
}

void deaf_without_gil(const std::function<void()>& call) noexcept {
  PyThreadState* saved = PyEval_SaveThread();
  call();
  restore_thread(saved);
}

void refuse_if_lazy(PyObject* result, PyObject* function) {
  if (!is_lazy(result)) return;
  // Or Python would add a warning that it was never awaited.
  if (PyCoro_CheckExact(result)) own(PyObject_CallMethod(result, "close", nullptr));
  PyErr_Format(
      PyExc_TypeError,
      "%R returned a '%s' object, whose work would come too late or never; pass a plain function that "
      "has done its work when it returns",
      function, Py_TYPE(result)->tp_name);
  throw Raised{};
}

Ref call_back(PyObject* function, std::initializer_list<PyObject*> arguments) {
  Ref result = own(PyObject_Vectorcall(function, arguments.begin(), arguments.size(), nullptr));
  refuse_if_lazy(result.get(), function);
  return result;
}

}  // namespace wharf::python
