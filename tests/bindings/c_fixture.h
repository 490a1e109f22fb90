#pragma once

#include <gmock/gmock.h>

#include <map>
#include <optional>

#include "support/temp_dir.h"
#include "wharf/wharf_c.h"

namespace wharf::test {

inline wharf_bytes bytes(std::string_view text) {
  return {text.data(), text.size()};
}

inline std::string text(wharf_bytes bytes) {
  return {static_cast<const char*>(bytes.data), bytes.size};
}

// A C callback whose context is a lambda.
template <class Lambda, class... Arguments>
int call(void* lambda, Arguments... arguments) {
  return (*static_cast<Lambda*>(lambda))(arguments...);
}

// The last value reported under each name.
struct Fields : std::map<std::string, std::string> {
  static void add(void* fields, const char* name, uint64_t number, const char* text) {
    (*static_cast<Fields*>(fields))[name] = text != nullptr ? text : std::to_string(number);
  }
};

struct CApi : ::testing::Test {
  void SetUp() override {
    ASSERT_EQ(wharf_open(path.c_str(), nullptr, &db), WHARF_OK) << wharf_error_message();
    ASSERT_EQ(wharf_open_table(db, "t", &table), WHARF_OK);
  }
  void TearDown() override { wharf_close(db); }

  wharf_txn* snapshot() const {
    wharf_txn* txn = nullptr;
    EXPECT_EQ(wharf_snapshot(db, &txn), WHARF_OK);
    return txn;
  }
  wharf_txn* begin() const {
    wharf_txn* txn = nullptr;
    EXPECT_EQ(wharf_begin(db, &txn), WHARF_OK);
    return txn;
  }

  wharf_position put(std::string_view key, std::string_view value) const {
    wharf_txn* txn = begin();
    wharf_position position = 0;
    EXPECT_EQ(wharf_put(txn, table, bytes(key), bytes(value)), WHARF_OK);
    EXPECT_EQ(wharf_commit(txn, &position), WHARF_OK);
    return position;
  }

  std::optional<std::string> get(std::string_view key) const {
    wharf_txn* txn = snapshot();
    wharf_bytes value{};
    const wharf_status status = wharf_get(txn, table, bytes(key), &value);
    EXPECT_LE(status, WHARF_OK);
    auto result = status == WHARF_OK ? std::optional(text(value)) : std::nullopt;
    wharf_end(txn);
    return result;
  }

  std::vector<std::string> keys() const {
    wharf_txn* txn = snapshot();
    wharf_cursor* cursor = nullptr;
    EXPECT_EQ(wharf_scan(txn, table, nullptr, nullptr, &cursor), WHARF_OK);
    std::vector<std::string> found;
    wharf_bytes key{};
    for (auto* move = wharf_cursor_first; move(cursor, &key, nullptr) == WHARF_OK; move = wharf_cursor_next) {
      found.push_back(text(key));
    }
    wharf_cursor_close(cursor);
    wharf_end(txn);
    return found;
  }

  TempDir folder;
  std::string path = folder.file();
  wharf_db* db = nullptr;
  wharf_table table = 0;
};

}  // namespace wharf::test
