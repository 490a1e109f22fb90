#include <nlohmann/json.hpp>

#include "common/fields.h"
#include "formats/bytes.h"
#include "status/status.h"

namespace wharf::cli {
namespace {

using Json = nlohmann::ordered_json;

template <class Field>
Json json_of(const Field& field) {
  if constexpr (std::is_integral_v<Field>) {
    return field;
  } else if constexpr (std::is_convertible_v<Field, Bytes>) {
    return escaped(field);
  } else if constexpr (bindings::Optional<Field>) {
    return field ? json_of(*field) : Json();
  } else if constexpr (std::ranges::range<Field>) {
    Json items = Json::array();
    for (const auto& item : field) items.push_back(json_of(item));
    return items;
  } else {
    Json members;
    bindings::for_each_field(field,
                             [&](const char* name, const auto& member) { members[name] = json_of(member); });
    return members;
  }
}

}  // namespace

std::string as_json(const Status& status) {
  Json all;
  for (const Figure& figure : figures(status)) {
    const uint64_t value = status.stats.*figure.field;
    all[figure.full_name()] =
        figure.unit == Figure::nanoseconds ? Json(static_cast<double>(value) / 1e9) : Json(value);
  }
  if (status.tables) all["tables"] = json_of(*status.tables);
  if (!status.sees_writers) {
    all["diagnosis"]["troubles"] = json_of(status.diagnosis.troubles);
    return all.dump(2) + "\n";
  }
  all["processes"] = Json::array();
  for (const Attachment& one : status.diagnosis.handles) {
    all["processes"].push_back({{"pid", one.process_id},
                                {"local_pid", one.local_process_id},
                                {"program", escaped(one.program)},
                                {"host", escaped(one.host)},
                                {"label", escaped(one.label)},
                                {"roles", one.roles},
                                {"commits", one.commits},
                                {"conflicts", one.conflicts},
                                {"snapshots", one.snapshots},
                                {"oldest_snapshot", one.oldest_snapshot},
                                {"oldest_snapshot_age_seconds", seconds_in(one.oldest_snapshot_age)},
                                {"retained_bytes", one.retained_bytes}});
  }
  all["diagnosis"] = json_of(status.diagnosis);
  for (const char* given_above : {"handles", "own_handle"}) all["diagnosis"].erase(given_above);
  return all.dump(2) + "\n";
}

}  // namespace wharf::cli
