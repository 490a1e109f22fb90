#include "python/started_work.h"

namespace wharf::python {
namespace {

using Holder = Object<TransactionObject>;

// These are never destroyed, since Python may have ended by then.
PyObject* judge;
PyObject* variable;
PyObject* frame_attribute;
PyObject* tasks_module;
PyObject* threads_judge;
PyObject* pools_module;
bool watches_tasks = false;
bool watches_pools = false;

// Null once that has ended.
PyObject* transaction_of(PyObject* token) {
  return static_cast<PyObject*>(PyCapsule_GetContext(token));
}

Ref tokens_here() {
  PyObject* tokens = nullptr;
  if (PyContextVar_Get(variable, nullptr, &tokens) != 0) throw Raised{};
  return own(tokens != nullptr ? tokens : PyTuple_New(0));
}

// Blocks need not end in order, nor in the context in which they began. So the variable is never reset.
void change_tokens(PyObject* added, PyObject* removed) {
  const Ref old = tokens_here();
  const Ref tokens = own(PyList_New(0));
  for (Py_ssize_t at = 0; at <= PyTuple_GET_SIZE(old.get()); ++at) {
    PyObject* const token = at < PyTuple_GET_SIZE(old.get()) ? PyTuple_GET_ITEM(old.get(), at) : added;
    if (token == nullptr || token == removed || transaction_of(token) == nullptr) continue;
    if (PyList_Append(tokens.get(), token) != 0) throw Raised{};
  }
  own(PyContextVar_Set(variable, own(PyList_AsTuple(tokens.get())).get()));
}

void note_dropped(PyObject* work, PyObject* tokens) {
  for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(tokens); ++at) {
    PyObject* const watched = transaction_of(PyTuple_GET_ITEM(tokens, at));
    if (watched == nullptr) continue;
    const Ref transaction = share(watched);
    if (own(PyObject_CallMethod(judge, "would_be_missed", "OO", work, watched)).get() == Py_True)
      Holder::of(watched).dropped_work = own(PyObject_Repr(work));
  }
}

void note_generator(PyObject* generator) {
  const Ref tokens = tokens_here();
  if (PyTuple_GET_SIZE(tokens.get()) != 0 &&
      own(PyObject_GetAttr(generator, frame_attribute)).get() != Py_None)
    note_dropped(generator, tokens.get());
}

void note_task(PyObject* task) {
  if (own(PyObject_GetAttrString(task, "_log_traceback")).get() == Py_True)
    note_dropped(task, own(PyObject_CallMethod(judge, "tokens_of_failed", "(O)", task)).get());
}

// Each type's finalizer is kept under its note.
void note_gather(PyObject* gather) {
  note_task(gather);
}

void note_new_tasks(PyTypeObject& type) {
  static initproc pythons;
  pythons = std::exchange(type.tp_init, [](PyObject* task, PyObject* arguments, PyObject* keywords) {
    if (pythons(task, arguments, keywords) != 0) return -1;
    const Ref noted(guarded([&] {
      const Ref tokens = tokens_here();
      for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(tokens.get()); ++at) {
        if (transaction_of(PyTuple_GET_ITEM(tokens.get(), at)) != nullptr)
          return own(PyObject_CallMethod(judge, "note_started", "(O)", task));
      }
      return none();
    }));
    return noted ? 0 : -1;
  });
}

PyTypeObject* type_in(PyObject* module, const char* name) {
  PyObject* const type = PyDict_GetItemString(PyModule_GetDict(module), name);
  return type != nullptr && PyType_Check(type) ? reinterpret_cast<PyTypeObject*>(type) : nullptr;
}

// A program that uses no asyncio is spared its import.
void watch_tasks() {
  PyObject* const module = watches_tasks ? nullptr : PyDict_GetItem(PyImport_GetModuleDict(), tasks_module);
  if (module == nullptr || !PyModule_Check(module)) return;
  PyTypeObject* const task = type_in(module, "_CTask");
  PyTypeObject* const gather = type_in(module, "_GatheringFuture");
  if (task == nullptr || gather == nullptr) return;
  note_new_tasks(*task);
  precede_finalizer<note_task>(*task);
  precede_finalizer<note_gather>(*gather);
  watches_tasks = true;
}

PyObject* watched_handovers(PyObject* /*module*/, PyObject* /*nothing*/) {
  return guarded([&] {
    const Ref tokens = tokens_here();
    Ref all = own(PyList_New(0));
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(tokens.get()); ++at) {
      Ref fresh = own(PyDict_New());  // first, since a collection may end the transaction
      PyObject* const watched = transaction_of(PyTuple_GET_ITEM(tokens.get(), at));
      if (watched == nullptr) continue;
      Ref& handovers = Holder::of(watched).handovers;
      if (!handovers) handovers = std::move(fresh);
      if (PyList_Append(all.get(), handovers.get()) != 0) throw Raised{};
    }
    return all;
  });
}

void watch_handovers(const char* installer) {
  static PyMethodDef watched{"watched", watched_handovers, METH_NOARGS, nullptr};
  own(PyObject_CallMethod(threads_judge, installer, "(O)", own(PyCFunction_New(&watched, nullptr)).get()));
}

}  // namespace

void begin_watch(PyObject* transaction) {
  watch_tasks();
  if (!watches_pools && PyDict_GetItem(PyImport_GetModuleDict(), pools_module) != nullptr) {
    watches_pools = true;
    watch_handovers("watch_pools");
  }
  TransactionObject& self = Holder::of(transaction);
  if (self.writer == nullptr) return;
  if (!self.token) {
    self.token = own(PyCapsule_New(transaction, nullptr, nullptr));
    PyCapsule_SetContext(self.token.get(), transaction);
  }
  change_tokens(self.token.get(), nullptr);
  self.watcher = PyThreadState_Get()->context;
}

bool is_watched_from_here(PyObject* transaction) {
  const TransactionObject& self = Holder::of(transaction);
  return self.token && self.watcher == PyThreadState_Get()->context;
}

void end_watch(PyObject* transaction) noexcept {
  std::array<PyObject*, 3> raised{};
  PyErr_Fetch(raised.data(), &raised[1], &raised[2]);
  // If this fails, the token stays until the next change.
  Py_XDECREF(guarded([&] { return change_tokens(nullptr, Holder::of(transaction).token.get()), none(); }));
  PyErr_Restore(raised[0], raised[1], raised[2]);
}

bool has_passed_on_token(PyObject* transaction) {
  PyObject* const token = Holder::of(transaction).token.get();
  return token != nullptr && Py_REFCNT(token) > 1;
}

void refuse_started_work(PyObject* transaction) {
  if (const Ref& handovers = Holder::of(transaction).handovers)
    own(PyObject_CallMethod(threads_judge, "refuse_unfinished", "OO", handovers.get(), transaction));
  if (!has_passed_on_token(transaction)) return;
  PyObject* const token = Holder::of(transaction).token.get();
  for (const char* const check : {"refuse_pending_work", "refuse_failed_tasks"})
    own(PyObject_CallMethod(judge, check, "OO", transaction, token));
}

void note_dropped_here(PyObject* work) {
  note_dropped(work, tokens_here().get());
}

void prepare_watches() {
  frame_attribute = own(PyUnicode_InternFromString("gi_frame")).release();
  tasks_module = own(PyUnicode_InternFromString("asyncio.tasks")).release();
  judge = own(PyImport_ImportModule("wharf._started_work")).release();
  variable = own(PyObject_GetAttrString(judge, "tokens")).release();
  pools_module = own(PyUnicode_InternFromString("concurrent.futures")).release();
  threads_judge = own(PyImport_ImportModule("wharf._threads")).release();
  watch_handovers("watch_threads");
  precede_finalizer<note_generator>(PyGen_Type);
}

}  // namespace wharf::python
