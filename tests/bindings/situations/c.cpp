#include "client.h"
#include "wharf/wharf_c.h"

using namespace wharf::test;

namespace {

void check(wharf_status status) {
  if (status != WHARF_OK) throw Failure{status == WHARF_OUTCOME_UNKNOWN, wharf_error_message()};
}

// Reads into the string if that is empty, and otherwise writes it.
wharf_status body(void* text, wharf_txn* txn) {
  std::string& value = *static_cast<std::string*>(text);
  wharf_table table = 0;
  wharf_status status = (value.empty() ? wharf_find_table : wharf_create_table)(txn, "t", &table);
  if (status != WHARF_OK) return status;
  if (!value.empty()) return wharf_put(txn, table, {"k", 1}, {value.data(), value.size()});
  wharf_bytes found{};
  status = wharf_get(txn, table, {"k", 1}, &found);
  if (status == WHARF_OK) value.assign(static_cast<const char*>(found.data), found.size);
  return status;
}

wharf_db* open(const Settings& settings) {
  wharf_options* options = nullptr;
  check(wharf_options_create(&options));
  check(wharf_options_set(options, "timeout_ns", settings.timeout_ms * uint64_t{1000000}));
  check(wharf_options_set(options, "read_only", settings.read_only ? 1 : 0));
  wharf_db* db = nullptr;
  const wharf_status status = wharf_open(settings.path, options, &db);
  wharf_options_destroy(options);
  check(status);
  return db;
}

}  // namespace

int main(int /*count*/, char** words) {
  wharf_db* opened = nullptr;
  const auto db = [&] { return opened != nullptr ? opened : opened = open(Settings(words)); };
  const auto run = [&](auto* begin, std::string value) {
    const bool writes = !value.empty();
    wharf_txn* txn = nullptr;
    check(begin(db(), &txn));
    check(body(&value, txn));
    writes ? check(wharf_commit(txn, nullptr)) : wharf_end(txn);
    return value;
  };
  const auto update = [&](std::string value) {
    return check(wharf_update(db(), body, &value, nullptr)), value;
  };
  const auto defer = [&](std::string value) {
    wharf_ticket ticket = 0;
    check(wharf_update_deferred(db(), body, &value, &ticket));
    check(wharf_wait(db(), ticket));
    return value;
  };
  serve({{"read-snapshot", [&](Text) { return run(wharf_snapshot, ""); }},
         {"transact-begin", [&](Text) { return run(wharf_begin, ""); }},
         {"transact-exclusive", [&](Text) { return run(wharf_begin_exclusive, ""); }},
         {"transact-update", [&](Text) { return update(""); }},
         {"write-begin", [&](Text value) { return run(wharf_begin, value); }},
         {"write-update", update},
         {"write-deferred", defer}});
  wharf_close(opened);
}
