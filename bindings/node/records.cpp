// Records. Unless a comment says otherwise, arguments start with the connection, the view and the table of records.
#include <cmath>
#include <deque>

#include "node/connection.h"

namespace wharf::node {
namespace {

constexpr int64_t safe_integer_max = (int64_t{1} << 53) - 1;

// Turns arguments into the C API's values, and keeps their bytes.
class Values {
 public:
  explicit Values(const Js& js) : js_(js) {}

  wharf_value value(napi_value given) {
    switch (js_.type_of(given)) {
      case napi_null:
        return {WHARF_NULL};
      case napi_bigint:
        return {.type = WHARF_INTEGER, .integer = js_.signed_bigint(given, "an integer")};
      case napi_number: {
        const auto number = js_.get<double>(napi_get_value_double, given);
        if (std::trunc(number) != number || std::abs(number) > safe_integer_max)
          return {.type = WHARF_REAL, .real = number};
        return {.type = WHARF_INTEGER, .integer = static_cast<int64_t>(number)};
      }
      case napi_string:
        return {.type = WHARF_TEXT, .bytes = kept_.emplace_back(js_.exact_text(given, "text"))};
      default:
        return {
            .type = WHARF_BLOB,
            .bytes = kept_.emplace_back(js_.bytes(given, "a value that is not a number, a bigint or null"))};
    }
  }

  const wharf_value* bound(napi_value given) {
    return js_.is_undefined(given) ? nullptr : &bounds_.emplace_back(value(given));
  }

  std::vector<wharf_value> key(napi_value array) {
    std::vector<wharf_value> key;
    for (napi_value part : js_.items(array)) key.push_back(value(part));
    return key;
  }

  std::vector<wharf_field> fields(napi_value entries) {
    std::vector<wharf_field> fields;
    for (napi_value entry : js_.items(entries)) {
      const std::vector<napi_value> pair = js_.items(entry);
      fields.push_back({column(pair.at(0)), value(pair.at(1))});
    }
    return fields;
  }

  const char* column(napi_value name) { return columns_.emplace_back(js_.name(name, "a column")).c_str(); }

 private:
  const Js& js_;
  std::deque<Bytes> kept_;
  std::deque<std::string> columns_;
  std::deque<wharf_value> bounds_;
};

napi_value to_js(const Js& js, const wharf_value& value) {
  switch (value.type) {
    case WHARF_INTEGER:
      if (value.integer >= -safe_integer_max && value.integer <= safe_integer_max)
        return js.number(value.integer);
      return js.get(napi_create_bigint_int64, value.integer);
    case WHARF_REAL:
      return js.number(value.real);
    case WHARF_TEXT:
      return js.string(value.bytes);
    case WHARF_BLOB:
      return js.buffer(value.bytes);
    default:
      return js.get(napi_get_null);
  }
}

// The record that `fetch` gives, or undefined. Its properties are defined, since a column may be named __proto__.
napi_value record_from(const Js& js, const auto& fetch) {
  wharf_record* fetched = nullptr;
  if (!check(fetch(&fetched))) return nullptr;
  const Owned<wharf_record, wharf_record_free> record(fetched);
  std::vector<napi_property_descriptor> properties;
  for (wharf_field field{}; check(wharf_record_field(fetched, properties.size(), &field));)
    properties.push_back({.name = js.string(field.column),
                          .value = to_js(js, field.value),
                          .attributes = napi_default_jsproperty});
  napi_value object = js.get(napi_create_object);
  js.must(napi_define_properties(js.env, object, properties.size(), properties.data()));
  return object;
}

wharf_records* records_of(const Call& call) {
  return Connection::of(call).records.at(call.count(call[2])).get();
}

wharf_txn* txn_of(const Call& call) {
  return Connection::view_of(call).txn;
}

// (connection, call, name, definition)
napi_value define(const Call& call) {
  Connection& connection = Connection::of(call);
  const std::string name = call.name(call[2], "a table's name");
  const std::string definition = call.name(call[3], "a definition");
  return Connection::in_own_thread(call, [=, &connection, handle = connection.handle()]() -> Finish {
    wharf_records* made = nullptr;
    check(wharf_records_define(handle->db.get(), name.c_str(), definition.c_str(), &made));
    return [&connection, records = std::shared_ptr<wharf_records>(made, wharf_records_close)](const Js& js) {
      return js.number(connection.records.add(records));
    };
  });
}

// (connection, view, name)
napi_value open(const Call& call) {
  wharf_records* records = nullptr;
  check(wharf_records_open(txn_of(call), call.name(call[2], "a table's name").c_str(), &records));
  return call.number(Connection::of(call).records.add({records, wharf_records_close}));
}

// (connection, records)
napi_value close(const Call& call) {
  Connection::of(call).records.remove(call.count(call[1]));
  return nullptr;
}

// (connection, call, records)
napi_value sweep(const Call& call) {
  Connection& connection = Connection::of(call);
  return Connection::in_own_thread(
      call, [handle = connection.handle(), records = connection.records.at(call.count(call[2]))]() -> Finish {
        uint64_t erased = 0;
        check(wharf_records_sweep(records.get(), handle->db.get(), &erased));
        return [erased](const Js& js) { return js.number(erased); };
      });
}

napi_value get(const Call& call) {
  Values values(call);
  const std::vector<wharf_value> key = values.key(call[3]);
  return record_from(call, [&](wharf_record** record) {
    return wharf_records_get(records_of(call), txn_of(call), key.data(), key.size(), record);
  });
}

// (connection, key, records, value, epoch, number)
napi_value decode(const Call& call) {
  const wharf_point commit = call.point_at(4);
  const Bytes key = call.key(call[1]);
  std::optional<Bytes> row;
  if (!call.is_undefined(call[3])) row.emplace(call.bytes(call[3], "a value"));
  const wharf_bytes row_bytes = row ? wharf_bytes(*row) : wharf_bytes{};
  return record_from(call, [&](wharf_record** record) {
    return wharf_records_decode(records_of(call), Connection::of(call).db(), commit, key,
                                row ? &row_bytes : nullptr, record);
  });
}

template <auto store>
napi_value write(const Call& call) {
  Values values(call);
  const std::vector<wharf_field> fields = values.fields(call[3]);
  return record_from(call, [&](wharf_record** record) {
    return store(records_of(call), txn_of(call), fields.data(), fields.size(), record);
  });
}

napi_value update(const Call& call) {
  Values values(call);
  const std::vector<wharf_value> key = values.key(call[3]);
  const std::vector<wharf_field> changes = values.fields(call[4]);
  return record_from(call, [&](wharf_record** record) {
    return wharf_records_update(records_of(call), txn_of(call), key.data(), key.size(), changes.data(),
                                changes.size(), record);
  });
}

napi_value erase(const Call& call) {
  Values values(call);
  const std::vector<wharf_value> key = values.key(call[3]);
  return call.boolean(check(wharf_records_erase(records_of(call), txn_of(call), key.data(), key.size())));
}

// (..., where, orderBy, begin, end, through, reverse)
napi_value find(const Call& call) {
  Values values(call);
  const std::vector<wharf_field> where = values.fields(call[3]);
  wharf_found* found = nullptr;
  check(wharf_records_find_through(records_of(call), txn_of(call), where.data(), where.size(),
                                   values.column(call[4]), values.bound(call[5]), values.bound(call[6]),
                                   values.bound(call[7]), call.truth(call[8]) ? 1 : 0, &found));
  return call.number(Connection::view_of(call).finds.add(Owned<wharf_found, wharf_found_close>(found)));
}

// (connection, view, search), and the same for the next.
napi_value next_found(const Call& call) {
  wharf_found* const found = Connection::view_of(call).finds.at(call.count(call[2])).get();
  return record_from(call, [&](wharf_record** record) { return wharf_found_next(found, record); });
}

napi_value close_found(const Call& call) {
  Connection::view_of(call).finds.remove(call.count(call[2]));
  return nullptr;
}

napi_value drop_index(const Call& call) {
  check(wharf_records_drop_index(records_of(call), txn_of(call), call.name(call[3], "an index").c_str()));
  return nullptr;
}

napi_value drop(const Call& call) {
  check(wharf_records_drop(records_of(call), txn_of(call)));
  return nullptr;
}

}  // namespace

void export_records(const Js& js, napi_value exports) {
  export_functions(js, exports,
                   {{"defineRecords", define},
                    {"openRecords", open},
                    {"closeRecords", close},
                    {"sweepRecords", sweep},
                    {"getRecord", get},
                    {"decodeRecord", decode},
                    {"insertRecord", write<wharf_records_insert>},
                    {"putRecord", write<wharf_records_put>},
                    {"updateRecord", update},
                    {"eraseRecord", erase},
                    {"findRecords", find},
                    {"nextFound", next_found},
                    {"closeFound", close_found},
                    {"dropIndex", drop_index},
                    {"dropRecords", drop}});
}

}  // namespace wharf::node
