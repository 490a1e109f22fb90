#include "python/feed.h"
#include "python/operations.h"

using namespace wharf::python;

PyMODINIT_FUNC PyInit__wharf() {  // NOLINT(bugprone-reserved-identifier): CPython chooses the name
  static PyModuleDef definition{PyModuleDef_HEAD_INIT, "wharf._wharf", nullptr, -1};
  return guarded([] {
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
    return module;
  });
}
