// Database.update_many
#include <map>

#include "python/bodies.h"

namespace wharf::python {
namespace {

// A Python exception that is not set, since other bodies may yet run.
class Shelved {
 public:
  Shelved() {
    std::array<PyObject*, 3> parts{};
    PyErr_Fetch(parts.data(), &parts[1], &parts[2]);
    for (size_t index = 0; index < parts.size(); ++index) parts_[index].reset(parts[index]);
  }
  // KeyboardInterrupt and SystemExit say nothing of the data, so neither a rerun nor another error replaces them.
  bool is_final() const {
    return parts_[0] && PyErr_GivenExceptionMatches(parts_[0].get(), PyExc_Exception) == 0;
  }
  void restore() { PyErr_Restore(parts_[0].release(), parts_[1].release(), parts_[2].release()); }

 private:
  std::array<Ref, 3> parts_;
};

struct BodyRaised {
  size_t index;
};

}  // namespace

Ref update_many(DatabaseObject& self, const Arguments& arguments) {
  const std::array given = arguments.match({"body", "items", "into"}, 2);
  const Ref items = own(PySequence_Tuple(given[1]));
  Ref into = given[2] == Py_None ? own(PyList_New(0)) : share(given[2]);
  if (PyList_Check(into.get()) == 0) {
    PyErr_SetString(PyExc_TypeError, "`into` must be a list");
    throw Raised{};
  }
  std::vector<Ref> results(PyTuple_GET_SIZE(items.get()));
  std::map<size_t, Shelved> raised;
  std::optional<size_t> stop_at;  // the first with a final exception
  const auto attempt = [&](Transaction& transaction, size_t index) {
    if (stop_at && index >= *stop_at) throw BodyRaised{*stop_at};
    with_gil([&] {
      try {
        results[index] = run_body(given[0], transaction, PyTuple_GET_ITEM(items.get(), index));
      } catch (const Raised&) {
        if (raised.insert_or_assign(index, Shelved()).first->second.is_final()) stop_at = index;
        throw BodyRaised{index};
      }
    });
  };

  std::vector<Ticket> tickets;
  std::exception_ptr failure;
  try {
    waiting(self, [&](Database& database) {
      database.update_many(results.size(), attempt, tickets);
      return true;
    });
  } catch (const BodyRaised& body) {
    stop_at = stop_at.value_or(body.index);
  } catch (const Raised&) {
    failure = std::current_exception();
  } catch (const std::exception&) {
    failure = std::current_exception();
  }
  Shelved from_signal_handler;
  for (size_t index = 0; index < tickets.size(); ++index) {
    const Ref pair = own(Py_BuildValue("Ok", results[index].get(), tickets[index].token));
    if (PyList_Append(into.get(), pair.get()) != 0) throw Raised{};
  }
  (stop_at && !from_signal_handler.is_final() ? raised.at(*stop_at) : from_signal_handler).restore();
  if (failure && !stop_at) std::rethrow_exception(failure);
  check_raised();
  return into;
}

}  // namespace wharf::python
