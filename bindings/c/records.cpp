#include "wharf/records.h"

#include <span>

#include "c/handles.h"
#include "wharf/wharf_records_c.h"

using namespace wharf;
using namespace wharf::c;
using namespace wharf::records;

struct wharf_records : Records {};
struct wharf_record : Record {};
struct wharf_found : Found {};

namespace {

static_assert(static_cast<int>(Type::blob) == WHARF_BLOB);

Value value_of(const wharf_value& value) {
  switch (value.type) {
    case WHARF_NULL:
      return {};
    case WHARF_INTEGER:
      return value.integer;
    case WHARF_REAL:
      return value.real;
    case WHARF_TEXT:
      return std::string(from_c(value.bytes));
    case WHARF_BLOB:
      return Blob{std::string(from_c(value.bytes))};
    default:
      throw Error(Errc::invalid_argument, "a wharf_value has the unknown type " + std::to_string(value.type));
  }
}

wharf_value as_c(const Value& value) {
  wharf_value result{static_cast<int>(value.index())};
  if (const auto* integer = std::get_if<int64_t>(&value)) result.integer = *integer;
  if (const auto* real = std::get_if<double>(&value)) result.real = *real;
  if (const auto* text = std::get_if<std::string>(&value)) result.bytes = to_c(*text);
  if (const auto* blob = std::get_if<Blob>(&value)) result.bytes = to_c(blob->bytes);
  return result;
}

Key key_of(const wharf_value* values, size_t count) {
  Key key;
  for (const wharf_value& value : std::span(values, count)) key.push_back(value_of(value));
  return key;
}

Fields fields_of(const wharf_field* given, size_t count) {
  Fields fields;
  for (const wharf_field& field : std::span(given, count))
    fields.push_back({field.column, value_of(field.value)});
  return fields;
}

wharf_status giving(wharf_record** out, const auto& call) {
  if (out != nullptr) *out = nullptr;
  return guarded([&] {
    std::optional<Record> record = call();
    if (record && out != nullptr) *out = new wharf_record{std::move(*record)};
    return record.has_value();
  });
}

}  // namespace

wharf_status wharf_records_define(wharf_db* db, const char* name, const char* definition,
                                  wharf_records** records) {
  *records = nullptr;
  return guarded([&] { *records = new wharf_records{Records::define(*db, name, definition)}; });
}

wharf_status wharf_records_open(wharf_txn* txn, const char* name, wharf_records** records) {
  *records = nullptr;
  return guarded([&] { *records = new wharf_records{Records::open(*txn->reader, name)}; });
}

void wharf_records_close(wharf_records* records) {
  delete records;
}

wharf_status wharf_records_get(wharf_records* records, wharf_txn* txn, const wharf_value* key,
                               size_t key_count, wharf_record** record) {
  return giving(record, [&] { return records->get(*txn->reader, key_of(key, key_count)); });
}

wharf_status wharf_records_decode(wharf_records* records, wharf_db* db, wharf_point commit, wharf_bytes key,
                                  const wharf_bytes* row, wharf_record** record) {
  return giving(record, [&] {
    return records->decode(*db, {commit.epoch, commit.number}, from_c(key),
                           row == nullptr ? std::nullopt : std::optional(from_c(*row)));
  });
}

wharf_status wharf_records_insert(wharf_records* records, wharf_txn* txn, const wharf_field* fields,
                                  size_t field_count, wharf_record** record) {
  return giving(record, [&] { return records->insert(writer_of(txn), fields_of(fields, field_count)); });
}

wharf_status wharf_records_put(wharf_records* records, wharf_txn* txn, const wharf_field* fields,
                               size_t field_count, wharf_record** record) {
  return giving(record, [&] { return records->put(writer_of(txn), fields_of(fields, field_count)); });
}

wharf_status wharf_records_update(wharf_records* records, wharf_txn* txn, const wharf_value* key,
                                  size_t key_count, const wharf_field* changes, size_t change_count,
                                  wharf_record** record) {
  return giving(record, [&] {
    return records->update(writer_of(txn), key_of(key, key_count), fields_of(changes, change_count));
  });
}

wharf_status wharf_records_erase(wharf_records* records, wharf_txn* txn, const wharf_value* key,
                                 size_t key_count) {
  return guarded([&] { return records->erase(writer_of(txn), key_of(key, key_count)); });
}

wharf_status wharf_records_find(wharf_records* records, wharf_txn* txn, const wharf_field* where,
                                size_t where_count, const char* order_by, const wharf_value* begin,
                                const wharf_value* end, int reverse, wharf_found** found) {
  return wharf_records_find_through(records, txn, where, where_count, order_by, begin, end, nullptr, reverse,
                                    found);
}

wharf_status wharf_records_find_through(wharf_records* records, wharf_txn* txn, const wharf_field* where,
                                        size_t where_count, const char* order_by, const wharf_value* begin,
                                        const wharf_value* end, const wharf_value* through, int reverse,
                                        wharf_found** found) {
  *found = nullptr;
  return guarded([&] {
    Query query{.where = fields_of(where, where_count), .reverse = reverse != 0};
    if (order_by != nullptr) query.order_by = order_by;
    if (begin != nullptr) query.begin = value_of(*begin);
    if (end != nullptr) query.end = value_of(*end);
    if (through != nullptr) query.through = value_of(*through);
    *found = new wharf_found{records->find(*txn->reader, std::move(query))};
  });
}

wharf_status wharf_found_next(wharf_found* found, wharf_record** record) {
  return giving(record, [&] { return found->next(); });
}

void wharf_found_close(wharf_found* found) {
  delete found;
}

wharf_status wharf_records_sweep(wharf_records* records, wharf_db* db, uint64_t* erased) {
  return guarded([&] { *erased = records->sweep(*db); });
}

wharf_status wharf_records_drop_index(wharf_records* records, wharf_txn* txn, const char* index) {
  return guarded([&] { records->drop_index(writer_of(txn), index); });
}

wharf_status wharf_records_drop(wharf_records* records, wharf_txn* txn) {
  return guarded([&] { records->drop(writer_of(txn)); });
}

wharf_status wharf_record_value(const wharf_record* record, const char* column, wharf_value* value) {
  return guarded([&] { *value = as_c((*record)[column]); });
}

wharf_status wharf_record_field(const wharf_record* record, size_t place, wharf_field* field) {
  if (place >= record->values.size()) return WHARF_ABSENT;
  *field = {record->schema->columns[place].name.c_str(), as_c(record->values[place])};
  return WHARF_OK;
}

void wharf_record_free(wharf_record* record) {
  delete record;
}
