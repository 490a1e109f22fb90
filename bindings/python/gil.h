// Calling the engine without the GIL, and being called back by it.
//
// A call that may wait runs in without_gil. The engine asks `should_stop` during waits, which takes the GIL
// back now and then to run signal handlers. If one raises, its exception stays set and the wait ends.
//
// Python code that runs in the middle of such a call, as a callback or a signal handler, may
//   - switch greenlets, which swaps the stack out. So nothing points into the stack while the GIL is held.
//   - fork. The child lacks the mappings, files and threads that the engine's frames rely on, and their
//     destructors would remove the parent's unfinished files. So the child jumps over those frames, and
//     abandons what they own, like everything else that it inherits from the engine.
#pragma once

#include <atomic>
#include <csetjmp>

#include "python/support.h"

namespace wharf::python {

// One call of the engine. The GIL is released for as long as it lives, except inside with_gil.
class Released {
 public:
  explicit Released(const std::atomic<bool>* closed);  // whether its handle is; null if it has none
  Released(const Released&) = delete;
  Released& operator=(const Released&) = delete;
  ~Released() { take_gil(); }

  static Released& current();
  // Runs signal handlers if it is time to, and says whether one has raised.
  static bool signalled();
  static bool should_stop();           // Options::interrupted
  static uint64_t current_greenlet();  // Options::current_fiber

  // Not inlined, so that the jump lands in a frame with no variables of its own.
  [[gnu::noinline]] void run(const auto& call) {
    if (setjmp(way_out_) != 0) fail_forked();
    call();
  }

  void take_gil();
  void give_gil();  // in a child that was forked since the call began, it leaves `run` instead of returning

 private:
  [[noreturn]] static void fail_forked();

  const std::atomic<bool>* closed_;
  uint64_t greenlet_;
  uint64_t forks_;
  PyThreadState* saved_ = nullptr;
  std::chrono::steady_clock::time_point next_check_;
  std::optional<std::chrono::steady_clock::time_point> stop_at_;
  bool signalled_ = false;
  bool is_asked_to_stop_ = false;
  std::jmp_buf way_out_;
};

inline void check_raised() {
  if (PyErr_Occurred() != nullptr) throw Raised{};
}

// Returns what `call` does, which must touch no Python object except through with_gil.
auto without_gil(const auto& call, const std::atomic<bool>* closed = nullptr) {
  std::optional<decltype(call())> result;
  Released(closed).run([&] { result.emplace(call()); });
  check_raised();  // a signal handler may have raised just as the wait ended
  return *std::move(result);
}

// For the engine's callbacks, inside without_gil.
void with_gil(const auto& call, bool forgets_raised = false) {
  Released& released = Released::current();
  std::exception_ptr thrown;
  released.take_gil();
  try {
    const ExitGuard guard;
    // KeyboardInterrupt and SystemExit say nothing of the data, so another run would not mend them.
    if (forgets_raised && PyErr_ExceptionMatches(PyExc_Exception) != 0) PyErr_Clear();
    check_raised();
    call();
  } catch (...) {
    thrown = std::current_exception();
  }
  released.give_gil();
  if (thrown) std::rethrow_exception(thrown);
}

// Unlike without_gil, it runs no signal handlers, which would have nowhere to raise. `call` must not throw.
void deaf_without_gil(const std::function<void()>& call) noexcept;

// PyEval_RestoreThread, but a thread that an exiting interpreter would end sleeps for good.
void restore_thread(PyThreadState* state);

// From then on no other thread gets the GIL.
inline bool is_exiting() {
  return Py_IsInitialized() == 0;
}

uint64_t fork_count();  // it rises in each child

// TypeError if `function` has only returned something that would do the work later.
void refuse_if_lazy(PyObject* result, PyObject* function);
// Calls Python code from inside with_gil, and checks its result in that way.
Ref call_back(PyObject* function, std::initializer_list<PyObject*> arguments);

// For wharf.aio. After `_heed_stop_request(list)`, that thread's waits end once the list has an item. None undoes it.
void add_stop_requests(PyObject* module);

}  // namespace wharf::python
