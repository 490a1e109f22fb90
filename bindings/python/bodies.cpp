#include "python/bodies.h"

#include <algorithm>
#include <climits>
#include <list>

#include "python/given_transactions.h"
#include "python/started_work.h"

namespace wharf::python {
namespace {

using Holder = Object<TransactionObject>;

// A function that calls a body, with its mark.
struct Caller {
  bool is_mark_shared() const { return Py_REFCNT(mark.get()) > own_references; }

  Ref function;
  Ref mark;
  Py_ssize_t own_references;
  TransactionObject* serves = nullptr;
};

// These are never destroyed, since Python may have ended by then.
std::list<Caller>& running_callers = *new std::list<Caller>;
std::list<Caller>& spare_callers = *new std::list<Caller>;
PyObject* loose_ends;
PyObject* frame_attribute;

// Greenlets may end a thread's bodies in any order.
thread_local int bodies_on_this_thread = 0;
thread_local int programs_tracking_depth = 0;
thread_local bool is_tracking_paused = false;

class RunningBody {
 public:
  // The transaction is moved off the stack, since the body may hand it to another greenlet.
  explicit RunningBody(Transaction& transaction) : lent_(wrap_transaction(std::move(transaction))) {
    Holder::of(lent()).in_update = true;
    if (spare_callers.empty()) spare_callers.push_back(new_caller());
    caller_ = spare_callers.begin();
    running_callers.splice(running_callers.end(), spare_callers, caller_);
    caller_->serves = &Holder::of(lent());
    const int before = std::exchange(PyThreadState_Get()->coroutine_origin_tracking_depth, INT_MAX);
    if (bodies_on_this_thread++ == 0) programs_tracking_depth = before;
  }
  RunningBody(const RunningBody&) = delete;
  RunningBody& operator=(const RunningBody&) = delete;

  ~RunningBody() {
    ExitGuard::sleep_if_ended();
    int& depth = PyThreadState_Get()->coroutine_origin_tracking_depth;
    if (--bodies_on_this_thread == 0 && depth == INT_MAX) depth = programs_tracking_depth;
    std::list<Caller> retired;
    std::list<Caller>& next = caller_->is_mark_shared() ? retired : spare_callers;
    next.splice(next.begin(), running_callers, caller_);
    Holder::of(lent()).end();
  }

  PyObject* lent() const { return lent_.get(); }
  const Caller& caller() const { return *caller_; }

 private:
  static Caller new_caller() {
    Ref function = own(PyObject_CallMethod(loose_ends, "new_caller", nullptr));
    // The mark is a copy of the name. Python would intern one that it was given, and profilers can save no subclass of str.
    auto* const code = reinterpret_cast<PyCodeObject*>(PyFunction_GetCode(function.get()));
    Ref mark = own(PyUnicode_DecodeFSDefault(
        PyBytes_AS_STRING(own(PyUnicode_EncodeFSDefault(code->co_filename)).get())));
    Py_SETREF(code->co_filename, share(mark.get()).release());
    const Py_ssize_t references = Py_REFCNT(mark.get());
    return {std::move(function), std::move(mark), references};
  }

  Ref lent_;
  std::list<Caller>::iterator caller_;
};

// For gc.callbacks. The finalizers of a collection run on top of whichever body set it off, and are no part of it.
PyObject* pause_tracking(PyObject* /*module*/, PyObject* arguments) {
  PyObject* phase = nullptr;
  PyObject* counts = nullptr;
  if (PyArg_ParseTuple(arguments, "UO", &phase, &counts) == 0) return nullptr;
  int& depth = PyThreadState_Get()->coroutine_origin_tracking_depth;
  if (std::exchange(is_tracking_paused, false))
    depth = bodies_on_this_thread > 0 ? INT_MAX : programs_tracking_depth;
  if (bodies_on_this_thread > 0 && depth == INT_MAX &&
      PyUnicode_CompareWithASCIIString(phase, "start") == 0) {
    is_tracking_paused = true;
    depth = 0;
  }
  return none().release();
}

// A failure to tell counts as no, so that the body is refused.
bool is_interrupted(PyObject* origin, Py_ssize_t mark_at) {
  PyObject* const answer = PyObject_CallMethod(loose_ends, "is_interrupted", "On", origin, mark_at);
  if (answer == nullptr) PyErr_WriteUnraisable(loose_ends);
  return answer != nullptr && own(answer).get() == Py_True;
}

// Tells the transactions of the bodies that made it, and any that it was given, which may be a `with` block's.
void note_dropped(PyObject* coroutine) {
  if (own(PyObject_GetAttr(coroutine, frame_attribute)).get() == Py_None) return;
  const Ref origin = own(PyObject_GetAttrString(coroutine, "cr_origin"));
  const Ref description = own(PyObject_Repr(coroutine));
  for (const Ref& given : transactions_given_to(coroutine))
    Holder::of(given.get()).dropped_work = share(description.get());
  for (Py_ssize_t at = 0; origin.get() != Py_None && at < PyTuple_GET_SIZE(origin.get()); ++at) {
    PyObject* const file = PyTuple_GET_ITEM(PyTuple_GET_ITEM(origin.get(), at), 0);
    const auto is_its_caller = [&](const Caller& caller) { return caller.mark.get() == file; };
    if (std::ranges::none_of(running_callers, is_its_caller) || is_interrupted(origin.get(), at)) continue;
    // Other threads may have run meanwhile.
    const auto caller = std::ranges::find_if(running_callers, is_its_caller);
    if (caller != running_callers.end()) caller->serves->dropped_work = share(description.get());
  }
  note_dropped_here(coroutine);
}

}  // namespace

Ref run_body(PyObject* body, Transaction& transaction, PyObject* item) {
  const RunningBody running(transaction);
  PyObject* const lent = running.lent();
  const Caller& caller = running.caller();
  const Ref start = own(PyList_New(0));
  const std::array<PyObject*, 3> arguments{body, lent, item};
  begin_watch(lent);
  PyObject* const returned =
      PyObject_Vectorcall(caller.function.get(), arguments.data(), item != nullptr ? 3 : 2, nullptr);
  end_watch(lent);
  Ref result = own(returned);
  refuse_if_lazy(result.get(), body);
  if (Holder::of(lent).writer == nullptr) return result;
  if (caller.is_mark_shared())
    own(PyObject_CallMethod(loose_ends, "refuse_coroutines", "OO", caller.mark.get(), start.get()));
  if (Py_REFCNT(lent) > 1) {
    own(PyObject_CallMethod(loose_ends, "refuse_generators", "OOO", lent, body, start.get()));
    refuse_queued_work(lent);
    refuse_started_work(lent);
  }
  Holder::of(lent).refuse_dropped_work();
  return result;
}

void refuse_queued_work(PyObject* transaction) {
  const Ref queued = own(PyObject_CallMethod(loose_ends, "queued_work", "O", transaction));
  for (Py_ssize_t at = 0; at < PyList_GET_SIZE(queued.get()); ++at) {
    PyObject* const pair = PyList_GET_ITEM(queued.get(), at);
    PyObject* const work = PyTuple_GET_ITEM(pair, 0);
    for (const Ref& given : transactions_given_to(work, PyTuple_GET_ITEM(pair, 1))) {
      if (given.get() == transaction) own(PyObject_CallMethod(loose_ends, "refuse", "(O)", work));
    }
  }
}

// A program may confine itself later, and then could not import it.
void watch_for_unfinished_work() {
  if (loose_ends != nullptr) return;
  frame_attribute = own(PyUnicode_InternFromString("cr_frame")).release();
  loose_ends = own(PyImport_ImportModule("wharf._loose_ends")).release();
  static PyMethodDef on_collection{"pause_tracking", pause_tracking, METH_VARARGS, nullptr};
  const Ref callbacks = own(PyObject_GetAttrString(own(PyImport_ImportModule("gc")).get(), "callbacks"));
  own(PyObject_CallMethod(callbacks.get(), "append", "O",
                          own(PyCFunction_New(&on_collection, nullptr)).get()));
  precede_finalizer<note_dropped>(PyCoro_Type);
  prepare_watches();
}

}  // namespace wharf::python
