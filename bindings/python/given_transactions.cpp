#include "python/given_transactions.h"

#include <string_view>
#include <unordered_set>

namespace wharf::python {
namespace {

constexpr size_t holders_max = 1024;
constexpr size_t referents_max = 256;  // of one holder; the rest is taken for data

struct Referents {
  std::array<PyObject*, referents_max> objects;
  size_t count = 0;
};

std::vector<Ref> held_by(PyObject* holder) {
  Referents found;
  const visitproc add = [](PyObject* held, void* to) {
    Referents& referents = *static_cast<Referents*>(to);
    if (referents.count == referents_max) return 1;
    if (held != nullptr) referents.objects[referents.count++] = held;
    return 0;
  };
  if (PyFunction_Check(holder)) {
    for (const auto part : {PyFunction_GetClosure, PyFunction_GetDefaults, PyFunction_GetKwDefaults})
      add(part(holder), &found);
  } else if (PyObject_IS_GC(holder) != 0) {
    Py_TYPE(holder)->tp_traverse(holder, add, &found);
  }
  std::vector<Ref> held;
  held.reserve(found.count);
  for (size_t at = 0; at < found.count; ++at) held.push_back(share(found.objects[at]));
  return held;
}

bool is_followed(PyObject* held) {
  // Before Python 3.11, a frame holds its module's globals.
  if (PyDict_Check(held)) return PyDict_GetItemString(held, "__builtins__") == nullptr;
  const std::string_view type = Py_TYPE(held)->tp_name;
  return PyTuple_Check(held) || PyList_Check(held) || PyCell_Check(held) || PyFunction_Check(held) ||
         PyCFunction_Check(held) || PyCoro_CheckExact(held) || type == "frame" || type == "functools.partial";
}

}  // namespace

std::vector<Ref> transactions_given_to(PyObject* work, PyObject* arguments) {
  std::vector<Ref> transactions;
  std::vector<Ref> holders;
  std::unordered_set<PyObject*> seen;
  for (PyObject* const first : {work, arguments}) {
    if (first != nullptr) holders.push_back(share(first));
  }
  for (size_t at = 0; at < holders.size(); ++at) {
    for (Ref& held : held_by(holders[at].get())) {
      if (is_transaction(held.get())) {
        transactions.push_back(std::move(held));
      } else if (holders.size() < holders_max && is_followed(held.get()) && seen.insert(held.get()).second) {
        holders.push_back(std::move(held));
      }
    }
  }
  return transactions;
}

}  // namespace wharf::python
