#include "python/bodies.h"

#include <climits>
#include <list>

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
destructor pythons_finalizer;

// Greenlets may end a thread's bodies in any order.
thread_local int bodies_on_this_thread = 0;
thread_local int programs_tracking_depth = 0;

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
    Ref mark = own(PyObject_GetAttrString(PyFunction_GetCode(function.get()), "co_filename"));
    const Py_ssize_t references = Py_REFCNT(mark.get());
    return {std::move(function), std::move(mark), references};
  }

  Ref lent_;
  std::list<Caller>::iterator caller_;
};

// Tells the transactions of the bodies that made it, and any that it holds itself, which may be a `with` block's.
void note_dropped(PyObject* coroutine, PyObject* frame) {
  const Ref origin = own(PyObject_GetAttrString(coroutine, "cr_origin"));
  const Ref description = own(PyObject_Repr(coroutine));
  for (Py_ssize_t at = 0; origin.get() != Py_None && at < PyTuple_GET_SIZE(origin.get()); ++at) {
    const PyObject* const file = PyTuple_GET_ITEM(PyTuple_GET_ITEM(origin.get(), at), 0);
    for (const Caller& caller : running_callers) {
      if (caller.mark.get() == file) caller.serves->dropped_work = share(description.get());
    }
  }
  const visitproc tell = [](PyObject* held, void* text) {
    if (is_transaction(held)) Holder::of(held).dropped_work = share(static_cast<PyObject*>(text));
    return 0;
  };
  for (PyObject* const holder : {coroutine, frame})  // which of them has the variables depends on the release
    Py_TYPE(holder)->tp_traverse(holder, tell, description.get());
}

// Python has no hook for a coroutine that is dropped, so this comes before its own finalizer.
void finalize_coroutine(PyObject* coroutine) {
  std::array<PyObject*, 3> raised{};
  PyErr_Fetch(raised.data(), &raised[1], &raised[2]);
  Py_XDECREF(guarded([&] {
    Ref frame = own(PyObject_GetAttr(coroutine, frame_attribute));
    if (frame.get() != Py_None) note_dropped(coroutine, frame.get());
    return frame;
  }));
  PyErr_Restore(raised[0], raised[1], raised[2]);
  pythons_finalizer(coroutine);
}

}  // namespace

Ref run_body(PyObject* body, Transaction& transaction, PyObject* item) {
  const RunningBody running(transaction);
  PyObject* const lent = running.lent();
  const Caller& caller = running.caller();
  const Ref start = own(PyList_New(0));
  const std::array<PyObject*, 3> arguments{body, lent, item};
  Ref result =
      own(PyObject_Vectorcall(caller.function.get(), arguments.data(), item != nullptr ? 3 : 2, nullptr));
  refuse_if_lazy(result.get(), body);
  if (Holder::of(lent).writer == nullptr) return result;
  if (caller.is_mark_shared())
    own(PyObject_CallMethod(loose_ends, "refuse_coroutines", "OO", caller.mark.get(), start.get()));
  if (Py_REFCNT(lent) > 1) {
    own(PyObject_CallMethod(loose_ends, "refuse_generators", "OOO", lent, body, start.get()));
    refuse_queued_work(lent);
  }
  Holder::of(lent).refuse_dropped_work();
  return result;
}

void refuse_queued_work(PyObject* transaction) {
  own(PyObject_CallMethod(loose_ends, "refuse_queued", "O", transaction));
}

// A program may confine itself later, and then could not import it.
void watch_for_unfinished_work() {
  if (loose_ends != nullptr) return;
  frame_attribute = own(PyUnicode_InternFromString("cr_frame")).release();
  loose_ends = own(PyImport_ImportModule("wharf._loose_ends")).release();
  pythons_finalizer = std::exchange(PyCoro_Type.tp_finalize, finalize_coroutine);
}

}  // namespace wharf::python
