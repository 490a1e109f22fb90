// Figures and diagnoses, each as a list of [path, value]. lib/reports.js makes objects of those.
#include "node/connection.h"

namespace wharf::node {
namespace {

struct Field {
  std::string path;
  uint64_t number;
  std::optional<std::string> text;
};

void keep_field(void* fields, const char* path, uint64_t number, const char* text) {
  static_cast<std::vector<Field>*>(fields)->push_back(
      {path, number, text != nullptr ? std::optional(std::string(text, number)) : std::nullopt});
}

napi_value report(const Call& call, std::function<wharf_status(wharf_db*, wharf_field_visitor, void*)> ask) {
  return in_background(call, [ask = std::move(ask), handle = Connection::of(call).handle()]() -> Finish {
    std::vector<Field> fields;
    check(ask(handle->db.get(), keep_field, &fields));
    return [fields = std::move(fields)](const Js& js) {
      std::vector<napi_value> pairs;
      pairs.reserve(fields.size());
      for (const auto& [path, number, text] : fields) {
        pairs.push_back(js.array(
            {js.string(path.c_str()), text ? js.buffer({text->data(), text->size()}) : js.bigint(number)}));
      }
      return js.array(pairs);
    };
  });
}

napi_value stats(const Call& call) {
  return report(call, wharf_stats);
}

napi_value diagnose(const Call& call) {
  return report(call, wharf_diagnose);
}

// (connection, exact)
napi_value table_sizes(const Call& call) {
  return report(call, [exact = call.truth(call[1])](wharf_db* db, wharf_field_visitor visit, void* fields) {
    return wharf_table_sizes(db, exact ? 1 : 0, visit, fields);
  });
}

}  // namespace

void export_reports(const Js& js, napi_value exports) {
  export_functions(js, exports, {{"stats", stats}, {"diagnose", diagnose}, {"tableSizes", table_sizes}});
}

}  // namespace wharf::node
