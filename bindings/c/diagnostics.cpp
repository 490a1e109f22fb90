// Reports that nest, whose fields are named by their paths.
#include "c/handles.h"

using namespace wharf;
using namespace wharf::c;

namespace {

template <class Field>
void report_at(const std::string& path, const Field& field, const Reporter& report) {
  const std::string prefix = path.empty() ? path : path + ".";
  if constexpr (std::is_integral_v<Field> || std::is_convertible_v<Field, Bytes>) {
    report(path.c_str(), field);
  } else if constexpr (bindings::Optional<Field>) {
    if (field) report_at(path, *field, report);
  } else if constexpr (std::ranges::range<Field>) {
    report_at(prefix + "length", field.size(), report);
    for (size_t index = 0; index < field.size(); ++index)
      report_at(prefix + std::to_string(index), field[index], report);
  } else {
    bindings::for_each_field(
        field, [&](const char* name, const auto& member) { report_at(prefix + name, member, report); });
  }
}

}  // namespace

wharf_status wharf_diagnose(wharf_db* db, wharf_field_visitor visit, void* context) {
  return guarded([&] { report_at("", diagnose(*db), {visit, context}); });
}

wharf_status wharf_table_sizes(wharf_db* db, int exact, wharf_field_visitor visit, void* context) {
  const Counting counting = exact != 0 ? Counting::exact : Counting::sampled;
  return guarded([&] { report_at("tables", table_sizes(*db, counting), {visit, context}); });
}
