// Finds the work that a body or a `with` block has started, and that would find its transaction by a name.
//
// While either runs, a context variable holds a *token* of its transaction. Every task and callback inherits the context in which it is made,
// so those that have the token were started there. A token that nothing else holds proves that none is left.
// Threads and pools pass on no context, so `Thread.start` and the items of a `ThreadPoolExecutor` tell the transactions whose tokens they see.
#pragma once

#include "python/objects.h"

namespace wharf::python {

void begin_watch(PyObject* transaction);
bool is_watched_from_here(PyObject* transaction);  // by this very task or thread
void end_watch(PyObject* transaction) noexcept;
bool has_passed_on_token(PyObject* transaction);  // after end_watch: whether any work may be left
// After end_watch. Raises TypeError for such a task or callback that is pending, or a task whose failure nobody has asked about.
// It waits a moment for other threads, and raises if their work does not end, or fails unheard.
void refuse_started_work(PyObject* transaction);
// Tells the transactions that are watched in this context, if it would have found them.
void note_dropped_here(PyObject* work);

// Python has no hook for work that is dropped, so `note` is put before a type's own finalizer.
template <void (*note)(PyObject*)>
void precede_finalizer(PyTypeObject& type) {
  static destructor pythons;
  pythons = std::exchange(type.tp_finalize, [](PyObject* work) {
    std::array<PyObject*, 3> raised{};
    PyErr_Fetch(raised.data(), &raised[1], &raised[2]);
    Py_XDECREF(guarded([&] { return note(work), none(); }));
    PyErr_Restore(raised[0], raised[1], raised[2]);
    pythons(work);
  });
}

void prepare_watches();  // once, as the module is imported

}  // namespace wharf::python
