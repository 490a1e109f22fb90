#include "python/bodies.h"
#include "python/feed.h"
#include "python/operations.h"

using namespace wharf::python;

namespace {

// The GIL is the only lock on a handle, a transaction and its cursors. A free-threaded Python turns it on to import this
// module, unless it was told never to.
void require_gil() {
  PyObject* is_enabled = PySys_GetObject("_is_gil_enabled");  // since Python 3.13
  if (is_enabled == nullptr || own(PyObject_CallNoArgs(is_enabled)).get() == Py_True) return;
  PyErr_SetString(PyExc_ImportError, "wharf needs the GIL; run Python without PYTHON_GIL=0 or -X gil=0");
  throw Raised{};
}

}  // namespace

PyMODINIT_FUNC PyInit__wharf() {  // NOLINT(bugprone-reserved-identifier): CPython chooses the name
  static PyModuleDef definition{PyModuleDef_HEAD_INIT, "wharf._wharf", nullptr, -1};
  return guarded([] {
    require_gil();
    Ref module = own(PyModule_Create(&definition));
    if (PyModule_AddStringConstant(module.get(), "__version__", WHARF_VERSION) != 0) throw Raised{};
    add_exceptions(module.get());
    add_database_type(module.get());
    add_transaction_types(module.get());
    add_cursor_type(module.get());
    add_records_types(module.get());
    add_feed_type(module.get());
    add_file_operations(module.get());
    add_notifier_type(module.get());
    add_stop_requests(module.get());
    watch_for_unfinished_work();
    return module;
  });
}
