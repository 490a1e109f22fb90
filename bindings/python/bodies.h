// Runs the body of an update, and refuses one that leaves work unfinished.
//
// While a body runs, Python records in each coroutine that its thread makes the file names of the frames that made it. The body
// is called through a frame whose file name is a string of its own, the mark. So its coroutines hold the mark, and those of other threads
// and of a collection's finalizers do not. A mark that nothing else holds proves that none is left.
#pragma once

#include "python/objects.h"

namespace wharf::python {

// Calls `body` with a Transaction object that ends when the call does, and with `item` if there is one.
Ref run_body(PyObject* body, Transaction& transaction, PyObject* item = nullptr);

// Raises TypeError if a `with` block has given that Transaction to work that the event loop has yet to begin.
void refuse_queued_work(PyObject* transaction);

void watch_for_unfinished_work();  // once, as the module is imported

}  // namespace wharf::python
