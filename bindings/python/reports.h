// The engine's reports as plain Python values. A structure becomes a dict.
#pragma once

#include "common/fields.h"
#include "python/support.h"

namespace wharf::python {

template <class Field>
Ref to_python(const Field& field) {
  if constexpr (std::is_same_v<Field, bool>) {
    return own(PyBool_FromLong(field));
  } else if constexpr (std::is_integral_v<Field>) {
    return to_int(field);
  } else if constexpr (std::is_same_v<Field, std::string>) {
    return to_str(field);
  } else if constexpr (std::is_same_v<Field, Bytes>) {
    return to_bytes(field);
  } else if constexpr (std::is_same_v<Field, Point>) {
    return to_tuple(field);
  } else if constexpr (bindings::Optional<Field>) {
    return field ? to_python(*field) : none();
  } else if constexpr (std::ranges::range<Field>) {
    Ref list = own(PyList_New(0));
    for (const auto& item : field) {
      if (PyList_Append(list.get(), to_python(item).get()) != 0) throw Raised{};
    }
    return list;
  } else {
    Ref dict = own(PyDict_New());
    bindings::for_each_field(field, [&](const char* name, const auto& member) {
      if (PyDict_SetItemString(dict.get(), name, to_python(member).get()) != 0) throw Raised{};
    });
    return dict;
  }
}

}  // namespace wharf::python
