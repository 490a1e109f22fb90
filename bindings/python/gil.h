// Waiting without the GIL, and noticing Ctrl-C meanwhile.
//
// A call that may wait runs in without_gil. The engine asks `interrupted` during waits, which takes the GIL
// back now and then to run signal handlers. If one raises, its exception stays set and the wait ends.
#pragma once

#include "python/support.h"

namespace wharf::python {

// The GIL is released for as long as one of these lives, except inside with_gil.
class Released {
 public:
  Released();
  Released(const Released&) = delete;
  Released& operator=(const Released&) = delete;
  ~Released();

  // This thread's innermost one.
  static Released& current();
  // Options::interrupted. False on a thread that holds the GIL or is not Python's.
  static bool interrupted();

  void take_gil();
  void give_gil();

 private:
  Released* outer_;
  PyThreadState* saved_ = nullptr;  // null while the GIL is held
  std::chrono::steady_clock::time_point next_check_;
  bool signalled_ = false;
};

inline void check_raised() {
  if (PyErr_Occurred() != nullptr) throw Raised{};
}

// Returns what `call` does, which must touch no Python object except through with_gil.
auto without_gil(const auto& call) {
  auto result = [&] {
    const Released released;
    return call();
  }();
  check_raised();  // a signal handler may have raised just as the wait ended
  return result;
}

// For the engine's callbacks, inside without_gil.
auto with_gil(const auto& call) {
  struct Held {
    ~Held() { released.give_gil(); }
    Released& released;
  };
  const Held held{Released::current()};
  held.released.take_gil();
  check_raised();
  return call();
}

// Calls Python code from inside with_gil.
Ref call_back(PyObject* function, std::initializer_list<PyObject*> arguments);

}  // namespace wharf::python
