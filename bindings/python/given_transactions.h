// Finds the transactions that a coroutine or a callback has been given.
#pragma once

#include <vector>

#include "python/objects.h"

namespace wharf::python {

// Searches what `work` holds, and `arguments` if there are any, through tuples, lists, dictionaries, closures, partials and inner
// coroutines, for a bounded number of steps. Attributes and globals are not followed, since unrelated work shares those.
std::vector<Ref> transactions_given_to(PyObject* work, PyObject* arguments = nullptr);

}  // namespace wharf::python
