#include "python/gil.h"

#include <unistd.h>

namespace wharf::python {
namespace {

using Clock = std::chrono::steady_clock;

// Taking the GIL can cost 5 ms beside a busy thread, so short waits never do.
constexpr auto signal_check_interval = std::chrono::milliseconds(20);

thread_local Released* innermost = nullptr;

// While the interpreter exits, it ends any daemon thread that asks for the GIL by unwinding its stack.
// That would abort the process, or run destructors without the GIL, so the thread sleeps instead.
auto parking_at_exit(const auto& call) {
  try {
    return call();
  } catch (...) {
    for (;;) pause();
  }
}

}  // namespace

Released::Released() : outer_(innermost), next_check_(Clock::now() + signal_check_interval) {
  innermost = this;
  give_gil();
}

Released::~Released() {
  take_gil();
  innermost = outer_;
}

Released& Released::current() {
  return *innermost;
}

void Released::take_gil() {
  parking_at_exit([&] { PyEval_RestoreThread(std::exchange(saved_, nullptr)); });
}

void Released::give_gil() {
  saved_ = PyEval_SaveThread();
}

bool Released::interrupted() {
  Released* self = innermost;
  if (self == nullptr || self->saved_ == nullptr) return false;
  if (self->signalled_ || Clock::now() < self->next_check_) return self->signalled_;
  self->take_gil();
  self->signalled_ = PyErr_Occurred() == nullptr && PyErr_CheckSignals() != 0;
  self->give_gil();
  self->next_check_ = Clock::now() + signal_check_interval;
  return self->signalled_;
}

Ref call_back(PyObject* function, std::initializer_list<PyObject*> arguments) {
  return own(parking_at_exit(
      [&] { return PyObject_Vectorcall(function, arguments.begin(), arguments.size(), nullptr); }));
}

}  // namespace wharf::python
