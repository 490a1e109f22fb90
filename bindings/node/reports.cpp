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

std::function<Finish()> report(const Call& call,
                               std::function<wharf_status(wharf_db*, wharf_field_visitor, void*)> ask) {
  return [ask = std::move(ask), handle = Connection::of(call).handle()]() -> Finish {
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
  };
}

napi_value stats(const Call& call) {
  return in_background(call, report(call, wharf_stats));
}

napi_value diagnose(const Call& call) {
  return in_background(call, report(call, wharf_diagnose));
}

// A quorum's primary asks its voters first.
napi_value role(const Call& call) {
  return Connection::in_own_thread(call, report(call, wharf_role));
}

// (connection, call, exact). Its snapshot may wait for the cluster.
napi_value table_sizes(const Call& call) {
  const auto ask = [exact = call.truth(call[2])](wharf_db* db, wharf_field_visitor visit, void* fields) {
    return wharf_table_sizes(db, exact ? 1 : 0, visit, fields);
  };
  return Connection::in_own_thread(call, report(call, ask));
}

}  // namespace

void export_reports(const Js& js, napi_value exports) {
  export_functions(js, exports,
                   {{"stats", stats}, {"diagnose", diagnose}, {"role", role}, {"tableSizes", table_sizes}});
}

}  // namespace wharf::node
